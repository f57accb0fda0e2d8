# A replacement that never started evicted a healthy replica

**Found by** two independent tests, of the cluster and of the operator's tools.

**How it showed.** `replace replica-2` was run, but the old host returned and the new directory was deleted. When replica-3 was later replaced, the healthy replica-2 exited
within 3 s as "replaced by generation 2", and the cluster halted.

**Cause.** admin.toml has each generation that was ever written, and a later replacement's replica.toml copies it. Supervisors passed those entries on as facts.

**Fix.** `AddressBook` separates the configured addresses from the confirmed ones. Only a process of a generation confirms it: directly, through a peer, or by its record in
the metadata. Only confirmed generations are passed on or stored, and one overrides the configuration even if it is lower.

Having `replace` compare admin.toml with the cluster would not do. It must work during a halt, and cannot know whether an earlier replacement is still on its way.

**Cost.** None. If the unused replacement had another address, admin.toml keeps it until the administrator corrects that entry.

**Test.** `test_a_replacement_that_never_starts_evicts_no_replica` in `tests/storage/test_rejoin.py`.
