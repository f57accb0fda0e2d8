# A truncated export overwrote a result

**Found by** an independent test of the clients. A sodium of 139 became 13.

**Cause.** Every short row was padded.

**Fix.** The import refuses a last row that has no line terminator and is the only short one of more than ten. A cut within
the last column is [ambiguous](ambiguous-inputs.md). The cost: a typed file of that shape needs a final line break.

**Test.** `test_an_export_that_ends_within_a_row_replaces_nothing`.

**A second attempt** covers the last column. Without a final line break, the import refuses a value that is the start of the stored
number that it would replace, an integer below half of 10 or more other values of its code, and a time or identifier that is
shorter than 10 or more others of one length. Of 600 complete exports of 100 to 5,000 rows from the open data sets, none with a final
line break, it refused none. Of 397 first imports that lost the last digit of an integer, it refused 262. The others give a number
that the code could have. Tests: `test_an_export_that_ends_within_its_last_column_replaces_nothing`,
`test_a_first_export_that_ends_within_its_last_cell_is_refused`.
The cost: a complete file without a final line break is refused if it corrects 720 to 72, or ends in an unusually small value.
