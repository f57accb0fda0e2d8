# Spark's timestamps were read as local time

**Found by** an independent test of the clients. With events from Spark in Asia/Shanghai and local labels, the next 8 hours
leaked: AUROC 1.00 on random labels.

**Cause.** Spark stores UTC in INT96, which PyArrow returns without a zone.

**Fix.** INT96 from Spark or another parquet-mr writer has the zone UTC, so a mixture with local times is refused. Impala's
and Arrow's INT96 stay local.

**Test.** `test_timestamps_from_spark_are_not_local_times`.
