# An unreadable or full disk kept the others from a cold start

**Found by** an independent test of the cluster, with EIO on one log, and with a full ext4 volume.

**How it showed.** After a power loss, the two replicas with intact disks and the newest logs waited for the third without end.

**Cause.** A cold start needs a report from every replica. A failed read of the log ended the attempt before its report. On the full volume, the replica deleted
`blobs/temporary/`, could not create it again, and exited before it listened. A tmpfs needs no block for a directory, so earlier tests had passed.

**Fix.** EIO counts as corruption, and so do EBADMSG and EUCLEAN, which the first fix missed and an independent check produced with a corrupt ext4 inode. So the replica reports that it has no log. Other errors, such as a missing permission, still do not: that log may be the only copy of a write.
An unreadable address file is ignored. The temporary directory is emptied and stays, and a replica that cannot create its directories answers its peers and tries again when it catches up.

**Cost.** None.

**Tests.** `test_an_unreadable_log_blocks_no_cold_start` in `tests/storage/test_cold_start.py`, and `test_a_store_opens_on_a_disk_that_cannot_create_a_directory` in `tests/storage/test_blobs.py`.
