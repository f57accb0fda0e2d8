# Repeated sums lost their noise

**Found by** the exposure benchmark of release 0.5.0. Given a small site's part of the finishing sums, it detected the site's only positive with an AUROC of .75, and .84 over two cycles. A reading found the same in the comparison.

**Cause.** Five finishing rounds send nearly the same terms, each with new noise. Their mean has a fifth of its variance. A cycle has up to four comparisons, and the coordinator can ask for more.

**Fix.** Each of these sums also has noise that depends only on the site's secret seed, the task and the field. The new noise stays whole, because the constant part cancels in the difference of two rounds, which an absence or a change of units would exploit.
A site with a privacy budget pays for each round, and adds none. The evidence and the comparison's standard error count the constant part. A `SubjectSum` declares it beside its bound, and so does each finishing sum whether it spends a budget, which its name's prefix had decided.

## How much

The terms are those of one cycle of `readmission` on `hospital`, with 24 sites and seed 11. The observer's likelihood ratio was applied to 1,000 simulated sites with a quorum's noise, so the standard error is .01. The second cycle repeats the first one's terms.

| Constant variance, over a round's | Only positive of 72 | Two cycles | Only positive of 12 validation subjects | Two cycles |
|---|---|---|---|---|
| 0 | .715 | .755 | .686 | .741 |
| 0.4 | .638 | .654 | .619 | .642 |
| 0.8 | .637 | .621 | .604 | .617 |
| 1.6 | .617 | .627 | .586 | .598 |

The target is .65, so the variance is 0.6.

**A failed option.** A fixed 0.8 failed three tests of `test_stacking.py`. With 180 sites, of which any 30 add all of the noise, a rare task's log risk erred by .53, against a limit of .4.
The sites beyond the quorum already give the mean enough noise. So `FinishingState.constant_noise_variance` follows the last round's attendance: it is 0.33 at 1.5 quorums, and 0 from 4 quorums on. Those tests pass, with the constant noise in their sums.

**Cost.** In a small federation, the noise in the mean of the four rounds that count has 2.3 times its former variance, and a comparison's has 1.6 times (calculated). On four cases of the acceptance benchmark, no head's skill moved by over .001. With the [training head's noise](training-head-without-noise.md), the 12 natural sites score .7527 and .7522 with seeds 61 and 62, against .7524 and .7540.

**Test.** `test_the_mean_of_five_rounds_keeps_the_noise_of_one`.

## The benchmark gave its observer half of the noise

The first whole run after this fix gave .66 / .73 for the only positive from the finishing sums alone, and .67 / .74 for the only validation positive, far above the simulation.
Its task had 60 sites, of which any 30 add all of the noise. So the coordinator had lowered the constant variance to 0.2, but the observer still added only a quorum's noise to the site's part, and had half of the real sums' variance.
It now adds that of every site in the sum. The same cycle then gives .62 / .70 and .62 / .71. Each cell has 24 targets and a standard error of .05, and no absence changes these sums.
Their mean of .66 is therefore within its error of both the target and the simulation, and does not establish that the target is met.
