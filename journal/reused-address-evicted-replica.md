# A reused address evicted a healthy replica

**Found by** an independent test of the operator's tools, in a rolling refresh with one spare host.

**How it showed.** replica-3 had moved to replica-2's former address. When replica-2 next rejoined with an empty disk, it also removed replica-3's member, which never
returned. The cluster had two voters.

**Cause.** A replica took every member at any of its former URLs for its own. The replacement record then waited for three voters, which no step could add.

**Fix.** A member that has run is identified by its name. A placeholder has none, but never runs either, so one is removed only if that leaves a voter for each other replica.
A replica whose address another member still has removes nothing, and says so. The record passes on once its owner has a voter, so a replica that 0.3.1 evicted rejoins by itself.

**Cost.** Two replicas cannot exchange their addresses in one step.

**Tests.** `tests/storage/test_reused_address.py`, whose two cases fail on 0.3.1.
