# `verified` had no effect on a mapping line with a unit

**Found by** an independent test of the clients. Results at a real 00:00 were a day late despite `times`, and 583 of 586 risks were wrong, by up to .39.

**Cause.** The reader looked up one rule per code, without a unit. The same rule decided whether a code that is named like a task is verified.

**Fix.** Each event's own line verifies its time, so the dates of a second source in another unit stay dates. Any line of a code verifies its
name. The cost is one join per batch, if the mapping verifies any times.

**Test.** `test_a_line_with_a_unit_verifies_the_times_of_that_unit`, `test_a_line_with_a_unit_verifies_a_code_that_is_named_like_a_task`.
