# One label on a placeholder date turned off the placeholder filter

**Found by** an independent test of the data commands. After one label at 1900-01-01, 98 of 300 other predictions changed,
and the AUROC on random labels rose from 0.52 to 1.00. Two conflicting labels at `infinity` also ended `site run` with a
Polars panic.

**Cause.** The earliest prediction time decided whether 1900 or 1970 is the origin of relative times. The import skipped such
labels only if they were under half of a file, and the reader never did.

**Fix.** The majority of the subjects' last events, or of the rows, decides, in one place for the import and the reader. Both
skip such labels. Times are clipped to the years 1 to 9999 when they are read, so each can be printed.

**Test.** `test_one_label_on_a_placeholder_date_is_skipped`, `test_a_label_file_with_only_a_placeholder_date_adds_no_label`,
`test_relative_times_may_start_on_a_placeholder_date`, `test_labels_at_infinity_are_skipped`.
