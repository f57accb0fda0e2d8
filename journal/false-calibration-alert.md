# A calibrated head raised the calibration alert

**Found** by the [independent check of the release](release-0.6.0.md#1000-sites-after-the-last-fixes). The alert gave `hypoglycemia` 1.59 times the observed risk, with z = 3.01. Its exact ratio was 1.06 on the same subjects.

**Cause.** Each report is tested at z = 3, whatever the number of tasks and cycles. With 30 sites of 36 subjects and the default noise, 2 of 2,249 calibrated draws raise the alert, so the z-score is not too large. That this explains the run's alert is likely, but was not confirmed.

**Open.** It was found after the last fixes, and nothing was tried. A higher limit would miss more true miscalibrations of rare tasks. A fix needs a bound over the whole federation, as the label check has.

**Test.** `test_a_calibrated_task_with_an_unusual_draw_raises_no_alert` is expected to fail.
