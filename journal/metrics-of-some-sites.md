# R² and coverage described only some sites, or only clipped labels

**Found by** a check of [the fix for the default scaling](metrics-under-default-scaling.md), and in the project's own records.

| How it showed | Cause | Fix |
|---|---|---|
| Coverage 1.0 while 2 of 5 sites reported | It counted every site that delivered an update | The reporting sites add up their training subjects |
| R² .70 for a true .34 | The sites with the widest labels withheld their reports | Such sites add up their training subjects too. Above a tenth of the task's, R² is omitted |
| R² .43 for a true .19, on a label with a long tail | A report clips labels to ±5 `std` | A site also counts there if clipping removes over a tenth of its training labels' variance |

Withholding the whole report was rejected, because the calibration alert and the `shift` cycle need it. A negative R² stays, because it is the evidence of divergence.

**Cost.** Two more values in a task's terms. Such a task has no best version and no alert for a fall.

**Not fixed.** A site with under 3 subjects beyond the range does not count, because its flag would describe one subject. A tail that is spread so thinly still gives .74 for a true .45.
A wider range needs noise that grows with its square.

**Tests.** The coverage, the withheld labels and the long tail in `tests/learning/test_reported_metrics.py`.
