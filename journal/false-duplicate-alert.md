# A repeated request raised the alert "two processes"

**Found by** an independent test of the sites' connections.

**How it showed.** A proxy repeated a request of a site's former process after the site had restarted, and the status reported a copy of the site for an hour.

**Cause.** A replica took the arrival of a request for the time at which its process ran.

**Fix.** Each request has the age of its process, `Caller.uptime_seconds`. For this alert, a process counts as running only as far as that age advances.

**Cost.** One field, which earlier replicas refuse. After a machine was suspended, a copy is noticed up to that much later.

**Test.** `test_a_repeated_request_of_a_stopped_process_is_no_duplicate`.
