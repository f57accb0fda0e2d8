# The site ignored rules in its state directory

**Found by** an independent test of the clients.

**Symptom.** After `excluded_statuses` was stated there, the running site trained five more versions on the excluded results, and derived 172 positive labels for 95.

**Cause.** The file was not among the inputs of the trainer's cache, and the derivation read only the data directory's rules.

**Fix.** Both use `add_site_rules`. The labels' record stores the site's stated rules, so that a later import derives by them too. A site that cannot write its data directory leaves the task out until those rules are moved there. The state directory's proposals still apply only to features: a read-only site could never derive by them, and each new one would derive all labels again.

**Test.** `test_the_running_site_applies_a_rule_of_its_state_directory`, and `test_labels_follow_the_rules_of_the_state_directory_also_after_an_import`.
