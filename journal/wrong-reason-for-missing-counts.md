# The evaluation named the wrong reason for missing counts

**Found by** an independent test of the clients.

**How it showed.** `admin evaluate` said that counts need held-out labels and consent, for a task at two sites that had both. Its first interval had events of 3 and 6 held-out subjects.

**Cause.** A site that applies `minimum_subject_count` itself withholds a task with a smaller class, and the warning omitted that condition.

**Fix.** The warning names it. Sending the actual reason was rejected, because it would release the size of the small class.

**Test.** `test_the_warning_of_missing_counts_names_the_minimum_of_subjects`.
