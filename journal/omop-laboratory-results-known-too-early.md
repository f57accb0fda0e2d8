# An OMOP laboratory result was known when its specimen was taken

**Found by** reading the record. OMOP has no time of reporting.

**Measured delays.** The FHIR form of the MIMIC-IV demo has `issued` for 22,313 numeric laboratory results. The median is 1.05 hours, and that of blood gases 3 minutes (99% within 22).

The table has pooled LightGBM on PhysioNet 2019 A, by three folds, with the laboratory codes other than blood gases delayed. Each cell is the AUROC on equally delayed test data, which a site would report, and then on test data
that is delayed by 1 hour, which stands for the bedside. Differences below about .002 are noise.

| Assumed delay | Results reported by then | Kidney injury | Sepsis after 24 hours | Hourly sepsis |
|---|---|---|---|---|
| None | 0% | .827, .826 | .777, .778 | .811, .811 |
| 1 hour | 47% | .829, .829 | .777, .777 | .811, .811 |
| 2 hours | 81% | .827, .828 | .779, .779 | .810, .809 |
| 4 hours | 91% | .826, .829 | .777, .778 | .807, .807 |
| 8 hours | 97% | .818, .827 | .779, .776 | .802, .803 |

**Fix.** A result of a common test or of the type "Lab" is known after 2 hours, and a blood gas after 30 minutes. That is the longest delay without a measurable loss.
No delay excludes the leak: 24 hours cover 99.2%. On these tasks the leak itself was not measurable. A question was rejected, because it would stop every OMOP import, and one number would not answer it.
A rule that applies when reading was rejected, because `serve` would then ignore a result that its caller has in hand.

A repeated result that release 0.5.0 stored gets the delay before the merge. Otherwise no row would count as repeated, and the first correction would raise a question.

**Cost.** Without an index, `predict` scores a patient up to 2 hours after the last specimen. The first complete export after the upgrade rewrites the laboratory rows. The expected events of `test_omop.py` have the delay.

**Still open.** The later 19%, as an expected failure.

**Tests.** Those of OMOP results in `test_standard_leaks.py`.
