# The alert `lost_blob` named no file, and outlasted the repair

**Found by** an independent test of the operator's tools.

**How it showed.** It named `manifest/2/HASH` for the file `manifest/2-HASH`, and was still there 20 versions after that file had been copied from a backup.

**Cause.** It printed the blob's key, and only a start or the daily scrub cleared it.

**Fix.** It prints the path. Every 2 s the replica looks for the named blob, also at its peers, and then names the next one or ends the alert.

**Cost.** Those requests, while a blob is lost. **Test.** `test_the_alert_about_a_lost_blob_names_its_file_and_ends_with_its_return` in `tests/coordinator/test_rejoin_repair.py`.
