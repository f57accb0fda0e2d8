# Referral hospitals and specialty sites withheld correct labels

**Found by** an independent test of training. Three of 7 sites with 70% positives against 16% withheld from round 2. Eight sites with one dominant class each alternated between withholding and resuming.

**Cause.** The other majority class at 4 times the median's odds sufficed. Its exemption needed a median odds ratio, which the withholding prevented. Each class of a multiclass task was tested that way, so every specialty site withheld, all were overruled, and all withheld again.

**Fix.** Only a binary task has a median prevalence. A site with the other majority scores each head by itself, and decides nothing without a table.

| Rule | Its null, which a correct site is taken to meet |
|---|---|
| The reference's head, with a median log odds ratio of at least 0.4 | The site's log odds ratio is not negative. The estimate must also be below minus a third of the median |
| The prevalence alone | The odds of its counts are within 25 times the median's. The estimate must exceed 40 times, and more by the cube of its odds ratio's lower limit |
| The other majority beyond 4 times, and the first head | Its log odds ratio is not negative. The estimate must be below -0.8 |
| The same, and a head with a median below 1 | Its log odds ratio is at least the median. The estimate must be below a quarter of that |

**What failed: the odds ratio alone.** It would never name a referral hospital. But on 12 natural sites with the check turned off, a head learns which site a subject is from, and the inverted site's ratio says little. These are its standard errors from 0 on heads 1 to 7:

| Task | Positives there, and at the median | Scores |
|---|---|---|
| `sepsis_next_12h` | 98%, 1% | -0.8 to +3.0 |
| `sepsis_hourly` | 95%, 3% | -2.0 to +5.7, while correct sites reached -10 on heads with a negative median |
| `record_over_48h` | 72%, 33% | -1.6 to +2.7, against +1.2 to +6.7 elsewhere |

So the first two need the prevalence, and the third needs the last rule. The constants were chosen with these runs (seeds 1 and 2) and seed 71, and checked with seeds 72 and 73 of the same cohort.

**What remains.** A correct site outside the second or fourth null has the counts of these inverted sites, so no rule on the counts separates them. Missing them took a task from .69 to .40, so such a site withholds. An expected failure shows it.

**Tests.** `tests/learning/test_false_label_alarms.py`: three kinds of referral hospital, and the specialty sites. All four failed before.
