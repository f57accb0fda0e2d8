# The simulator's relays did not recover on an overloaded machine

**Found by** a run of CI beside other work, at a load of about 130.

**How it showed.** In `test_partitions_violate_no_promise` and `test_random_faults_violate_no_promise[5-True]`, no replica reached any other from the same few seconds on, neither through etcd nor through its peer port, until the test's limit of 300 s.
`test_a_bare_majority_resumes_once_its_full_disk_has_space` and the pilot's learning test timed out in the same run. All four pass on an idle machine.

**Likely cause, not confirmed.** One event loop relays all traffic between the replicas, and completes two TLS handshakes for each connection. Once it needs over 3 s for one, every client reconnects, and the backlog never ends.
The relays and the supervisor are unchanged since 0.5.0. Nothing was changed.
