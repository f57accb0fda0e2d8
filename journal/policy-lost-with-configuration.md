# A site trained forbidden tasks after site.toml was lost

**Found by** an independent test of the fix for [the lost budget](budget-lost-with-configuration.md). The manual's remedy
is to enroll again. The site then trained every task and sent metrics, against its former `allowed_tasks` and `reports_metrics`.

**Cause.** site.toml had the only copy of `[policy]`, and `enroll` writes the defaults, which permit the most.

**Fix.** The enrollment and the running site keep the policy in `policy.msgpack`, and a new site.toml starts from it.
After the loss of the whole directory nothing has the policy, which never leaves the site. That enrollment is like a first one, except for a spent budget.

**Cost.** One small read per poll.

**Test.** `test_an_enrollment_after_the_loss_of_site_toml_keeps_the_policy`. Two tests of the lost budget now delete the copy too.
