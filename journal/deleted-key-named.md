# A round named keys that their sites had deleted

**Found by** reading what [an earlier fix](late-reconnection.md#old-key-offers) left open, and reproduced with the sites' key rings and the liveness table, not on processes.

**How it showed.** The leader had each site's poll from the start of round 1, and no later one. Round 1 named those keys and round 2 did not, so the sites deleted them. Round 3 named them again, and no key holder could answer.

**Cause.** An offer counted as recent if its poll had arrived in one of the last two rounds. That includes a poll from before the site saw the earlier round's terms.

**Fix.** An offer of the second last round counts only if its poll has also handled that round. The site has then replaced a key that the round named. After a migration the sites of the previous round all qualify, so the first to poll gain nothing.
Excluding the keys of the last two plans was not built: a leader that was cut off would first have to fetch them.

**Cost.** A site that has been busy for two rounds is no new key holder until its next poll.

**Tests.** `test_every_named_key_exists_whichever_polls_the_leader_has_missed`. `test_a_key_that_its_site_may_have_deleted_is_not_named` had required that such an offer is named. It now requires the opposite, and keeps its other assertions for an offer after the terms.
