# Which features and encoder reach gradient boosting

**State: a pooled screening. [series-curves](series-curves.md) has what ran in a federation.** The commit "Tune LightGBM on series summaries as the boosting baseline" removed its code.

## Problem

On PhysioNet 2019 and 2012, a federation ends .018 to .034 below pooled LightGBM, and .05 on hourly sepsis. Federating
costs only .005 to .012 of that. The rest is in the features, the encoder and its training, so the search starts on
pooled data, where a run takes 10 to 100 s.

## Method

`python -m benchmarks.encoder_search` trains one encoder with linear heads on all tasks, with AdamW, a one-cycle rate and
no early stopping. PhysioNet 2019 has both hospital systems (30,344 stays) and 30% of the negative hourly rows. PhysioNet
2012 trains on set A (4,000 stays), with half of the steps. The mean of 2019 omits `sepsis_next_12h`, which has few
positives. The starting point resembles "small": 14 channels, a shared filter with 6 outputs, and one gated block.

LightGBM gets 26 channels. Its leaves (4, 12 or 32) and its tree count are chosen per task on the tuning split, so its
tuning scores are optimistic. It ran once, with 63 bins, which may understate the regression.

All figures are measured. Candidates were chosen on the tuning split, with seed 0. The seeds of one candidate span up to
.004 in the mean of 2019 and .008 in that of 2012, so smaller differences in the first two tables mean nothing.

## Each change by itself (mean tuning score)

| Change | 2019 | 2012 | Largest effect |
|---|---|---|---|
| None: 600 steps | .776 | .814 | |
| Twice the steps | .778 | .804 | 2012 overfits |
| Weight decay 4 in place of 1 | .770 | .811 | |
| 26 channels | .775 | .806 | |
| No shared filter | .777 | .812 | Kidney injury +.009 |
| Piecewise-linear last and mean value | .780 | .813 | Hourly sepsis +.010 |
| **4 tanh units of each code's own** | **.782** | **.817** | Kidney injury and hourly sepsis +.009 |
| Normal scores in place of the mean and standard deviation | .783 | .813 | Peak creatinine +.039; the others lose up to .006 |
| A ReLU block in place of the gated one | .779 | .815 | Sepsis after 24 hours +.012 |
| No block | .764 | .806 | Kidney injury -.031 |
| 4 members that share their matrices | .772 | .814 | |
| Input dropout .3 | .769 | .813 | |
| Dropout of whole codes, .15 | .768 | .813 | |
| Hidden dropout .3 | .774 | .812 | |
| Forecasting each code's next 24 hours, weight 1 | .779 | .814 | |
| The same, weight 5 | .781 | .811 | Sepsis after 24 hours +.022 |
| Three times the hourly task's weight | .778 | | Hourly sepsis +.008 |
| Width 192 | .776 | .809 | |
| LightGBM | .798 | .826 | |

## Together

No single change closes a third of the gap on both sets. Each regularizer loses at 600 steps, and wins with more steps
and inputs. The rows add to "base": normal scores, 4 units per code and the ReLU block.

| Candidate | 2019 | 2012 |
|---|---|---|
| Base, 600 steps | .790 | .815 |
| Base, 1,500 steps | .788 | .789 |
| A: that, with forecast weight 3 and 26 channels | .788 | .790 |
| A, dropout .3 | .787 | .810 |
| A, weight decay 4 | .791 | .812 |
| A, forecast weight 10 | .791 | .814 |
| A, three times the rate | .782 | .771 |
| A, 4 members with their own heads | .797 | .819 |
| B: A, 4 members with one head, three times the hourly weight | .797 | .810 |
| B, piecewise-linear values | .800 | .803 |
| B, no forecast | .800 | .805 |
| B, 14 channels | .797 | .811 |
| B, mean and standard deviation | .789 | .808 |
| B, 12 units per code | .795 | .804 |
| B, 3,000 steps | .792 | .794 |
| B, 3,000 steps, piecewise, 8 members, forecast weight 6 | .791 | .793 |
| One member, 3,000 steps, piecewise, dropout .4, forecast weight 10, decay 2 | .796 | .821 |

## Held-out scores, three new seeds

"Ensemble" is A with 4 members that have their own heads, and "single" is the last row. Both have three times the hourly weight.

| Task | Start | Ensemble | Single | LightGBM |
|---|---|---|---|---|
| 2019: kidney injury | .830 | .831 | .829 | .846 |
| Peak creatinine (R²) | .839 | .849 | .839 | .851 |
| Record over 48 hours | .624 | .642 | .645 | .628 |
| Sepsis after 24 hours | .757 | .779 | .781 | .769 |
| Hourly sepsis | .795 | .825 | .823 | .828 |
| Sepsis within 12 hours | .780 | .762 | .772 | .739 |
| **Mean of the first five** | .769 | .785 | .783 | .784 |
| 2012: creatinine rise | .797 | .811 | .815 | .825 |
| Death within a year | .813 | .816 | .819 | .819 |
| Hospital mortality | .858 | .868 | .870 | .871 |
| Stay over 14 days | .742 | .751 | .751 | .757 |
| **Mean** | .802 | .811 | .814 | .818 |

## What follows

- A gap of .015 on both sets falls to .001 and .004 with one member, linear heads and an embedding of 64 values. That
  is pooled and without noise, so a federation would still be below boosting.
- **The kidney tasks remain .010 to .017 below.** Their labels are a difference of 0.3 mg/dL in one code. Heavy input
  dropout and coarse ramps probably blur that; this was not tested.
- More channels gain nothing that could be measured (B with 14), so the feature cache can stay as it is. This was a wrong guess.
- A nonlinearity of each code's own is the most reliable change. It maps an absent code to zeros, so it stays sparse.
- Normal scores need each code's quantiles in the schema. A log transform of skewed codes may do, and was not tried.
- The forecast needs no labels, and gains most where labels are few. It needs a head that is trained by all sites, and
  its effect on privacy and on a round's bytes is open.
- Small and large data need different amounts of regularization. Only "single" and "ensemble" suit both.
- The candidates take 1,500 to 3,000 Adam steps, and a cycle has about 250 local steps. Whether the federated
  optimizer keeps the gain is the next question.

Not tried: recurrent or attention layers over the raw series, and distillation from trees.
