# A weak task ended worse than a constant

**Found by** an independent test of the clients. With 760 stays of PhysioNet 2012, the length of stay had R² .08 at version 2, and was `converged` at -.04.

**Cause.** There were two.

1. The encoder's step was as long for a weak task as for a strong one, because a site divides its gradient by its RMS. In 14 rounds it fits about 100 degrees of freedom on PhysioNet, and 500 on 40 independent
   codes, whatever the signal. So 6,000 subjects were too few as well.
2. The head's prior was as wide for a weak task as for a strong one. That alone fits about 50 degrees of freedom.

**Fix.** The sums already have a head's gradient and its curvature along the head. From them the coordinator takes the variance that the head's direction explains, its *signal*. Sites send nothing new.

- A task's weight in the encoder is limited by its events times its signal. What the limits remove shortens the encoder's step, and raises its privacy noise as a lower rate does.
- A signal below 1 narrows the prior. A narrower prior lowers the measured signal, so the fixed point is James-Stein shrinkage.

The signal is measured on the training subjects, so memorized labels raise it. The limit therefore applies from the first round, with an assumed signal, and falls with the square of a weak signal.

## Attempts

Cells are the skill on held-out subjects ×1,000: 1 minus the loss over a constant's. Each is the mean of two to four tuning seeds, at two uneven sites. Each row from the fifth on includes the last kept one.

| Attempt | Generated weak task, 1,700 subjects | Generated strong task | PhysioNet 2012, 850 stays: length of stay | PhysioNet 2019, 1,500 stays: `record_over_48h` | The same, `aki_after_24h` among 7 tasks |
|---|---|---|---|---|---|
| Pooled linear model | | | 107 | 7 | |
| Before | -291 | 436 | 8 | -55 | 148 |
| 0.3 times the encoder's step | -26 | 493 | 76 | -3 | 115 |
| A fifth of the prior's variance | -232 | 431 | 28 | -16 | 115 |
| Weights limited by the variance of the head's outputs | -10 | 467 | 88 | 9 | 111 |
| The prior narrowed by that variance | 14 | 467 | 91 | 4 | 115 |
| The covariance with the labels as the signal, and a limit twice as high | -2 | 452 | 81 | 11 | 150 |
| An addition for few events, and the square of a weak signal | 10 | 479 | 86 | 8 | 146 |
| The prior no narrower than the head's own weights | 7 | | 85 | 9 | |
| An assumed signal of 1, not 0.5 (not kept) | -30 | | 84 | 8 | |

Three earlier attempts had failed on the generated task: three times the weight decay (-170), half the cycle (-42), and a tenth of the local rate (-13).

- A fixed shorter step costs tasks that need the encoder: at 0.3, the hours until a stay ends fell from 102 to 34, and SOFA with 6,000 stays from 849 to 820.
- The outputs' variance falls with the square of the prior, so heads collapsed: `sepsis_hourly` fell from 92 to 48. The covariance falls only in proportion.
- Without the floor of its own weights, a head whose signal lies in directions of low variance left its pooled solution.
- Giving strong tasks the removed weight took `los_over_14d` among five tasks from 59 to 45, and a generated strong task from 468 to 421.
- Calibrating each head on the validation subjects was not built. With 85 of them, the slope's own error would cost 1/85 of R² (calculated), which is all that `record_over_48h` has. It would also need a new sum of their labels.

## What the first fix broke or missed

| Case | First fix | Correction | After it |
|---|---|---|---|
| 60 subjects, 3 codes and a perfect predictor, at version 5. CI also failed on 4 codes | AUROC .81 to .94 | The full weight needs at most 10 of evidence per code | 1.00 |
| A weak label that 30 rows of a stay share: a regression, and an outcome | -389, -101 | The prior is divided by the rows' design effect, and an outcome's rows add no evidence | 4, 5 |
| `sepsis_hourly` alone with 2,900 stays, whose AUROC had been .742 | .712, after the last row's correction | An outcome's rows add evidence again, unless its unit has widened | .747 |
| The hours until a stay ends, alone at 30 sites | 1 | Below 2,400 subjects, that effect rises to the rows per subject to the power 1.5 | 17 |
| One sample of `record_over_48h` among seven tasks | -28 | A quarter of the floor from the head's own weights | -11 |

