# Haemoglobin in mmol/L passed for g/dL

**Found by** the measurements in [data-inspection.md](data-inspection.md).

**Cause.** One limit, a ratio of 2.2, served every quantity whose std is below its mean.

**Fix.** If the schema's std is at most a quarter of its mean, a ratio of medians from 1.45 to 3 is refused, provided that the site
keeps the coefficient of variation. A selection of patients narrows it, and a mixture of two quantities widens it. Vital signs are
exempt by name, for children. Summaries are compared by the same ratio.

| Refused by the range, without units | Before | After |
|---|---|---|
| 1,440 valid sites of 5 to 500 stays from the open data sets, 480 of them under another hospital's schema | 7 | 7 |
| 140 selections of the highest or lowest 5% of one value | 41 | 41 |
| Haemoglobin × 0.62, from 20 subjects on | 0 of 254 | 230 |
| Haemoglobin × 0.62, under 20 subjects | 0 of 226 | 69 |
| Magnesium × 0.5, from 20 subjects on | 13 of 384 | 324 |
| Magnesium × 0.82 | 0 of 240 | 0 |

It needs 10 subjects: with 5, one batch of PhysioNet 2019's second hospital, which mixes in ionized calcium, was refused. Without the
limits on a wider variation and a ratio of 3, 6 were. A first limit on the narrowing, 0.4 instead of 0.55, caught 379 magnesiums, but an independent
check showed that it refused the normal albumin of an elective hospital. A factor near 1 stays [ambiguous](ambiguous-inputs.md).

**Test.** `test_other_unit_is_refused`, `test_a_summary_with_a_small_factor_is_left_out_of_the_scaling`.
