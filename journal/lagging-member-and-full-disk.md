# A full disk and a lagging member halt a cold start (open)

**Found by** an independent test of the cluster.

**How it shows.** One replica stops a few writes before one of etcd's snapshots, and the others just after it. If one of those two then has a torn log on a full disk, the cluster halts
until that disk has space. Nothing is lost.

**Cause.** A restarted leader has no entries before its snapshot, so the lagging member would get a copy of its database. A cold start leaves such a member out.

**What failed.** Taking it after four failed starts [let a corrupt database outvote the intact one](corrupt-database-spread.md). Taking it only after a full disk has the same flaw,
because the full disk can hold the intact one. A fix has to compare the databases of stopped members, and was not attempted.

**Test.** `test_a_slightly_lagging_member_replaces_a_full_disk_in_a_cold_start`, an expected failure.
