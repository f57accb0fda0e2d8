# Each failed backup needed more space

**Found by** an independent reading of the operator's tools.

**How it showed.** After two failed updates, a backup had the updates of three rounds.

**Cause.** Outdated temporary blobs were deleted only after a success.

**Fix.** A run first deletes those that neither it nor the last complete backup needs. Deleting after a failure would miss a killed run, and would prevent its resumption.

**Cost.** Two more reads of a manifest. **Test.** `test_failed_backups_accumulate_no_temporary_blobs` in `tests/admin/test_recovery.py`.
