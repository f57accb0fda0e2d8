# Four known issues that are limits

Each had an expected-failure test. This entry says why no fix is possible or wanted. The reasoning is not measured unless it says so.

| Issue | Why it stays | Stated in |
|---|---|---|
| Two copies of a site each spend the budget | The copies start from equal state, and their only common peer is the coordinator. A malicious one can give each the exact messages that a lone site would get, so any rule that stops a copy also stops a lone site. Binding the ledger to a machine would stop `cp`, but not a cloned virtual machine, and would refuse each ordinary move or restore | docs/privacy.md |
| A second estimate after an edit of `allowed_tasks` | Without masks the coordinator gets a new estimate in each of a cycle's rounds, and can repeat any round. [Declining the round](noise-keyed-by-values.md#open) would remove one estimate of about 30. A federation without masks has at most 4 sites, so the round often needs that site, waits for its deadline and is repeated, which gives the same estimate | docs/privacy.md |
| A faulty delta of a valid size names nobody | A correct site with other data can send the same values. An alert for every clipped delta would [name correct sites](correct-sites-named-as-faulty.md), and tell the coordinator a bit about their data. The delta is clipped to the same limit as theirs | docs/guarantees.md |
| A suspension removes a site from its heads too | A milder first stage could assign the site an encoder weight of 0. The key holders would have to report the segment, and a site that still sends garbage would refuse two more rounds. Its head statistics come from the same forward pass on the same machine, and their proof bounds only their size. Keeping them trades a visible loss, which the quorum covers, for a silent wrong result | docs/guarantees.md |
