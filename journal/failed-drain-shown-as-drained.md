# A failed drain was shown as drained

**Found by** an independent test of the cluster.

**How it showed.** One of three replicas got SIGTERM while another's disk was full. `mtfed status` showed it as `drained`, and the restart that this permits halted the cluster.

**Cause.** The status read the answering replica's own [marker](drain.md). A cold start needs the same marker at every replica, and one could not write it.

**Fix.** Each replica's status carries its markers. A replica is `drained` only if all that answer have the same one, and is otherwise `unreachable`. One that does not answer is shown as that, which permits no maintenance.

**Cost.** None. **Test.** `test_a_failed_drain_is_not_shown_as_drained`.
