# `exclude-absent` excluded sites that had not yet reconnected

**Found by** an independent test of the core.

**How it showed.** All replicas restarted behind a gateway that checked `/readyz` every 10 s. The sites got through after 20 to 27 s, but the command excluded all 9 after 13 s. The rare head then trained on 2 of its 7 sites.

**Cause.** A recovery ended 13 s after the outage, whether or not any site had arrived. Even without a gateway, a site's longest poll, timeout and backoff add up to 60 s.

**Fix.** The command is refused if it would exclude a site that has been silent only since the outage, until 60 s after the first site has returned. A longer fixed time would only move the bug to a slower gateway.
If none returns, the refusal lasts 60 s more than the outage did, and after a restart without end.
A site that left before the outage, or after it had reconnected, is excluded as before.

**What remains.** A site whose own gateway is over 60 s slower than another site's cannot be told from one that is down. The status keeps the 13 s, and [rounds count them from the first return](late-reconnection.md).

**Cost.** After a restart of all replicas or a restore, the command works about a minute later, and not while no site runs.

**Tests.** `tests/coordinator/test_reconnection.py`.
