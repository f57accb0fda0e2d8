# A rare head's quorum fell without the administrator

**Found by** the project's own records, and by independent tests of the masked round and of the cluster.

**How it showed.** With 3 of a task's 7 sites revoked, any site's exclusion of any task lowered that quorum from 5 to 3. A task that was dropped and added again started with a quorum of 2. Conversely, a site that removed
a task from `allowed_tasks` kept counting, so the head stayed stale.

**Cause.** Quorums were a high-water mark that one counter reset for all tasks, and a site's registration could raise that counter. `allowed_tasks` gave no reason, so it did not. Sites forgot a removed task.

**Fix.** `coordinator/cluster/quorums.py` counts sites. A member counts, and so does a site that was revoked, suspended or silently dropped the task since the last `apply` or `exclude-absent`; its record has the
settings generation of that loss. A site that gives a reason stops counting for that task alone, and `not_allowed` is a new reason. Only the administrator raises the generation. A site's record keeps the entries of a removed task.
Losses that 0.3.1 stored have no generation, so they can keep the stored quorum but never raise it.

| Option | Outcome |
|---|---|
| A counter of withdrawals for each task | Not built. One site that leaves and returns would lower the quorum each time |
| The last round's quorum bounds every loss | Built first. After a site withdrew, a round opened and the site returned, the quorum stayed at 4 with 3 of 7 revoked. An independent test found it, and two ways in which a restore lost the generation |
| Every dropped task is a withdrawal | Not built. An unmounted label directory, or a registration that predates the task's return, would lower it |

**What remains.** With losses that 0.3.1 stored, a withdrawal that is later undone can leave the quorum one step lower. No site is known to have a task that was never in the federation, so its first quorum followed the sites that had registered it, [until 0.4.3](first-quorum-of-an-added-task.md). A site of 0.3.1 gives no reason for `allowed_tasks`, and counts until the next `apply`.

A new site raises the quorum while lost sites still count, as it does while they are only absent: 4 of 7 and one more need 6, where 0.3.1 kept 5. Bounding the quorum by its highest value would avoid that, but lets a
withdrawal before the first round after an `apply` lower it for good (by reasoning). The status therefore advises `apply` after adding a site.

**Cost.** One optional field in a site's record, and one exclusion reason. **Tests.** `tests/cluster/test_quorums.py`; its four tests without a restore were run on 0.3.1, and fail there.
