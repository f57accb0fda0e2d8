# A spent budget ended without consent although the egress log had it

**Found by** an independent test of [the consent](budget-lost-with-configuration.md). site.toml and the ledger came from an old copy, and the coordinator
from an old backup. The site sent its exact counts. The same test saw `site check` pass a site that was waiting for that consent.

**Cause.** The log was read only if site.toml had a budget, and the consent matters only if it has none. `site check` did not apply the rule.

**Fix.** Each start searches the log for a total. `site check` and the running site share `Policy.check_budget`.

**Cost.** One pass over the log's bytes at each start, which are at most `egress_log_megabytes`.

**Tests.** `test_the_log_shows_a_budget_that_the_ledger_and_the_coordinator_lack` and `test_site_check_fails_while_a_lost_budget_blocks_the_site`.
