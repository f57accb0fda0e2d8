# A replica that rejoined did not learn of a drain

**Found by** independent tests of the cluster and of the operator's tools.

**How it showed.** Of five replicas, one was drained and stopped while another was away, empty or replaced. After a power loss, the four halted until the drained one started.

**Cause.** A [marker](drain.md) came only from the drained process's own answer, and a cold start needs it at every replica.

**Fix.** A stopped member replaces its markers by those that a running majority has. It deletes before it adds, so a marker that a rollback has brought back never lies beside a later drain's.

That alone is unsafe. A returning replica C starts once a majority has answered without its marker, but each of those can restart after its answer and adopt the marker from the three others, which answer later.
So C now needs two consecutive collections, with the same attempt of each peer. A running member adopts nothing, so a majority lacked the marker at one instant. From then on, every majority includes one of them, and confirms no marker.

A second case has no running majority to learn from: D and then E are drained, the other three lose power, and D returns with them. They deleted their marker for D, and D could agree to no view without one for E.
They now keep D's marker until D has adopted E's, or E reports too. So the three start by themselves, and D joins them. Keeping a marker longer is as safe as a failed deletion.

| Alternative | Why not |
|---|---|
| Adopt a drain from a record in the Raft log | After a cold start with C, the record still names the drain while C votes. It would need the majority's markers as well |
| Adopt from a majority of stopped disks | Two rollbacks and the replica that C's return did not reach are such a majority |

**Checks.** `python -m tests.storage.stress --has-drains --replica-count 5 --fault-count 60 --seed 2` lost none of 2,407 writes, with 9 drains, 15 rollbacks and 6 empty disks.
The [model](drain.md#checks) adopts markers too, but only five replicas can, and that search did not end within 4 minutes. Its barrier is atomic, so the need for two collections rests on the argument above.

**Cost.** A restart needs one more collection: 0.1 s, or 3 s beside a silent peer. The supervisors' reports have version 5.

**Tests.** `tests/storage/test_forgotten_drain.py`. Its first test once [exceeded its 20 s](relay-handshakes.md).
