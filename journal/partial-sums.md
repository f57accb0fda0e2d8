# Updates on a majority, and partial sums

Every replica used to store and add every update. Durability needs only a majority, so the receiver now copies an update
to that many replicas, and tries another peer if one is slow. With three replicas, each writes two thirds of the bytes.

| Option for the updates that a replica lacks | Outcome |
|---|---|
| Fetch them | No byte is saved |
| Let only the leader aggregate | A new leader starts from nothing, and no replica checks another's step |
| Fetch a peer's sum of each batch of 128, with its envelopes | Chosen |

Residues add exactly, so the total does not depend on the batches, and every replica still computes the step. A replica
trusts its peers' sums, as it trusts their votes. The audit recomputes a version from the updates themselves. If no peer
answers, the replica fetches the updates and adds them.

A recorded load with five replicas and 47 faults found one defect: two hedged requests that were answered in the same
iteration raised an error.
