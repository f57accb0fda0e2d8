# Adaptation on ten subjects worsens a correct head

**Found by** reading the project's records. At real sites of 10 subjects, the squared error rose by up to 0.9%.

**Cause.** The mean error of 10 labels has a tenth of the labels' variance, so a correct head looks shifted.

**First attempt.** The prior got a component of no shift. The table has the excess squared error over the true outputs, on 50
simulated sites of `tests/model/test_adaptation.py` whose labels have a noise of 0.7.

| Probability of no shift | 10 subjects, correct head | 10 subjects, shift 0.5 | 50 subjects, shift 0.25 |
|---|---|---|---|
| **0** | 3.3% | 14% | 2.3% |
| 0.5 | 1.6% | 19% | 3.8% |
| 0.9 | 0.38% | 30% | 7.0% |
| 0.97 | 0.09% | 36% | 8.7% |

Only 0.97 meets the test's 0.1%. It costs a shifted site of 10 subjects seven times what it saves a correct one, and a
third of [real sites' heads](site-adaptation.md) are shifted, so the prior was left unchanged.

**Second attempt.** That third was of binary heads. Eight regression tasks (the next day's vital signs and results) at the six ICU types of PhysioNet 2019 have mean errors of
0.08 of their RMS error, and at most 0.21. So the simulated shifts of 0.7 were not typical.

**Fix.** A regression head's prior has a component of such small shifts. The odds of the former components are the square of the subjects over 100, because a false
correction costs the more the fewer the subjects are. A fixed probability of 0.99 did as well on these data, but corrected less of a large site's significant bias.

A cell is the mean change of the squared error on a site's other subjects, before and after the fix. PhysioNet 2012, by its four ICU types, was not used for the design.

| Subjects | PhysioNet 2019 | PhysioNet 2012 | 2012, with a shift of half the RMS error added |
|---|---|---|---|
| 3 | +3.3%, +0.6% | +1.5%, 0.0% | |
| 10 | +1.5%, -0.1% | +1.4%, 0.0% | -12%, -4% |
| 30 | +0.6%, -0.1% | +0.5%, -0.2% | -16%, -12% |
| 100 | 0.0%, -0.2% | +0.1%, -0.1% | -18%, -18% |
| 1,000 | -0.8%, -0.8% | -0.8%, -0.8% | |

**Cost.** The last column: a site with under 100 subjects and a real shift gains less. A correct simulated head still loses 0.04% at 10 subjects, as it must under any rule that ever changes one.

**Tests.** The last two of `tests/model/test_adaptation.py`.
