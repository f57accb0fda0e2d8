# A correction deleted the result in another unit

**Found by** an independent test of the clients. The mapping made `NEUT` in `%` and in `10^9/L` two codes. A corrected percentage deleted the count.

**Cause.** The append identified a result by its local code.

**Fix.** It also compares the schema's code of each unit. Two units of one schema code still correct each other. The cost: a result that was stored with
the other code's unit stays beside its correction. Append the other result again if it was lost.

**Test.** `test_a_correction_keeps_the_unit_that_the_mapping_gives_another_code`.

**An independent check of the fix** found that `Cancelled` without a unit replaced nothing. Such a text now stands for every unit of its sample, so
those are exported together: `test_a_text_without_a_unit_stands_for_each_mapped_unit`.
