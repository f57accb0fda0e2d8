# An enrollment replaced a lost policy by the default

**Found by** a review of the documented limits. If site.toml and [its copy](policy-lost-with-configuration.md) were both lost or corrupt, enrolling again wrote the policy that permits the most.

**Fix.** In a directory that holds an enrolled site, the enrollment then stops until the operator has restored or written site.toml. Without `identity/`, it is a first enrollment. The default policy now has a copy too: the first attempt also stopped every default site that had lost only site.toml, which `tests/site/test_budget_recovery.py` showed.

**Test.** `test_an_enrollment_does_not_replace_a_lost_policy_by_the_default`. The test of a budget that is lost with site.toml now expects that refusal first, and then writes a file without a budget.
