# A partition by ward was taken for the unit

**Found by** an independent check of the data fixes. `unit=MICU` gave `wrong_unit`.

**Cause.** Every partition with the name of a MEDS column became that column.

**Fix.** `unit` does only if a quarter of the table's values are known units. A decision per value was rejected, because `CC`
is a ward and `cmH2O` an unlisted unit. The cost: a table with only unlisted units states none.

**Test.** `test_a_partition_by_ward_states_no_unit`.

**A later review** showed that `mg/dL` beside `tablet`, `puff`, `vial` and `ratio` was a ward too, so no unit was compared or
mapped. One value that no ward has, such as `mg/dL`, `%` or `kPa`, now decides, and so does the pair `C` and `F`. A table with
only names such as `tablet` still states no unit. Test: `test_a_partition_by_unit_may_have_few_common_units`.
