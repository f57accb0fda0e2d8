# A link to a Delta Lake partition had its removed files

**Found by** an independent test of the clients. 50 of 200 risks were wrong.

**Cause.** The log was searched only below the link.

**Fix.** The link is resolved, and the log is also searched above partition directories. An append through such a link is
refused. The cost is a few system calls per file.

**Test.** `test_a_link_to_a_delta_lake_partition_has_only_its_current_files`.
