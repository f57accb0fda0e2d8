# A daily code at 00:00 UTC leaked its task's labels

**Found by** an independent check of the fixes for dates. At -05:00, a code that repeated each date's label was trained on: AUROC 1.00 on random labels.

**Cause.** [The check for such codes](label-column-of-a-daily-table.md) used the stored times. There, the next date's row preceded a label at the end of
its day, and disagreed. The features move each 00:00 to the end of its day, and so had the label's own row.

**Fix.** The check also uses the times of the features. The cost is one more join for each code that is named like a task.

**Test.** `test_a_daily_code_at_midnight_in_utc_that_repeats_the_labels_is_no_feature`.
