# `recover` ignored the log beside a corrupt database

**Found by** a review of a changed test, which an independent reader had judged weaker. With one intact, one corrupt and one empty disk, it had required a restart with every write, and then only a halt.

**The halt is right.** Take a second log that has lost its end, with writes that only the empty disk had too. The three disks are then those of a cluster whose second member was merely behind.
An automatic restart [rolled back three versions](copied-corrupt-database.md) in that case. So an operator must start a new epoch.

**How it showed.** `recover` from both survivors lost a confirmed tag, which was in the intact log of the one with the corrupt database.

**Cause.** It read each survivor by itself.

**Fix.** If that log is newer and has the last entry that another survivor has applied, it is applied to a copy of that survivor's database.

**Cost.** None.

**Tests.** `test_one_intact_database_and_a_second_log_recover_every_write` in `tests/storage/test_corrupt_database.py` has both cases of the old test, and requires the halt and then every write.
`test_a_recovery_keeps_a_change_that_only_the_log_beside_a_corrupt_database_has` in `tests/admin/test_survivors.py` runs the command.
