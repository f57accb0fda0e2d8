# Partition columns and mapped columns were not read

**Found by** an independent test of the clients. In a Delta Lake table that was partitioned by `unit`, 50 of 300 risks were
wrong without a warning. One partitioned by `code` was refused, as was a pruned log.

**Cause.** Only the paths of the log were read.

**Fix.** The reader adds the partition values of Delta Lake and of Hive directories, renames mapped columns, omits dropped
ones, and starts a pruned log at its last checkpoint. Deletion vectors, sidecar checkpoints and unknown reader features are
refused with the remedy, as is an append.

**Test.** `test_the_columns_of_partition_directories_are_read`,
`test_a_delta_lake_table_has_its_mapped_and_partition_columns`.
