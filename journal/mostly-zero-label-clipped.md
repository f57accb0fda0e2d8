# A label that is mostly 0 was predicted at 5% of its mean

**Found by** an independent test of the clients. Under the default `mean` and `std`, the hours of a stay beyond day 21 were predicted as 3.3 for a mean of 64, also after `recalibrate`.

**Cause.** The limit of a standardized label follows the site's upper quartile, which was 0. A task was left out only if a quarter of its labels exceeded 20.

**Fix.** A site also leaves a task out if over 1% of its labels, of at least 5 subjects, exceed the limit in force. The message asks for the labels' `mean` and `std`. `recalibrate` skips such a task.
No correct scaling has over 0.25%, by Chebyshev's inequality. A wider limit would let impossible labels through.

**Cost.** A site with over 1% of impossible labels must remove them. Rarer large labels are still clipped.

**Tests.** `test_a_label_that_is_mostly_zero_needs_its_mean_and_std`, and the mostly zero label in `tests/model/test_recalibration.py`. The latter found that
`recalibrate` blamed too few subjects when it had skipped its only task. Its error now has each task's reason.

**A review of the fix** suspected that it leaves out valid sites, and it did. Under the default scaling, 84% of sites with 400 of
PhysioNet 2012's peak bilirubins left the task out, and 36% for troponin T. Training on them as before clips 9% off bilirubin's
mean. The limit now also reaches twice the 99th percentile, if that is at most 200 and 5 distinct labels reach the percentile, which
a code such as 99 for "missing" does not. No such site leaves the task out, and clipping takes 0.6%. Four real sites that had all
left it out reached a held-out R² of .88 at version 20, in one run. A correct scaling keeps the limit of 20. AST still needs its `mean`
and `std`. Test: `test_a_long_tail_fits_the_default_scaling`.

**An independent check of that** found that a site with 20% of its stays in hours raised its own limit, and the R² elsewhere fell to -8.8.
The percentile now counts only under the default scaling, and only if at most 6% of the labels exceed the limit. Test:
`test_labels_that_are_partly_in_hours_are_no_long_tail`.
