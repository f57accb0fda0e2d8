# Under a budget, the mean risk was that of the large sites

**Found by** the check of [another fix](low-mean-risk.md), after which `kidney_injury` on `hospital` still had .80 of its risk at ε = 3. With one large site and six small ones of a higher risk, it was .71.

**Cause.** A site scaled its head terms by `n / (n + 100σ²)`, which falls with its subject count. The head then fits the weighted sites, whose prevalence was .86 of the pooled one.

**Fix.** The plan names the tasks whose members all have a budget. For those, a site sends its whole terms, and states their noise, by which the coordinator damps the step. Below about ε = 2 it scales them to that ε's noise,
by a factor that ignores its count unless the former weight is higher. The release is unchanged, and so is ε.

Cells are before and after, on seeds that chose no constant. Skill is 1 minus the test loss over a constant's, ×1,000.

| Cohort | Runs | Mean skill | RMS of the logarithm of predicted over observed |
|---|---|---|---|
| `hospital`, 24 sites, ε = 3 | 3 | 54, 62 | .19, .11 |
| 12 natural sites, ε = 3 | 3 | 124, 131 | .11, .10 |
| 24 natural sites of 125 stays, ε = 8 | 3 | 41, 56 | .22, .22 |
| PhysioNet 2012, 12 sites, ε = 8 | 4 | 39, 67 | .04, .05 |
| The same, ε = 1 | 4 | 5, 17 | .14, .15 |
| The same, ε = 0.3 | 3 | -37, -54 | .39, .43 |
| 40 generated sites of 60 subjects, ε = 3 | 3 | 27, 64 | .09, .12 |
| 4 generated sites at ε = 8, and one at 0.5 | 4 | 60, 72 | .10, .08 |

A stay's outcome at every hour, at 12 sites of 150 stays and ε = 8, then had .82 of its risk over 12 seeds, and .85 before. Its bound widens only until the clipped sum is twice the noise, which is large here. With 25%, 30% and 35% of the noise in that target,
it has .89, .97 and .92 (standard errors .02), and a skill of 31, 35 and 35, not 29. The middle one was kept. With 35%, the existing test's single draw was .799, for a limit of .8. The table predates this change, which moved the skill of the natural sites' `sepsis_hourly` by under 8.
A lower target would let noise alone widen the bound, so the rest stays an expected failure.

**An independent check** found that this caused a bug: six sites of 100 stays at ε = 1 to 2 lowered the skill beside a site of 4,000 at ε = 8 from 135 to between 83 and 112. The plan now names a task only if its whole terms are at least half as precise as the weighted ones,
by the registered counts. Other tasks keep the former weights, and their bias. The table predates that rule. Test: `test_tiny_sites_with_a_small_budget_do_not_add_their_whole_noise_to_a_large_site`.

**Cost.** The plan and the directive have `budget_only_tasks`. At ε = 0.3, where no head beats a constant, the loss may be higher; the difference is one standard error. So may that of a task with 25 positives at ε = 8: its skill was -45 before, and -54 to -137 in four sets of three runs.

**Open.** Beside a site without a budget, the weights are as before, and the example has .70 of its risk. Whole terms did no harm at three of six generated sites with ε = 3 (skill 84, 85). But one site's noise would then be up to four times that of
any number of exact sites, in every rare task that it labels. That was not measured, so it was not adopted.

**A later attempt** applied the rule of half the precision to tasks with exact sites too. Cells are before and after, over four seeds at round 10.

| Sites | Skill ×1,000 | Mean error of the mean risk |
|---|---|---|
| The test's | 70, 80 | .30, .02 |
| PhysioNet 2012: three exact of 1,000, and one of 500 at ε = 3 | 227, 235 | .01, .04 |
| The same: two exact of 600, and three of 250 at ε = 8 | 176, 184 | .03, .05 |
| `hospital`, readmission: three exact of 1,000, and one of 500 at ε = 3 | 99, 91 | .07, .09 |

It passes the test, whose precision is just above half, and changes nothing below that. Where the sites are alike, one site's budget made the mean risk of all less accurate. It was not kept.

**Test.** `test_small_sites_with_a_higher_risk_count_fully_under_a_privacy_budget`. Its case with an exact site was [fixed later](budget-sites-in-the-bias.md).
