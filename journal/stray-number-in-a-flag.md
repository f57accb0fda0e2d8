# One 9 made `yes` and `no` the same event

**Found by** an independent test of the clients. All 600 risks of a later export moved, and the AUROC fell from .92 to .53.

**Cause.** Any number other than 0 and 1 made a code a measurement, whose words have no number, whatever the schema said.

**Fix.** Where the schema has a flag, its words are 1 and 0 unless the directory has a fraction or over 3 other numbers. The
reader does this, so stored directories are repaired. The 9 itself stays a 9.

**Test.** `test_a_number_for_unknown_leaves_the_words_of_a_flag_as_numbers`.

**An independent check of the fix** found that one appended 37.2 then removed the stored numbers of a flag, because one fraction
made it a measurement. A schema whose std is that of a 0 and a 1 now decides alone. Otherwise measurements must be 5% as many as the
words. Test: `test_an_entry_error_leaves_the_words_of_a_flag_as_numbers`.