An independent test also found that a task stayed weak after its labels were corrected: mortality ended at an AUROC of .81, where release 0.4.0 has .845. A cycle now starts with a signal of at least 1, which gives .835.
A signal of 2 gives .844, but took a weak task to -7 within three cycles on unchanged data, against 4.

The power 1.5 at any size took a generated task of 3,000 subjects from 81 to 27, and the power 1 left the hours at -22 with one seed.

## Gain and cost

These runs are of 6bc43e6, on seeds that no constant was tuned on. Cells are the mean and the lowest skill ×1,000 over three seeds, or two at 120 sites. The sites are uneven, with default settings.

| Task | 2 sites | 20 sites | 120 sites | Pooled linear, at 2 and 20 sites |
|---|---|---|---|---|
| PhysioNet 2012: length of stay alone (850 stays; 1,700 at 120 sites) | 89, 80 | 89, 86 | 104, 102 | 101 |
| The weakest of five tasks, `los_over_14d` (850; 1,800) | 61, 45 | 76, 62 | 96, 91 | 98 |
| PhysioNet 2019: `record_over_48h` alone (1,500) | 10, 9 | 10, 8 | | 14 |
| The same among seven tasks (1,500; 1,800) | 4, **-11** | 10, 5 | 4, 1 | 7 |
| The hours until a stay ends, among those | 80, 68 | 44, 40 | 10, 7 | 98 |
| `sepsis_next_12h`, among those | No head | 20, 16 | -7, -13 | -84; -30 at 120 sites |

So in these 30 runs, `record_over_48h` at 2 sites is the only task that fell below a constant where the pooled linear model was better. The experiments of docs/quality.md compare 8ff714e with 6bc43e6. They also ran
once before the last correction.

| Cohort | Before | After |
|---|---|---|
| 240 sites: mean score on `default`, `hospital` and `hospital-holdout` | .813, .823, .786 | .813, .824, .785 |
| 12 natural sites: mean score; `record_over_48h` | .737; .599 | .736; .591 |
| 120 natural sites: mean score | .746 | .748 |
| 180 sites: the hours until a stay ends; `sepsis_hourly` | -.084; .686 | -.022; .657 |

With 400 to 500 stays, an independent test found a strong regression .01 to .05 of R² lower than before.

**Limits.** No held-out subject checks the result. A label without any signal ends at -1 to -4, like a pooled linear model. With 500 more codes that have no signal, memorized labels raise the signal and lift both limits: `los_over_14d` ends at -3 to -36,
against -420 before and 103 for a pooled linear model. That is an expected failure in the test. An encoder that has memorized under an earlier release keeps its high signal.

The limit also holds back a strong task whose first signal is small. With one informative code among 600 and 1,700 subjects, R² is .04, against .22 in release 0.4.0 and .34 for pooled ridge regression. Its signal after three rounds is .05,
and that of a weak task .04, so no threshold separates them. With 200 codes it has .34 against .19, and with 6,000 subjects .41 against .27.

The narrower prior also halves a moderate head without a lender. On fixed embeddings, an independent test found its skill with 500, 1,000 and 1,500 labels at .025, .047 and .062, from .050, .082 and .095.
`test_lending_fades_as_the_label_count_grows` had been moved to 6,000 labels, which hid that. Its case of 1,500 is back, as an expected failure.

## Held-out subjects

Each final head was scaled toward its mean by a slope from 188 validation subjects, under a prior of 1 ± 0.5. Cells are the mean and the lowest skill ×1,000 of six seeds, with 1,700 training subjects at two sites.

| Source of the slope | Weak task, 600 codes | Weak task, 40 codes | R² of .08, 40 codes |
|---|---|---|---|
| None | -14, -29 | 1, -13 | 57, 43 |
| The reported R², whose standard error is .17 | -14, -27 | 2, -12 | 58, 45 |
| The same without the prior | -3, -7 | 0, -2 | 48, 27 |
| The covariance of outputs and labels, without noise | -4, -13 | 5, -1 | 57, 45 |

So today's reports are too noisy, and a new sum of that covariance would remove most of the loss. It was not built. It is a new field that leaves a site, it lets a faulty report change a head, and it must be centered
at each site, or else different case mixes would shrink a good head.

Release 0.4.2 [cross-validates the training subjects](cross-validated-evidence.md) instead, which removes most of the limits above.

**Tests.** `tests/learning/test_weak_tasks.py`.
