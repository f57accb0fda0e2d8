# A cycle ran without the sites that were still downloading

**Found by** an independent test of custom encoders on slow links.

**How it showed.** The only two sites of a task needed 21 minutes for version 0. At continuous pace the first cycle had ended by then, and the task had no head.

**Cause.** A round waited for a download until its deadline at most, and at continuous pace not at all. The learning rate anneals by version.

**Fix.** Until a cycle ends, a round stays open for downloading sites whose updates would complete a head's quorum. If a download takes over half of the time until the deadline, its site then gets the whole time.
The replicas share the end of each download, so any of them can hand out that time. The wait ends when the site stalls, leaves, declines or is revoked.
It also ends after two deadlines and the time of a snapshot at 100 kbps, and the site then has a backoff. Otherwise one endless download would stop the training.

| Option that lost | Why |
|---|---|
| Do not open the next round | A download that starts with a round is seen only during it, so each would cost the head one round |
| Refuse the round and repeat it | The other sites train in vain |
| Wait for every downloading site | Each new hospital would stop a cycle for 21 minutes. A head that has its quorum learns, and the site's arrival starts a cycle if it matters |

**Tests.** `test_the_first_round_waits_for_the_only_site_of_a_task_to_download` and `tests/coordinator/test_download_wait.py`.

**Cost** (calculated). All tasks wait for that download: 21 minutes for 160 MB at 1 Mbps, and at most 3.8 hours. The replicas' reports have one new field.
