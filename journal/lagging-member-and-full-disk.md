# A full disk and a lagging member halted a cold start

**Found by** an independent test of the cluster.

**How it shows.** One replica stops a few writes before one of etcd's snapshots, and the others just after it. If one of those two then has a torn log on a full disk, the cluster halts
until that disk has space. Nothing is lost.

**Cause.** A restarted leader has no entries before its snapshot, so the lagging member would get a copy of its database. A cold start left such a member out.

**What failed.** Taking it after four failed starts [let a corrupt database outvote the intact one](corrupt-database-spread.md). Taking it only after a full disk has the same flaw,
because the full disk can hold the intact one.

**Fix.** Stopped members compare their databases, which needs no space. The check before each start also hashes all current records, at the database's own revision and at those that the peers last reported. The hash is
independent of compactions. If a majority of the members that do not lag equals the newest log's database, at the lower revision of each pair, a lagging member may replace the one that fails. Any lag is then covered.

Removing the leader's newest snapshot file, so that it has older entries, was rejected on paper: it covers only a lag of one snapshot.

**Cost.** One hash per record at each start, and one failed cold start. The leader's records after the witness's revision, usually those of 2 s, have only their checksums until the full disk returns. If the two then differ,
the [copy is deleted](copied-corrupt-database.md) and decides nothing.

**Tests.** `test_a_slightly_lagging_member_replaces_a_full_disk_in_a_cold_start`, and `test_a_full_disk_with_another_database_lets_no_member_copy_the_leader`.
