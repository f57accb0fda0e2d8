# Storage of a converged federation

## The problem

At the default pace a year has 52,560 versions. With the "40m" encoder and 240 sites, release 0.2.0 kept 303 GB of them
on each replica, and wrote 123 TB (calculated). Training now comes in cycles: with one of 30 rounds in each month, 360
versions change the model and the others repeat it. But a snapshot was named by its version, so replicas would still have
written 3,285 snapshots of 159 MB a year (522 GB) and kept 205 (33 GB). Each site would have hashed and written 159 MB in
every round. The targets are 10 GB kept and 1 TB written per replica.

## Snapshots

| Option | Outcome |
|---|---|
| Count the snapshot interval in changed versions | A site or a rebuild could no longer tell from a version's number where the snapshots are. Not built |
| Hard links between a replica's snapshots | A rejoin, a scrub and a backup would still copy or hash 205 files a year. Not built |
| **Name a snapshot by the round that made its model** | One optional field, `VersionRecord.model_round_number`, and one line in `get_snapshot_key` |

Every multiple of 16 still has a snapshot, and every multiple of 256 keeps it, so a rebuild applies at most 255 steps. A
cycle's final model is written once, at the first multiple of 16 after the cycle. An empty step is not hashed again.

A site names its models by version, for the anchors of stale heads. It links the new name to the file that it has. In a
catch-up it skips all but the last of consecutive empty steps. An empty step applies to any model with the right hash, so it
does not show that a version descends from the installed one: the site asks for the installed version's record as well.

## The heartbeat

My guess was that blobs made most of the writes. With no round open, etcd wrote 29 to 35 KB/s on each of three replicas
(`write_bytes` of the process, 30 s). That is 1.0 TB a year, all for the leader's heartbeat, one a second. A leader is
not needed before the next round is due, so the timeout now stretches to that time, up to 30 s. Idle writes fell to 5.7 KB/s
(20 s, 240 emulated sites polling).

## A year on one replica

Measured with 240 sites and the "small" encoder: a manifest has 117 KB (985 pairs of a site and a task, first round), a
plan 29 KB, and etcd writes 4.5 MB in a round whose uploads are spread over 8 s. With "40m" an update has 0.4 MB and a step
0.2 MB. The rest is calculated, with 4 KB blocks and without the file system's journal.

| Kept | Count | GB |
|---|---|---|
| Manifests | 52,560 × 123 KB | 6.5 |
| Snapshots: 12 final models, about 2 checkpoints within cycles, 2 recent ones | 16 × 159 MB | 2.5 |
| Steps | 360 × 0.2 MB + 52,200 × 4 KB | 0.3 |
| Metadata | 52,560 × 2 KB | 0.1 |
| **Total** | | **9.4** |

| Written | Count | TB |
|---|---|---|
| etcd in rounds | 52,560 × 4.5 MB | 0.24 |
| etcd between rounds | 5.7 KB/s | 0.18 |
| Validation updates, manifests and plans | 52,200 × (240 × 4 KB + 150 KB) | 0.06 |
| The liveness table, every 30 s | about 60 KB (estimated) | 0.06 |
| Training updates and optimizer states | 360 × (240 × 0.42 MB + at most 159 MB) | 0.09 |
| Snapshots | 36 × 159 MB | 0.01 |
| **Total** | | **0.64** |

Manifests are now most of what is kept, and they grow with the sites and their tasks. If every site had all 14 tasks, they
would take about 11 GB, and the target would be missed. Only a quarter of a manifest is digests, keys and signatures, so
compressing them on disk is the next step. It is not built.
