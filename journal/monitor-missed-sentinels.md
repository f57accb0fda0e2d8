# The monitor missed a code whose values had all become a sentinel

**Found by** an independent test of the clients.

**How it showed.** A feed sent -1 for every platelet count for 30 days. The model got no value, and `site monitor` had no finding.

**Cause.** An event with a rejected value counted as the code, and the means are compared only if both windows have values.

**Fix.** The fraction of subjects with a usable value is compared by the test for missing codes, and reported as `missing_values`. Not counting such events as the code was rejected: the model still reads their presence, and the finding would send the operator looking for rows that are there.

**Test.** `test_each_defect_is_a_finding_and_chance_is_none`.
