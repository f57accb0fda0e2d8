# A directory from Spark was refused after an append

**Found by** an independent check of the data fixes.

**Cause.** 0.3.1 wrote changed and new shards without a zone, and Spark's own now have UTC. An append in this release did the
same to a DATE shard.

**Fix.** If a shard without a zone has Spark's file name, or an import put it beside Spark's files, INT96 is read and
appended to as in 0.3.1. The files do not show Spark's session zone, so appended local times give a warning. Imported local
events beside Spark's labels stay refused. A changed DATE shard becomes UTC timestamps.

**Test.** `tests/data/test_spark_append.py`.
