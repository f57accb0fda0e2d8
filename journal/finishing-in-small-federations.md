# Bad heads in small federations

**Problem.** On seeds 2000 to 2099 of `benchmarks.acceptance`, commit e508e05 left 3 of 247 heads over .01 of skill below a constant, and 10 miscalibrated or over .03 below a pooled linear model. Seeds 1000 to 1099 had given 0 and 10 of 253.
And in a run with 50,000 codes, a task with about 400 labels fell from a test AUROC of .711 to .500 in the [finishing rounds](finishing-rounds.md).

**Method.** One cycle was recorded for each of 200 configurations, most of them with under 2,600 subjects, because all failures but three were that small. Each of their 509 heads was then finished up to 24 times, with new
noise, new validation subjects and four trainings of its path. The encoder and the training labels stayed as recorded. A count is the expected number of heads. Every figure is measured, and these seeds (2000 on and 4000 on) are now tuning seeds.

## Causes

| Cause | Cases | Change |
|---|---|---|
| **A regression.** Since commit 8dac237e a path read only 128 codes with a value | 2067 and 2074, with 281 and 135 such codes | It reads 512. Their skill rose from .058 to .071 and from .444 to .461, against .099 and .484 for the pooled model. A schema with at most 128 such codes is not affected |
| **A wrong constant.** The path's scale was 1.12 times the best scale of one fold model. The true factor is the ratio of their variances, which was 1.0 to 2.4 | 2036, 2098 | A sum measures that ratio |
| **Independent priors.** A chance agreement of the head or of the path with the labels counted in full, although the other had shown no signal | 2019, 2093 | The prior has odds of 6 to 1 that both coefficients are 0 |
| **Unused evidence.** A scarce task's head learns from other tasks' features, which neither its path nor its few validation subjects show | The task with 400 labels | A sum tests its training labels against a related task's head |
| **Sampling error.** The mean of 500 labels is over .01 of skill worse than the test set's own mean in about 3% of the draws (calculated) | 4034, 4057, 4210 | None is possible. The pooled linear model is that far below the constant in 4 of the 509 |
| **The privacy noise.** With 500 subjects and over 100 codes, a path reaches .25 with it and .29 to .32 without. The pooled model has .30 and .36, with a penalty chosen on the test set | 2002, 2036 | None |

| Finishing rounds | Mean skill | Below a constant | Far below pooled linear | Miscalibrated |
|---|---|---|---|---|
| Before | .1376 | 6.5 | 8.4 | 8.3 |
| Only the measured ratio | .1382 | 7.4 | 7.4 | 4.4 |
| Only the odds of no signal | .1376 | 3.3 | 8.6 | 9.2 |
| Both | .1383 | 4.0 | 7.6 | 5.0 |
| Both, with three quarters of the ratio's excess over 1. Chosen | .1382 | 3.7 | 7.5 | 5.7 |

Before and with both, 2.6 of the heads below a constant are themselves constants. The full ratio cost on correlated features: a regression with 164 labels of a synthetic hospital cohort fell from R² .312 to .291, and hourly sepsis at 12 real sites from a skill of .026 to .024. There
the measured excess was about a quarter above that on test subjects, probably because two of three folds have trained on a subject. With three quarters, these are .307 and .026.

## A related task's head

The lender is the task with the largest absolute affinity among those with four times the events. The sum is a score test of the fold model's errors along the lender's output, on all training subjects. The first 6 of its squared z-score are no evidence, because the same labels have set the affinity.

| Case | Without | With |
|---|---|---|
| 16 outcomes with 360 labels and 60 codes, beside a related regression: heads with `no_evidence`; mean skill | 5; .043 | 0; .094 |
| 16 outcomes without a signal in the same federations: heads with evidence | 0 | 1 |
| 120 outcomes with about 50 positives and a U-shaped risk: heads with `no_evidence` | 7 | 2 of those 7 |

The first two rows also required an affinity above 0.1. In a [repeat](where-the-time-goes.md#10-million-stays-again) of the run with 50,000 codes, the task kept an AUROC of .687.

With all changes, no task of `natural-12-dev` moved by more than .001 of AUROC or R² in two paired runs.

## What failed

| Attempt | Result |
|---|---|
| The ratio from the existing curvature sums | Their weights compress it, and differ between the two matrices. Miscalibrated heads rose from 4.6 to 6.5 of 175 |
| A mixture of six variances in the path's shrinkage | -.005 to .000 of skill. Shrinking the folds' mean gave +.001 at best, and would leave no held-out fold |
| A larger default scale of the head if the folds disagree | One real task of 180 small sites gained .007 of AUROC, and the heads below a constant rose from 2.8 to 3.2 of 422 |
| A head's prior that widens with the path's scale; a prior that forbids subtracting the path; a larger variance of the validation subjects | Each at most 0.4 fewer heads below a constant, of 422 |
| A threshold of 2 in place of 4 for the evidence | It would keep 6 of those 7 U-shaped outcomes, and give evidence to 18% of the tasks without a signal, against 4.7% |

## Results on new seeds

| Code | Seeds | Heads | Mean skill | Pooled linear | Lowest | Below a constant | Far below pooled linear | Miscalibrated |
|---|---|---|---|---|---|---|---|---|
| Release 0.4.3 | 1000:1100 | 253 | .143 | | -.088 | 24 | 54 | 35 |
| Commit 31cc4e5 | 1000:1100 | 253 | .163 | | -.007 | 0 | 6 | 4 |
| Commit e508e05 | 2000:2100 | 247 | .150 | .114 | -.040 | 3 | 5 | 7 |
| Commit 3b21d3ca | 3000:3100 | 244 | .165 | .123 | -.038 | 1 | 4 | 1 |

Only rows with the same seeds are paired. The stored results of e508e05 have four more heads than were first counted, and the same faults. In the last row, 37 configurations with at most 40 codes ran on 719bb194; one was repeated on 3b21d3ca, with identical results.

The head below a constant is that of 3095, a label without a signal. Its outputs correlate with its 121 validation labels at z = 2.7, and the noise added to that. With those subjects and new noise, 2 of 12 replays fail, and with new subjects none of 24.
Any test with the usual power lets some such heads pass: the replays above expect 1.4 in 509. The other failures are 3015, 3036 and 3058, which were not analyzed further.
