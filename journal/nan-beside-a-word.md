# NaN kept `yes` and `no` from being read

**Found by** an independent test of the clients, on a MEDS file with NaN for an absent `numeric_value`.

**Cause.** The conversion of words tested only for null.

**Fix.** The reader turns NaN into null as it reads a file. There is no cost.

**Test.** `test_nan_beside_a_word_is_no_number`.
