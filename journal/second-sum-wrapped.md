# The second round's sum wrapped on a cohort with rare outcomes

**Found in** the project's own records: `hospital-holdout` 305 had [no encoder step in round 2](hashed-decay.md#a-wrapped-sum-cost-two-rounds), which cost it one round.

**Cause.** The first round trains against heads that start at zero, and the next sum of that cohort was 2.5 times as large. An 8-bit range held 2.4 times the previous sum, unless the federation had under 32 sites.

**Fix.** After a bounded round, an 8-bit range is at least 1.5 times the measured one, and so holds a growth of 3.6. A federation of up to 14 sites already had that.

**Cost.** That one round has 1.5 times the rounding error. In one run of the [proxy](rounds-to-target.md#method) on `hospital` 602, the mean margin was .0012 lower at version 7, and equal at version 8.
Cohort 305 was not run again, and none of the proxy's runs on 602, 605 and 606 wrapped without the fix.

**Test.** `test_the_second_round_of_many_sites_holds_the_growth_of_a_cohort_with_rare_outcomes`, whose growth of 2.7 was an expected failure.
