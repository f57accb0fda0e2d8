# A TCP gateway kept sites at a replica that was not ready

**Found by** a reading of the fix for [a slow disk](slow-disk-at-the-leader.md).

**How it showed.** A gateway sent a site's first connection to a replica whose etcd could not start, and all later ones to a ready replica. The site reached none for 60 s.

**Cause.** The site retried on its open connection. Only one kind of refusal closed it, but not those of a replica that catches up, is cut off or cannot write.

**Fix.** A replica with peers ends the connection with every `unavailable` response on its API port. It closes at most 50 a second after the first 500, because [handshakes sustain an overload](thousand-sites.md#overload-sustains-itself-through-tls-handshakes).

**Cost.** Those handshakes take up to a fifth of a core while a replica refuses its sites (calculated).

**Test.** `test_a_site_behind_a_tcp_gateway_leaves_a_replica_that_is_not_ready` in `tests/site/test_gateway.py`.
