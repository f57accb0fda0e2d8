# A full disk gave the import a traceback

**Found by** an independent test of the data commands. The output had 65 lines. The directory was unchanged.

**Cause.** Polars wrote the staged batches itself, and reports a failed write as its own exception.

**Fix.** Python writes the bytes, and every write of the import becomes a `StorageError` with the path.

**Test.** `test_a_failed_write_names_the_file_and_changes_nothing`.
