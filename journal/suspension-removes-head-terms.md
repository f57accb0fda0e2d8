# A suspension for the encoder's delta also removes the site's head terms

**Found by** a reading of the project's own records. **Open.**

**How it shows.** A site whose encoder segment fails its range proof twice is suspended, and its tasks lose its data.

**Attempt.** Keep the site in the heads, and drop only its encoder delta. It was emulated in one process on six sites, with the fault in `site-0` from round 3 to 15, and with that site's own bounds disabled.

| Fault | Segments that fail | Rare task's AUROC, three seeds | Regression R² |
|---|---|---|---|
| Any, with the site suspended | | .776, .766, .794 | .473, .471, .475 |
| The encoder's delta times 1,000; terms kept | Only the encoder's | .795, .783, .807 | .475, .475, .477 |
| The delta and the heads' terms times 300; terms kept | Only the encoder's | .705, .491, .573 | -900,000, -1,700, -23,000 |

**Why it stays.** The key holders see the same in both cases. A task's limit must admit any valid data, so it is far wider than the encoder's, and a fault in all of a site's results shows only in the encoder's segment.
Keeping the terms gains up to .02, and can destroy a head. It needs a check of the terms that is as tight as the encoder's.

One such check was analysed, not built: keep the terms only while the site proves the smallest bound that a task can state, 16 per subject, which the factor 300 exceeds. But every update has an encoder segment, and the test's fault corrupts it whatever its weight.
So the plan, the envelopes, the key holders' quorums and the manifest would all need members without that segment.

That check was later emulated on three cohorts. It admitted correct terms in all 36 rounds, and gradients and deltas times 10 or 30 in none. Keeping correct terms raised the rare task's AUROC by .006, .010 and .039, and the other scores by at most .008.
So the check works, and what remains is the change of four formats and of the key holders' release rule. That was not built.

**Test.** `test_the_heads_keep_the_data_of_a_site_whose_fault_is_only_in_the_encoder`, an expected failure.
