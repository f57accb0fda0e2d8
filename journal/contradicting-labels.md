# One site's inverted labels ruined a task for every site

**Problem.** With release 0.4.3, inverted labels at 1 of a rare task's 7 sites took its test AUROC from .78 to .60. On 12 natural sites, sepsis fell from .693 to .403. The only alert was that of one site's
calibration. It named the faulty site among up to 16 correct ones, and 4 of 12 natural sites whose labels were unchanged. Under masks the coordinator sees no single update, so only a site can judge its labels.

**Design.** Each site counts its subjects in a 2×2 table of label and prediction, with noise. Two statistics follow: the log odds of a positive, and the log odds ratio. The sites vote on both in their masked
updates, the plan carries the medians, and each site compares itself. [Validation](../docs/validation.md#wrong-labels-at-one-site) has the rules.

| Choice | Reason |
|---|---|
| The median site, not the pooled value | The model follows the site with most positives. In a prototype, a comparison with the pooled AUROC made three correct sites withhold sepsis, and kept the faulty one (.320) |
| Noise in the site's counts, and little in the votes | One subject can move its site's vote to another bin. Noise of twice that effect would hide all 7 votes of a rare task (calculated) |
| Cumulative votes | The noise of 13 bins does not add up on the way to the median. With 0.2 votes per entry, the median of three votes was a whole threshold off in one of 100 draws, so it is 0.1 |
| An odds ratio, not the AUROC | It is a function of counts, to which a subject adds 1, so a privacy budget can pay for it. It allows a sample of each class, and hardly depends on the threshold |
| Quantiles of draws, not a standard error | An inverted site has counts near 0, where the standard error of a logarithm is useless |
| Only the opposite direction counts | The prototype also withheld at under 60% of the median's gain, or at 4 times its odds. The median is measured on training rows, so a memorized head would shut out every new site for good, and a referral hospital with it. This was reasoned, not measured. Shuffled labels therefore pass. The prototype measured their cost at .01 to .05 |
| The site stays registered | Its quorum is unchanged, it keeps getting the medians, and the registration survives its restart. Its count leaves the plan's weights |
| Half of the sites overrule the median | Otherwise a new definition of a task would stop it for good, since withholding sites do not vote |

## What failed

| Attempt | Result on 12 natural sites, seed 1 |
|---|---|
| Withholding alone | `peak_creatinine` lost .084 of R², of which the absence of the site's labels explains .017. A challenger now follows a cycle that has trained on withheld labels |
| A median of too few votes is unknown, and a site resumes without one | That task has three sites. After one withheld, two voted, so it resumed, withheld again, and started cycles for 120 rounds. The loss was .365. Such a vote now keeps the former median, and a site withholds until its own estimate changes sign |

## Results

RESULTS
