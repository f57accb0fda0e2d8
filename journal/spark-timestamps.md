# Spark's timestamps were read as local time

**Found by** an independent test of the clients. With events from Spark in Asia/Shanghai and local labels, the next 8 hours
leaked: AUROC 1.00 on random labels.

**Cause.** Spark stores UTC in INT96, which PyArrow returns without a zone.

**Fix.** INT96 from Spark or Hive has the zone UTC, so a mixture with local times is refused. Impala's
and Arrow's INT96 stay local.

**Test.** `test_timestamps_from_spark_are_not_local_times`.

**An independent check of the fix** found that it refused Spark's own `date` columns beside its timestamps. They are exempt,
and their days end in UTC as before: `test_a_directory_from_spark_may_have_a_date_column`. The writer is recognized by its
metadata keys, because Trino also calls itself parquet-mr.
