# Four assumptions about etcd disagreed with its source

**Found by** a review of etcd's source, on constructed files. Each was then checked against the tags v3.5.30 to v3.7.5, and on a real member of 3.5.30. No later build was available, so 3.6 and 3.7 were read, not run.

| Assumption | etcd's source | On a real member | Now |
|---|---|---|---|
| Every version from 3.5.30 on is safe | 3.5.28 and 3.6.9 fixed stale reads after a pause or a leader change. The supervisor pauses etcd with SIGSTOP | Not run: no 3.6 | 3.5 from 3.5.30, 3.6 from 3.6.11, 3.7 from 3.7.1 |
| `wal: ` or `snap: ` in a fatal line means corruption | Go writes a path error as `open PATH: CAUSE`, and etcd wraps it in other messages | A segment that is a symbolic link to itself was taken for corrupt | In a path error only the cause counts: `EIO`, `EBADMSG` or `EUCLEAN` on a read |
| The newest `.snap` file is the snapshot | `ValidSnapshotEntries`: only a record in the log, at or below the commit index | With an orphaned file etcd logged "No snapshot found", and the reader gave that file's index | The log decides |
| A bad checksum is a torn tail | `isTornEntry`: only in the last segment, and with a zeroed sector | etcd refused all of four flipped bits. With one in write 60 of 100, `recover` gave no error | `FormatError`, with the file and the byte |

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| 3.7 | Accepted. Its flags and log format are the same, and etcd cannot downgrade the data of a user who has it. The first prerelease of 3.7.0 lacks the read fixes, and the parsed version is 3.7.0 too | Only the versions that the review named |
| A running member's snapshot index, which is read every 1.5 s | The newest file that was no orphan at the start. A running etcd records each file or exits. etcd's main branch writes no such files, hence the upper bound | Reading up to 64 MB of log each time. Deleting the orphans: a wrong parse would then destroy data |
| The only survivor has a corrupt log | `recover` refuses, and the operator may truncate the file at the named byte | Truncating the copy, as before, which hid the loss |
| The `wal: ` pattern | Anchored, and overruled by any path error | Only anchored: "failed to recover v3 backend from snapshot" also wraps a stale file handle |

**Not changed.** A zeroed frame header, or a length beyond the file, ends the log for etcd too. The supervisor's comparison with the acknowledged index covers those.

**Tests.** `tests/storage/test_wal.py` gives the same damaged files to the reader and to etcd, and requires the same verdict. `test_etcd_failures.py` and `test_binary.py`, which also runs `scripts/install_etcd`.
