# A default privacy budget ended before the finishing rounds

**Problem.** A budget paid for 10 equal updates, and a cycle has 19 to 34 rounds. Heads then had no test of their evidence, and a strong outcome's mean risk was 3 to 7% too high.

**Design.** Each round asks for a share of what remains (`learning/budget_shares.py`). The site clamps the cost to between 1% and 10% of its budget, and keeps one update in reserve, so that it is still a member in the first validation round.
Costs that depend on earlier rounds still add up, because the ledger stops at a fixed total (Feldman and Zrnic's filter for Rényi privacy). A stated `round_count` keeps its meaning.

| Option | Why not |
|---|---|
| Shorten the cycle to the sites' registered remainders | One task whose sites have budgets would shorten it for all other tasks, or still run out |
| A default of 20 equal updates | A cycle's length varies, and each refused round takes one. Half of the budget would go to rounds with a low rate |
| Spread a stated `round_count` too | It changes what released configurations mean |

## The finishing rounds did not work under a budget

Spreading alone took the mean AUROC from .716 to .588, because heads with an AUROC of .71 ended `no_evidence`.

| Cause | Fix |
|---|---|
| A site scales its sums down to its share of the noise, so 4,000 subjects counted as 100. The test took that for 100 subjects' sampling error, 40 times too much | The variance is multiplied by the subjects' mean weight, which follows from the noisy counts |
| A task's three sums each had a third of the cost, although no subject reaches all three bounds | They share one bound, in which the mean error keeps its weight. That is worth three times the cost |

With both, the evidence of three seeds rose from 0.6-11 to 7-198, where 4 is needed. But a label of pure noise then had evidence at ε = 8: the inflated variance had hidden that a head fits its subjects' sampling error, the more the less noise it has.
That fit now counts as variance, up to 17-fold. With up to 33-fold, 27 heads without a signal had an evidence of at most 3.9 at ε = 3, 1.2 at 8 and 0.4 at 50, and a strong one only 6.5 at 50, so the factor was halved.

The limits on a stay's summed errors also widened with the events, as if there were no budget. An hourly outcome at 12 sites of 150 subjects then ended at .44 to 1.48 times its observed risk, on six seeds. With the training rounds' limit, it ends at .90 to 1.15.

## The shares

PhysioNet 2012 at 12 sites with ε = 3, with "small". The mean test AUROC of four tasks has a standard error of .004 to .013. The weights are those of a warm-up round, the lowest training round and a finishing round. All figures are measured.

| Weights | Seeds | Mean AUROC | Heads that ended constant | Predicted over observed: mean, and RMS of the logarithm |
|---|---|---|---|---|
| 10 equal updates, no finishing | 12 | .715 | | .96, .10 |
| .25, .05, .1, and a cost of up to a sixth | 6 | .691 | 1 | 1.00, .18 |
| .3, .1, .15 | 6 | .693 | 1 | 1.02, .11 |
| 1, .7, .5 | 8 | .698 | 0 | 1.01, .08 |
| .5, .2, .25, and a head's prior that falls with the round's weight | 8 | .701 | 0 | .99, .09 |
| The same with a third of that prior. Chosen | 8 | .708 | 0 | 1.00, .08 |
| With a tenth | 7 | .707 | 0 | .97, .10 |

A cheap round's sum has a low weight, so the unscaled prior pulled the head back toward 0. **The finishing rounds take a fifth of the budget, which costs about .007 of AUROC**, one standard error.

## Noisy sites capped the others

A site with a budget registers its precision, which at ε = 1 is a twentieth of its subjects. Where half of a task's sites did, the count cap of ten times the median halved the other sites' counts, and with them the events and the rate. That cost two exact sites up to .01 of AUROC. The median now uses the noisy counts.
