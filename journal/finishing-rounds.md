# Finishing rounds and the linear path

Up to release 0.4.3, about seven fitted rules kept the encoder from memorizing little data: cross-validation sums, evidence ranges, the weak-task limit, input decay, the signal's factor on the prior, top-coding and saturation. Each judged a head by its training rows, and each fix of one case broke another. Two of them let one subject move a sum beyond its noise.

**Decision.** The encoder may memorize. A cycle ends with five rounds that fit `bias + a × path + b × head` on held-out subjects, and the rules are deleted. This supersedes the rules in [weak-task-memorized](weak-task-memorized.md), [cross-validated-evidence](cross-validated-evidence.md), [saturated-heads](saturated-heads.md) and [sums-beyond-their-noise](sums-beyond-their-noise.md).

**Skill** is the fraction of a constant's squared error that a head removes on test subjects. Every figure is measured.

## Options

The tuning set is seeds 0 to 49 of `benchmarks.acceptance`, with 124 heads. The last row replays the product's path and finishing code, with its noise, on the encoders of the second.

| Model | Mean skill | Minimum | Over .01 below a constant | Over .03 below pooled linear | Miscalibrated |
|---|---|---|---|---|---|
| Release 0.4.3 | .147 | -.058 | 8 | 26 | 17 |
| Without the rules | .056 | -.630 | 53 | 60 | 61 |
| With finishing rounds and paths | .162 | -.005 | 0 | 2 | 0 |

On the first 69 heads:

| Option | Result |
|---|---|
| Only the head's scale and bias | Skill .100, and 10 heads far below pooled linear. A memorizing encoder has lost the signal, which no scale restores |
| With a linear path | .116, and 2 |
| With its noise shrunk by a mixture that is fitted to the weights | .119, and 0. Chosen |
| 4 folds in place of 3, or momentum | No gain |
| No prior odds on a scale's default | The minimum falls to -.012 |
| One encoder per fold | Not built: three times the training and the upload. The path's folds take about a quarter more CPU time at a small site |
| A further hold-out from the training subjects | Not built: the validation subjects exist already, and the fold models show the path's scale on all others |

The validation subjects are a tenth, so they have too few events to fit a scale without a prior. Each scale is a posterior mean on a grid, which needs only `+ − × ÷ √` and is therefore bit-exact.

## Wrong guesses

| Guess | What happened |
|---|---|
| An unclipped linear path | Hourly sepsis at 12 real sites fell from AUROC .764 (0.4.3) to .756, and its skill from .025 to -.013, because long stays have extreme counts. With the output clipped at 3 standard deviations: .776 and .035 |
| That clip for a regression too | Peak creatinine, which has a long tail, fell to R² .70. A regression's limit is 10 |
| A prior with a spike at a head's scale of 0 | `sepsis_next_12h` has a handful of validation positives, and fell to AUROC .63 to .66. With the spike at 0.7, capped at a harmless output variance: .70, as in 0.4.3 |
| The coordinate of an absent path can stay in the solve | Its noise gave evidence to tasks without a signal |
| The training error can count an outcome's events | With 400 codes the encoder separates the classes, the error fell to .001, and with it the bounds. Two of 40 configurations had a skill below -.26. The error now has a floor of 0.4 times the labels' variance |
| The bias can be fitted on whichever sites deliver | An absent site can have most positives. The bias then keeps the unfinished head's mean error, and the site's return starts a cycle |
| The path's scale may be negative | At 24 synthetic sites, a noisy path correlated more with the head than with the labels. Subtracting it cost `sepsis` .027 of AUROC and `mortality` .018. Why the validation subjects did not contradict that is not known |
| A head's default scale needs the same cap at any task weight | Rare tasks at 24 sites lost .005 to .015, and once .054. Dividing the cap by the root of the weight put a random head .016 below a constant. The cap now grows by the path's scale if the weight is small. In a replay of 32 heads at 24 sites with both changes (and a weight constant of 0.05, now 0.03), none is over .004 below its unfinished score. The tuning set's mean skill falls by .001 |
| A long tail's curvature can be clipped without its gradient | The Newton steps alternated between scales of 0.6 and 1.5, and peak creatinine lost .019 on the reporting seeds of `natural`. With the same weight on both, .002. Those seeds therefore guided this one fix. A synthetic long tail did not reproduce it |
| Stale protection can take its targets from the model's outputs | They included the path, so the encoder was trained to add it again |

## What it costs

- A rare outcome with about 5 validation positives and no linear signal has no evidence, even if another task's features rank it well. A lower threshold would give a fifth of the tasks without a signal evidence (calculated).
- A strong nonlinear signal in a small federation can end up to .1 below 0.4.3, whose rules regularized the encoder itself.
- A privacy budget [pays for them](budget-fits-the-cycle.md).

[Quality](../docs/quality.md#little-data) has the results on new seeds.

## Large data

A path is trained only for a task with few events or in a small federation, and the finishing rounds follow the last training round, so they delay no target. On `hospital-holdout` 7 at 240 sites, the mean gap to the best scores of 0.4.3 is -.013 against -.017 at version 6, -.008 for both at version 9, and -.002 for both at version 18. `peak_lactate` ends .008 lower.

## A site that leaves before the cycle's end

If a site with half of the positives misses the last six training rounds and the finishing rounds, the bias fits the other sites, and the mean risk over all is .55 of the observed one until the site's return starts a cycle.
One attempt kept the mean error of the absence's first round as the bias's target, while the delivered subjects stayed below the fitted ones. That gave .83. But that error is also the encoder's drift: when an ordinary site left
after round 3, 6 or 9, the ratio ended at 1.48, .59 and .79, against .98, .97 and .86. Masked sums cannot tell the two apart, so it was not kept. The commit "Try keeping an absent site's mean error" has it. [A later design](absent-site-moved-the-mean.md) tells them apart by the squared error.

## A second set of 100 configurations

Seeds 2000 to 2099 at commit e508e05 have 243 heads, and miss the acceptance rule. Three are over .01 below a constant (2008, 2019, 2093), five over .03 below pooled linear (2002, 2036, 2067, 2074, 2093), and seven miscalibrated
(2019, twice 2036, 2080, 2093, 2095, 2098). [Another entry](finishing-in-small-federations.md) has their causes. Commit 19083266 ran on 34 of them, which include most of those: its 83 heads have the same mean skill, and one below a constant in place of three. Its head of 2093 was a constant.
