# Eight rounds to target, and the decline of small tasks

**State: a miss. The product is unchanged.** With 240 sites, "40m" stays at target before version 11 on none of the six cohorts below, against a goal of 8. Three designs gained on the tuning cohorts, and none on the others.
The decline of the small tasks is memorization, mostly in the block's projection. Its remedy works where the decline is large, and gains nothing with 240 sites.

## Problem

A run of 0.5.0 with 240 real sites, on a cohort from another generator, was first at target at version 8, and stayed there only from version 26. Eight of nine small tasks lost up to .012 after their peak.
That cohort was not available for this work, so the decline had to be found on others.

## Method

Every figure is one run at continuous pace, with masks and noise, on AMD EPYC cores of family 25. A cell is a margin over the target in thousandths. Unless noted, validation and linear paths are off.

| Model | What differs | CPU seconds a round, on a loaded machine | Agreement |
|---|---|---|---|
| Full size | Nothing | About 400 | |
| **Proxy**: 240 sites | 4 of the 121 chunks of gates. With `r` = 121 / 4, the projection's initial bound is divided by `√r`, and its step scale by `r^¼`. The expansion's step scale is multiplied by `r^¼` | About 130 | On `default` 511, its mean is within 0.5 of the full size's at versions 6 to 8, and each task within 4 |
| **Merged**: 16 sites | 2 chunks. The same subjects are dealt at random into 16 sites, which move 0.6 times as far as a full site. The heads' sample is 700 subjects a site | About 15 | On `default` 304, the proxy's mean at version 4, and 7 less at version 7. It **misleads** on `hospital-holdout`: see below |

The tuning cohorts were `default` 304 and `hospital-holdout` 406, at f8a8f8d4. `default` 511, `hospital` 512, `hospital-holdout` 513 and `holdout` 517 ran at df28dd89. The first three of those judged the first design, and so guided the choice of the others.

| Unchanged, proxy | Last version | At target from | The last tasks | Largest fall from a task's best, without `septic_shock` |
|---|---|---|---|---|
| `default` 304 | 21 | 21 | `peak_lactate`, at most 1 short from version 11; `drug_reaction` | 4.7 |
| `default` 511 | 20 | 14 | Both regressions | 4.7 |
| `holdout` 517 | 18 | 14 | `length_of_stay` | 4.0 |
| `hospital-holdout` 406 | 18 | 12 | `length_of_stay`, `kidney_injury`, `septic_shock` | 6.0 |
| `hospital-holdout` 513 | 12 | Not yet | `peak_lactate`, 11 short | 7.0 |
| `hospital` 512 | 10 | Not yet | `septic_shock`, 23 short; the rare task | 0.6 |

At full size, version 8 of `default` 511 has a mean of 10.1, and 12 tasks at target. **With its two large matrices set to zero, it has -33.4.**
A whole cycle of that cohort's proxy, with validation, stays at target from version 14 through the finishing rounds, to version 34. `peak_lactate` has 11 at version 16, and then moves between 2 and 10, also at a rate of .05.
The finishing rounds cost `septic_shock` .008, and change no other task by more than about .002.

## The cause of the decline

The merged model shows the reported decline: on both `default` cohorts, seven tasks lose over .002, and the worst .011, while the common ones gain. With 240 sites it is about half of that.

- **The encoder memorizes.** From version 8 to 12 of the proxy on `default` 304, the seven binary small tasks gain .013 to .023 of AUROC on their training rows, and at most .003 on the test set. The gap is then .05 to .09, and at most .02 for a common task.
- **The head's step is not the cause.** An exact ridge fit to the same training embeddings has the product's mean score within .001. A head that is fitted to test subjects scores .006 to .013 higher on those tasks. That is an upper bound, because it is scored on the same subjects.
- **Forgetting and noise do not explain it.** A lower weight for the small tasks raises their scores, and the mean of two successive encoders gains nothing.
- `peak_lactate` also moves by up to .006 between late versions. Up to .004 of that is its bias, which reached .06 standard deviations. Its slope on the test set is about .93, which costs another .003. That, and not a steady decline, took `default` 304 below its target again.

| Merged, `default` 304, changed from round 7: version 15 | Mean | `peak_lactate` | `pulmonary_embolism` | `drug_reaction` |
|---|---|---|---|---|
| Unchanged. The rare task had 13 at version 7 | 4.8 | -4 | 1 | -5 |
| 2.5 times the input layer's decay | 7.2 | 7 | 5 | -2 |
| 2.5 times the projection's decay | 8.4 | 6 | 8 | -4 |
| Both | 9.9 | 12 | 11 | -2 |
| 0.3 times the weight of tasks with under 1,500 events | 8.4 | 6 | 8 | -7 |
| 0.1 times, with full whitening | 6.2 | -5 | 2 | -14 |
| Twice both decays, with full whitening and without the input rate's limit | 5.4 | 0 | 4 | -1 |

Two remedies were then compared with the unchanged product. In the first, the projection's decay falls only once the rate has halved. The second, 33d45895, adds a weight that falls with the rate below 0.8 of its peak, to the power `500 / (500 + events)`.
A cell is the mean / the worst task / the version from which all stay at target.

