# `predict` left out the rows whose outcome is unknown

**Found by** an independent test of learning. 100 of 500 rows had no prediction, without a warning.

**Cause.** The rows came from the labels after null values were dropped.

**Fix.** They come from every row of the label files.

**Test.** `test_a_row_whose_outcome_is_unknown_is_scored`.
