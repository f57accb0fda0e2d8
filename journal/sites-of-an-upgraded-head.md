# The sites of a head from an earlier release

**Found by** an independent test of the upgrade.

Earlier releases recorded only the sites that a head's finishing rounds lacked. So each other member of the first plan after the upgrade counted as fitted, which was wrong in two ways.

## A site that was excluded at the upgrade

**How it showed.** `exclude-absent` preceded the first round, as the upgrade steps advise while under half of the sites run. When the excluded site returned, every converged head was `stale`, and a cycle started.

**Fix.** The sites that delivered the earlier release's last version count as fitted too. One that missed that round and is then excluded still starts a cycle, which errs on the safe side.

## A site that joined after the last cycle (open)

**How it showed.** A referral site with 13% of the subjects joined a converged federation of 0.5.0, whose mean risk was then .45 to .62 of the truth. After the upgrade the head had no `sites` mismatch. `admin retrain` gave a challenger with the right mean, which could lose the comparison, because it repaired no mismatch.

| Option, not built | Why |
|---|---|
| List the sites of the version that finished the head | A plan is a pure function of the latest manifest, and that version can be thousands earlier |
| Give the first challenger after an upgrade the prior of changed data | It favours every such challenger by .03 a task, and there was no time to measure how often that promotes a worse model |

**Tests.** `tests/aggregation/test_upgraded_fits.py`, whose second test is an expected failure.
