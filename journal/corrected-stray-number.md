# Correcting a flag's only 9 got the directory refused

**Found by** an independent test of the clients. After the append, `predict` failed with `wrong_unit`.

**Cause.** Beside a 9, the import stores words without numbers. The reader [restored them](stray-number-in-a-flag.md) only while the 9 was there.
Without it they looked like the words of release 0.2.0, which are refused.

**Fix.** `metadata/word_codes.json` lists the codes that have had both words and quantities. The correcting append still sees the 9, so it also
lists the codes of an earlier release. Rewriting the words instead would change every shard. The cost is that file.

**Test.** `test_a_flag_keeps_its_numbers_after_the_correction_of_its_only_quantity`.
