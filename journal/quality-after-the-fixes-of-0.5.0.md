# What the fixes after 0.5.0 cost in quality

The fixes of the heads' noise, the subjects' weights, the finishing rounds and the label check were each measured alone. This is their sum, at bed3dbe9 against 0.5.0, on seeds that chose nothing.
Later commits changed only the finishing rounds after absences, a time-to-event task's counts, the check of drift, and the label check after a cycle's last vote. They were not measured.

## `natural`, seeds 61 to 63

The last version's test score, as the mean of the seeds.

| Task | 12 sites, 0.5.0 | Now | 120 sites, 0.5.0 | Now | 180 tiny sites, 0.5.0 | Now |
|---|---|---|---|---|---|---|
| `aki_after_24h` | .825 | .823 | .830 | .830 | .753 | .755 |
| `peak_creatinine` | .861 | .862 | .845 | .845 | .795 | .801 |
| `record_over_48h` | .615 | .616 | .631 | .629 | .545 | .544 |
| `sepsis_after_24h` | .735 | .733 | .750 | .748 | .652 | **.553** |
| `sepsis_hourly` | .799 | .802 | .794 | .795 | .622 | .619 |
| `sepsis_next_12h` | .690 | **.681** | .729 | .728 | .604 | **.553** |
| `remaining_hours` | | | | | -.042 | -.017 |
| Mean | .754 | .753 | .763 | .763 | .561 | .544 |

- At the tiny sites, 5 of 9 sepsis heads end as a constant, against 2 of 9. The constant noise of the [finishing sums](repeated-sums.md) is the likely cause. It was not isolated, and other seeds of 0.5.0 also gave 5 of 9.
- With 120 sites and seed 62, `peak_creatinine` has an R² of .30 in version 5, between .76 and .81. Release 0.5.0 has .78 there. The cause was not found.
- The same runs reach their target in both: one of three with 12 sites, and none of the others.

## Acceptance, configurations 7000 to 7059

| 158 heads | 0.5.0 | Now |
|---|---|---|
| Mean skill | .138 | .137 |
| Lowest skill | -.012 | -.015 |
| .01 below a constant | 2 | 3 |
| .03 below a pooled linear model | 2 | 2 |
| Calibration loss over .02 | 0 | 1 |

Two heads are over .02 below 0.5.0, both regressions on a product of features: .665 against .739 in configuration 7009, and .139 against .165 in 7045. Both stay above the pooled linear model.
