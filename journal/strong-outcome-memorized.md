# A predictable task with many codes ended worse than a constant

**Found by** an independent test of learning. Among 13 tasks with 200 codes and 6,000 subjects, an outcome ended `converged` with an AUROC of .83 and a skill of -.14 to -.34, also in release 0.4.1.
Skill is 1 minus the held-out loss over a constant's. Moderate outcomes, single tasks and regressions had the same fault, and each further cycle made most of them worse.

**Cause.** The encoder has the whole signal after three rounds. The later steps fit the labels' noise, mostly at a low rate, where the weight decay has nearly ended. The head is fitted to those same subjects.
The input layer's capacity grows with the codes, but the decay ignored them, and counted a subject once for each of its tasks.

| Round, with 100 codes | 3 | 6 | 8 | 10 | 14 |
|---|---|---|---|---|---|
| Rate | .60 | .28 | .13 | .06 | .02 |
| Training skill | .43 | .52 | .64 | .70 | .75 |
| Held-out skill | .41 | .38 | .28 | .22 | .17 |

**Fix.** A built-in encoder's input matrix has a further decay of up to 4 times the rate, and at most .25. Its strength follows the codes beyond 40 per event, in which a subject counts once. The plan has version 9.

## Attempts

Cells are the skill ×1,000 in process, on one tuning seed, or two in the rows with an asterisk. The sparse cohort has 5,000 subjects and 232 codes of `hospital`.

| Attempt | Strong outcome, 13 tasks | One moderate outcome, 200 codes | No label noise, 40 codes | Sparse cohort: length of stay | Note |
|---|---|---|---|---|---|
| Before | -388 | -60 | 714 | 597 | |
| A weight that falls with the training signal* | 354 | **-57** | 655 | | No gain for a regression. Another outcome without label noise fell from 748 to 595 |
| No weight while the validation loss is 5% above its minimum* | 112 | | | | The reports lag the encoder, and are noisy |
| A dropout rate of 0.3* | 127 | | | | A U-shaped regression fell from 684 to 613 |
| A loss that ignores confidently wrong subjects | 294 | | **285** | | |
| A penalty on the logits | -37 | | 657 | | |
| Noise in the hidden layer; twice the decay of all matrices; momentum 0.5 | 275; 249; 261 | | 592; 679; 586 | | Each lost the U-shaped regression: 678 to under 90 |
| A decay of the codes with small weights | 224 | 107 | | **418** | Common codes have small weights, and rare ones large |
| The same, relative to each code's delta | 346 | 134 | | | With 500 sparse subjects, two regressions lost over 110 |
| One decay for the input matrix | 266 | 114 | | | Those two lost 73 and 7, and a threshold on one code 96 |
| The same, times the step factor (the fix) | 270 | 122 | 714 | | They lost 31, 0 and 25 |

- Counting all codes, and not only those beyond 40, cost PhysioNet 2012 with 850 stays .04 in SOFA's R², for a gain of .01 to .02 in two outcomes.
- A stale head lost .065 in a cycle at the full decay. Without any, another outcome lost .106. With the chosen maximum of .05, they lose .026 and .022.
- With only the largest task's events, an outcome of 5,000 subjects beside a task of 26,000 stayed at -.04. With the harmonic mean it has .11.

## Gain and cost

Cells are means of three seeds that chose no constant, at 64410a1. The padded PhysioNet cohorts also have the codes of two or three other, random rows.

| Task | Before | After |
|---|---|---|
| The strong outcome among 13 tasks, 200 codes, 5,400 subjects | -326 | 282 |
| Among 3 tasks, 100 codes, 2,400 subjects | 116 | 340 |
| One moderate outcome; a linear regression. 200 codes, 5,400 subjects | -22; 272 | 120; 421 |
| A threshold on 1 of 200 codes, without label noise | 791 | 788 |
| Padded PhysioNet 2012, five tasks, 5,000 stays: mortality; death within a year; SOFA | 87; 75; 806 | 244; 202; **781** |
| Padded PhysioNet 2019: hourly heart rate, 300 stays | 431 | **421** |
| The sparse cohort: discharge; septic shock; mortality; sepsis | 172; 125; 252; 186 | 232; 201; **223; 148** |
| Its length of stay, with 500 subjects | 402 | **379** |

