# Recorded attacks that stay open

**Found by** a reading of this journal. Each was reproduced in process, and has an expected failure. The obstacles are arguments, and no listed remedy was built.

| Attack | Measured | Obstacle |
|---|---|---|
| The coordinator overstates how many sites share a noise | A stated 100 leaves a head's noise at 0.20 of 2.2 | A site could limit the number to the key holders' quorum. But the coordinator vouches for the sites, so it can fill any quorum with false ones that add nothing. Only a budget's noise depends on no other party |
| Without masks, it averages a site's updates | Nine leave 0.71 of 2.2 | Noise that never changes biases the head for good, and the difference of two rounds still needs new noise. Bounding all rounds together is what a budget does |
| An edit of `allowed_tasks` during an upload gives a second estimate | The training head's delta differs | [Three remedies](noise-keyed-by-values.md#open) failed. Zeros in place of both deltas would remove one estimate of a cycle's 20, need a stored record for each base model, and omit the site's share of the noise |
| In a head of two sites, each subtracts its own terms | It sees the other's under noise of about 1.6, not 2.2 | Any two-party sum shows each party the other's term. Covering that takes the whole noise at both sites, so twice the variance for the tasks with the least data |
| One site dominates the encoder's sum | At the plan's cap of 10 times the others' weight, the sum correlates .90 with its delta | The others' deltas can hide it only at a similar weight. That multiplies a few small sites' sampling noise into the step of the site that has nearly all data |
| A key holder crafts a share with a valid checksum | The round commits without a third answer | Any public linear check can be met, and a secret one needs a key that all sites know and no key holder does, although each is a site. Requiring three answers would refuse a round for every lost key holder. The same site can poison the sum with a plausible update anyway |
| A thief of `ca.key` reaches a site before the rotation | The site keeps the thief's chain | Both chains have the signature of the only key that the site trusts. Letting the later one win would let the thief undo a rotation |
| A revocation record of release 0.4.0 loses its last line | A restore keeps a key that was revoked in the round of its invitation | That release writes the same bytes for a revocation that an invitation has followed. Records have had a checksum since |

Different class counts for each key holder are [fixed](unchecked-envelope-values.md). A lagging replica that briefly serves old versions to a revoked site, and the unlimited connections of a client, were not tried again.
