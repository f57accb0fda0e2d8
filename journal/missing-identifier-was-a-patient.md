# The identifiers `.`, `<NA>` and `-` became patients

**Found by** an independent test of the clients. The rows of each marker were pooled into one subject.

**Cause.** Identifiers had their own, shorter list of missing markers.

**Fix.** They use the list of times and values, so those rows are skipped and counted. There is no cost.

**Test.** `test_a_missing_identifier_is_no_subject`.