- With site processes, the tester's outcome rose from -.244 to .285, and on another seed from -.062 to .302. An upgrade from 0.4.2 and one `admin retrain` took the latter to .332.
- With that few subjects, a cycle can miss a purely U-shaped signal. The first of those seeds lost it (R² .61 to -.01) and the second gained it (.26 to .71). Over 20 federations in process, the mean R² was .530 before and .533 after, which hid the regression below.
- "40m", on one seed: the strong outcome rose from -29 to 228, and padded mortality from 191 to 261. At ε = 8, five tasks changed by -10 to +7.
- `hospital` at 240 sites had the decay only in its first round, and a mean score of .823 before and after. A federation with at most 40 codes has the same steps as before.

## What the first fix broke

An independent test of 64410a1 used PhysioNet 2012 with 190 generated diagnoses and up to 1,000 stays. After `growth` cycles, all five tasks were .04 to .11 below release 0.4.2, and a stale head lost .05 in two cycles.
A later cycle has a quarter of the rate but had the same decay, so precise regressions underfitted. Commit c45edbc multiplied its decay by the step factor again, and by the square of the tasks' unexplained fraction of variance.

| One run each | 0.4.2 | 64410a1 | c45edbc |
|---|---|---|---|
| Site processes, after three `growth` cycles: mortality; SOFA; SAPS; heart rate | 207; 754; 667; 650 | 151; 706; 617; 627 | 184; 728; 639; 603 |
| Six cycles, 500 sparse subjects: length of stay | 356 | 301 | 314 |
| Six cycles, 2,000 sparse subjects: discharge, from about 190 with the decay | -32 | 167 | 66 |
| Six cycles: the moderate outcome | -71 | 108 | 105 |

Half or a quarter of the decay in all later cycles, or a floor on the matrix's norm, let that outcome fall to 56, -23 and -82 in seven. One `admin retrain` still repairs a stored model: -358 to 320 for the strong outcome.
Without any decay beside a stale head, the tester's lost only .017, but its mortality fell from .186 to .071 in two cycles (0.4.2: .166 to .149).

The tester then found that the square let an outcome beside three precise regressions be memorized again. The exponent is now 1/2. Cells are means of two seeds, after four cycles.

| Exponent | 0 | 1/2 | 1 | 2 | No input decay |
|---|---|---|---|---|---|
| That outcome, with 200 dense codes and 2,250 subjects | 201 | 160 | 80 | 12 | 13 |
| Four regressions on 800 stays of PhysioNet 2012, with 190 sparse codes | 639 | 645 | 653 | 662 | 671 |

The same test found the U-shaped signal missed in 3 of 4 federations, against 1 of 4. Its codes have one result each, which gives shorter inputs than the generated rows above.
With such rows, eight seeds in process had a mean R² of .60 before, and .33 with the decay. Starting it after 5 or 7 rounds gave .60 and .61, so a cycle at a high peak now has none in its first 6 rounds.
The single moderate outcome of the table then has 81 for 120. The other rows change by at most 10. Four further seeds found the U-shaped signal as well as without the decay.

**Not fixed.** A custom or pretrained encoder has no input decay. On the padded PhysioNet 2012, an MLP with LayerNorm ended at -.13, and at -.06 with that decay on its first matrix, which lowered two generated outcomes by .03.
With 40 codes and 1,200 subjects, a moderate outcome still ends far below its best. Both are expected failures.
So is an outcome beside precise regressions, which now overfits in later cycles: one decay cannot suit both. With the final exponent, the tester's three `growth` cycles end .02 to .07 below release 0.4.2.
With site processes, the U-shaped signal was still missed on two seeds that had failed before, and found on two others. Release 0.4.2 missed it in 1 of 6 runs. The cause is not established, and it is an expected failure.

**Tests.** `tests/learning/test_many_codes.py`, and `test_a_strong_outcome_with_100_codes_is_not_overconfident`.
