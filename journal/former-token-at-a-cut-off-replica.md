# A replica that was cut off accepted the former token

**Found by** an independent test of the rotations, as a lead.

**How it showed.** One of three replicas was cut off during `rotate-token`. Afterwards it signed the former token in to the dashboard, and served it a manifest through the administration API.

**Cause.** Both compared the token with the replica's own view. The administration API required readiness, which outlasts a partition's start by 6 s. The dashboard's sign-in and its cached curves required nothing.

**Fix.** Each such request first makes a linearizable read, so a replica without a majority answers 503 to any token. The replica's copy of the trust chain, `tls/trust.msgpack`, served only the former check and is no longer used.

**Cost.** One read from etcd per request, which concurrent requests share. A backup pays it for each blob. The dashboard's sign-in fails at a replica that is not ready, with the reason.

**Test.** `test_a_replica_that_is_cut_off_accepts_no_former_token` in `tests/admin/test_dashboard.py`.

The script of case recovery/12 waits for a replica's `tls/trust.msgpack`, which this fix removed. A copy that waits for the key `live/trust` in the replica's log holds. Only its author has read that copy.
