# Held-out subjects of a Delta Lake table were trained on

**Found by** a review of the readers.

**Cause.** Splits came from directory names. With column mapping or random prefixes, only the table's log has the value of
the partition column `split`.

**Fix.** The log's partition values count like directories, as do partitions above a symbolic link. It costs a path
resolution per file.

**Test.** `test_a_delta_lake_table_has_the_splits_of_its_partition_values`.