| | Unchanged | Later decay | And falling weights |
|---|---|---|---|
| Merged, `default` 511, version 20 | 8.0 / -2.5 / none | 10.8 / 1.7 / 14 | 11.6 / 3.9 / 18 |
| Proxy, `default` 304 (tuning), 21 | 12.2 / 0.3 / 21 | 12.5 / 2.5 / 16 | 13.6 / 2.9 / 11 |
| Proxy, `hospital-holdout` 406 (tuning), 16 | 15.8 / 5 / 12 | It has no such decay | 16.0 / 5 / 12 |
| Proxy, `default` 511, 20 | 14.4 / 4.4 / 14 | 14.4 / 1.5 / 14 | 14.7 / 2.0 / 14 |
| Proxy, `holdout` 517, 16 | 12.5 / 3 / 14 | 12.1 / 2 / 14 | 12.4 / 2.9 / 14 |

**Neither was kept.** With 240 sites, both move the decline to the tasks that share no factor. Those probably need their own gradient to keep their features against the decay: `drug_reaction` of 511 fell from 8 to 3 under the falling weights. They also tend to have the lowest margin.
A rule would have to tell a memorized task from one that still learns. Event counts cannot: both kinds have 200 to 450.

## Fewer rounds

| Proxy, changed from round 5: version 8 of `default` 304 | Mean | `length_of_stay` | `peak_lactate` |
|---|---|---|---|
| Unchanged | 9.1 | -1 | -4 |
| Dropout of .15 | 8.9 | -2 | -4 |
| Full batches, and an uncompressed step | 9.5 | 0 | -4 |
| 0.4 times the input layer's step, half of the filters', and 0.6 times its decay | 9.1 | 1 | -3 |
| 2.5 times the input layer's decay | 9.7 | 2 | -2 |
| A decay of .25 for the expansion | 6.0 | -5 | -20 |
| 0.45 times the regressions' weights | 8.8 | -2 | -7 |
| No whitening at the coordinator, and 1.3 times the step | -2.1 | -67 | -22 |
| Full whitening, at 0.3 times the damping | 9.4 | 2 | -3 |
| The expansion's step times 1.8 and the projection's times 0.6; times 0.4 and 1.3, with twice its decay | 7.9; 8.1 | -6; -1 | -7; -9 |

So neither the row limits nor the step's 2 bits cost a round. On `hospital-holdout` 406, twice the trust radius gains a round until version 4, and nothing by version 6. Twice the training heads' rate does the same, and both cost `septic_shock` .02.

In the merged model, three changes gained at version 7, from 1.5 on `default` and 4.9 on `hospital-holdout`. Narrower or wider initial weights, other rates for the filters and the codes, and other priors for the heads gained nothing.

| Change | `default` 304 | `hospital-holdout` 406 |
|---|---|---|
| A momentum of .5, with the same first step | 3.6 | 10.9 |
| About that, and the block's preconditioner from 128 rows at a damping of .005 | 7.0 | 7.6 |
| Those, and 1.4 times the hashed gain | -1.6 | 10.1 |

| Proxy: mean at version 8 | `default` 304 | `hospital-holdout` 406 | `default` 511 | `hospital` 512 | `hospital-holdout` 513 |
|---|---|---|---|---|---|
| Unchanged | 9.1 | 6.7 | 10.2 | 5.1 | 0.7 |
| Less momentum, and twice the radius | 9.2 | 5.9 | | | |
| Those, and 1.35 times the hashed gain | | 7.2 | | | |
| Less momentum, and the preconditioner | 10.6 | 4.9 | | | |
| All four, with the higher gain only for few events | | 9.8 | | | |
| **The same, with the preconditioner's rows apart from the noise's (c66af7e8)** | | | 10.2 | **-1.8** | **-2.2** |
| That preconditioner, with only the late rules above | | | 9.0 | 3.3 | -2.2 |

**Wrong guesses.**

- *The input layer has too much momentum*, since its deltas have no cosine from round 3 of `default`. But the rare task of the hospital cohorts is learned in that layer, and lost .061 and .029 at version 8. The merged model hid that, probably because its large sites train every rare code.
- *The preconditioner is free.* The noise takes its size from 32 rows, which were among the preconditioner's own. A lower damping shrinks those rows' gradient more than another subject's, so it would have lowered the noise (calculated). With other rows, the projection's noise was 1.26 times as large relative to its step as today, on random inputs, and the gain was gone. The two effects were not separated with 240 sites.

## What stands in the way

- Version 8 has seven steps of the encoder, and the last tasks lack steps, not averaging. A lower rate from round 6 gained `length_of_stay` of `hospital-holdout` 406 only 1, and a longer step overshoots.
- Most sites are too small to feel the curvature. In the merged model, sites that move 0.3, 0.6 and 1 times as far give means of 0.3, 1.5 and 4.7 at version 7 of `default`, and -5.6, 4.9 and 7.0 on `hospital-holdout`.
- The regressions' targets are close to where they end. `length_of_stay` ends 4 to 13 above a target that is 30 below the pooled model, and gains about 1 a round from version 9.

Not tried: momentum for the hashed matrices, which needs another step format; weights from each task's validation trend; a head that is fitted to held-out subjects in every round; a lower late rate for a small regression's head and bias. No real data was run, because nothing was kept.
