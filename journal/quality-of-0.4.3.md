# What the fixes of 0.4.3 cost in the standard experiments

Experiments `natural` and `speed` of docs/quality.md, with the suite's seeds, on which no fix was tuned. Scores are means over tasks and seeds.

| Cohort | 0.4.2 | With the first [input decay](strong-outcome-memorized.md) | b8d1caa, also with the [new noise](sums-beyond-their-noise.md) and the [rule for weak tasks](several-weak-tasks.md) |
|---|---|---|---|
| 12 real sites | .738 | .738 | .737 |
| 120 real sites | .750 | .750 | .749 |
| 180 real sites, with the remaining hours | .554 | .554 | .546 |
| `default`; `hospital`; `hospital-holdout` | .812; .823; .786 | .812; .823; .786 | .813; .823; .787 |

The rounds to target went from 9, 8 and 20 to 9, 9 and 18. At 180 sites, the R² of the remaining hours fell from -.02, -.05 and -.10 to -.14, -.16 and -.04.
All noise was redrawn, so three seeds do not separate that from chance. It belongs to the known issue of weak tasks at tiny sites.
The only later change to learning, 77d0430, affects no first cycle.
