# A partition by ward was taken for the unit

**Found by** an independent check of the data fixes. `unit=MICU` gave `wrong_unit`.

**Cause.** Every partition with the name of a MEDS column became that column.

**Fix.** `unit` does only if a quarter of the table's values are known units. A decision per value was rejected, because `CC`
is a ward and `cmH2O` an unlisted unit. The cost: a table with only unlisted units states none.

**Test.** `test_a_partition_by_ward_states_no_unit`.
