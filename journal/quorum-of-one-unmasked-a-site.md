# A quorum of 1 unmasked a site

**Found by** an independent test of privacy and access, on release 0.5.0.

**How it showed.** An operator set `encoder_quorum` and a task's `quorum` to 1, and left that task to one site. The replica's stored update and answers then gave that site's own segment in every round, although its policy had `allows_unmasked_updates = false`.

**Cause.** The key holders knew only the quorums of the terms, which the coordinator sets. A site accepted any round that had terms.

**Fix.** Each envelope says whether its site consents to a sum of its own, which is `allows_unmasked_updates`. The key holders withhold a task's sum that has one site without that consent, and the head is stale. They judge the encoder's sum as at a quorum of 2 if any site that trains it lacks the consent, so the rule against a dominant site applies too. The plan therefore caps the weights at any quorum. A site also declines terms whose three key holders are not distinct and signed. Before, it only applied its class minimum to them.

| Option | Why not |
|---|---|
| `apply` refuses a quorum of 1 | The site's policy must hold whatever the coordinator asks. And a quorum of 1 is harmless in every round that has two updates |
| The site declines terms with a quorum of 1 | It would lose those harmless rounds, and one task's quorum would remove the site from all others |

**What remains.** In a sum of two, each site can subtract its own update and its own share of the noise. That holds for all but one of the sites of any sum, and a larger smallest sum would exclude every task of two sites. A site may still have up to 20 times the others' weight in the encoder's sum, of which the plan allows half. The key holders' checksum and their class counts (a crafted answer, or different counts for different holders) can make a round wrong or refused, and reveal no update.

**Cost.** A task that one site labels trains under masks only with that site's consent.

**Tests.** `test_a_quorum_of_one_releases_no_segment_of_a_site_that_refuses_unmasked_updates` and `test_a_site_sends_no_update_that_one_key_holder_could_unmask`. `test_a_quorum_of_one_counts_only_sites_that_meet_the_minimum` required the release of a single site's sum, and now gives the sites that consent.
