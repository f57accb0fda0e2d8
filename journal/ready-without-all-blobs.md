# A replica was ready without all of its blobs

**Found by** an independent test of the storage layer, which repaired the replicas one at a time and waited for `/readyz` in between.

**How it showed.** Each replica was ready with 546 of 546 old blobs still corrupt, and about 530 were then lost everywhere. After three refused rounds, replacing the
disks in turn lost the latest version's updates. Corrupt copies of its plan made `status`, `export` and `audit` fail.

**Cause.** A rejoin hashed only the permanent blobs of the last 64 rounds. Plans and updates were fetched after readiness, by another rule than the one that kept them,
and neither they nor optimizer states were ever hashed.

**Fix.** One function, `repair_all_blobs`, runs before readiness and in the daily scrub. It takes what to keep from `BlobRetention`: the permanent blobs, the retained
snapshots, and the plans, updates and optimizer states. An interrupted pass does not hash an unchanged file again.

Retention now keeps the inputs of the last `retained_round_count` *versions* as well as rounds, with the optimizer state of the oldest one's parent. The manual had promised
that an audit recomputes that many, and it recomputed one fewer.

**Cost.** A start reads the replica's whole `blobs/` once, and twice with an empty or old disk. After a power loss of all replicas, the cluster waits for that.
One more optimizer state is stored, and after refusals up to twice the updates.

**Tests.** `tests/coordinator/test_rejoin_repair.py`.
