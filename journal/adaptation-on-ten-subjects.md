# Adaptation on ten subjects worsens a correct head (open)

**Found by** reading the project's records. At real sites of 10 subjects, the squared error rose by up to 0.9%.

**Cause.** The mean error of 10 labels has a tenth of the labels' variance, so a correct head looks shifted.

**Attempt.** The prior got a component of no shift. The table has the excess squared error over the true outputs, on 50
simulated sites of `tests/model/test_adaptation.py` whose labels have a noise of 0.7.

| Probability of no shift | 10 subjects, correct head | 10 subjects, shift 0.5 | 50 subjects, shift 0.25 |
|---|---|---|---|
| **0** | 3.3% | 14% | 2.3% |
| 0.5 | 1.6% | 19% | 3.8% |
| 0.9 | 0.38% | 30% | 7.0% |
| 0.97 | 0.09% | 36% | 8.7% |

Only 0.97 meets the test's 0.1%. It costs a shifted site of 10 subjects seven times what it saves a correct one, and a
third of [real sites' heads](site-adaptation.md) are shifted, so the prior is unchanged.

**Test.** The expected failure `test_ten_subjects_do_not_worsen_a_correct_regression_head`.
