# A truncated export overwrote a result

**Found by** an independent test of the clients. A sodium of 139 became 13.

**Cause.** Every short row was padded.

**Fix.** The import refuses a last row that has no line terminator and is the only short one of more than ten. A cut within
the last column is [ambiguous](ambiguous-inputs.md). The cost: a typed file of that shape needs a final line break.

**Test.** `test_an_export_that_ends_within_a_row_replaces_nothing`.
