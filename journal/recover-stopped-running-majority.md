# `recover` stopped a running majority, or never ended

**Found by** an independent test of the operator's tools.

**How it showed.** On a host where the peers reached the survivor at 127.0.0.1, `recover` made both running etcd members exit as "permanently removed", before its
confirmation and also when that was declined. With an expired certificate it printed nothing for 240 s.

**Cause.** It reads a survivor by running a copy with `--force-new-cluster`. That copy had the member's identity, ports and certificate, so it answered the real peers.
Every failed read was retried without a deadline, and all keys were read in one request with a timeout of 5 s.

**Fix.** The copy listens only on Unix sockets in a private directory, and has no certificate, so no peer can reach it or accepts it. Other ports alone would not do: it dials
the peers until it has applied their removal. It is read in pages, within 120 s. SQLite is read from a copy too, because opening it writes.

**Cost.** `TMPDIR` must be short enough for a socket's path, about 75 characters.

**Tests.** `test_a_declined_recovery_disturbs_no_running_replica` and `test_recover_needs_no_certificate_...` in `tests/admin/test_survivors.py`.
