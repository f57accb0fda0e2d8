# A site trained forbidden tasks after site.toml was lost

**Found by** an independent test of the fix for [the lost budget](budget-lost-with-configuration.md). The manual's remedy
is to enroll again. The site then trained every task and sent metrics, against its former `allowed_tasks` and `reports_metrics`.

**Cause.** site.toml had the only copy of `[policy]`, and `enroll` writes the defaults, which permit the most.

**Fix.** Every read of site.toml keeps the policy in `policy.msgpack`, and a new site.toml starts from it. At first only the enrollment and
each poll wrote the copy, and a second independent test lost an edit at a stopped and at a disconnected site. An edit that no
command has read was never in force, and has no copy.
After the loss of the whole directory nothing has the policy, which never leaves the site. That enrollment is like a first one, except for a spent budget.

**Cost.** Two small reads per second.

**Test.** `test_an_enrollment_after_the_loss_of_site_toml_keeps_the_policy`, `test_an_enrollment_keeps_the_policy_that_site_check_has_read` and
`test_a_disconnected_site_copies_an_edited_policy`. Two tests of the lost budget now delete the copy too.
