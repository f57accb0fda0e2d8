# A site answered a plain round after masked ones

**Found by** independent tests of the cluster, the masked round and recovery, which each made the coordinator open a
round without masks.

**Cause.** A site masked its update if the assignment had terms, and otherwise did not. It remembered nothing.

**Fix.** The first masked assignment writes `identity/masked`. From then on the site declines a round without masks,
unless `allows_unmasked_updates` is set. Without the marker, as after an upgrade, the site searches its egress log once
per process before it answers a plain round. The coordinator's rule is separate; this one holds whatever it forgets.

**Cost.** In a federation without masks, the first round of each process reads the log, which has up to 1 GiB.

**Test.** `test_a_site_that_has_seen_masks_needs_consent_for_a_plain_round`, with the marker, the log or both.
