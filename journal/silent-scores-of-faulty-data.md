# Rows without events were unmarked, and `recalibrate` fitted another unit

**Found by** reading the project's records. Both only gave a warning.

**Cause.** The predictions had no column for it, and `recalibrate` ignored the finding.

**Fix.** Predictions have `has_events`, and a task whose labels state another unit is not recalibrated. Labels that are only
far from the mean still are: such a shift is what recalibration is for.

**Test.** `test_a_row_without_events_is_marked`, `test_labels_in_another_stated_unit_recalibrate_no_head`.
