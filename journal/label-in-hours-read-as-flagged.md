# The label `72 h` was stored as 72 days

**Found by** an independent test of the clients. Release 0.5.0 had the same result.

**Cause.** A label with a unit is refused, but `h` was the flag "high".

**Fix.** A label that ends in `h` or `H` is refused too.

**Cost.** A label such as `6.8 H` must lose its flag.

**Test.** `test_a_label_in_hours_is_not_read_as_a_flagged_number`.
