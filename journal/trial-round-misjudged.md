# The trial round let a failing site return, and kept a working one out

**Found by** an independent reading of the [trial round](declining-site-undid-exclusion.md), and reproduced against a running coordinator.

| How it showed | Cause | Fix |
|---|---|---|
| A site whose downloads fail undid `exclude-absent`, and raised the quorums again | Its trial ran before the catch-up, on the initial weights or an old model | An excluded site first installs a version that was the latest at its poll |
| A site stayed excluded for a task that fails there, although `[sites.NAME] tasks` omits it | The trial trained every task of the site | The coordinator sends `trial_tasks` |

No round waits for a site without tasks. So it registers after one completed catch-up, however long that took; at the continuous pace it might never hold the latest version otherwise.
A tolerated error of the connection no longer hides a failed trial from the coordinator either. That was found by reading.

**Cost.** An excluded site counts toward the quorums one download later. One optional field in a response.

**Tests.** The last three of `tests/site/test_exclusion.py`.
