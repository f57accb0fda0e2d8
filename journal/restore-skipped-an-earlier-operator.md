# A restore did not say that it had skipped an operator of 0.5.0

**Found by** an independent test of the upgrade.

**How it showed.** An operator whom 0.5.0 had added revoked a site after the backup. The restore revived that site's key, although the operator's directory was where `user add` had written it. Its output spoke only of "any other directory".

**Cause.** Release 0.5.0 did not record that path, and the manual promised that the restore reads it.

**Fix.** The restore names each operator of whom it has read no directory, and the manual says to pass those of earlier releases. The path itself cannot be recovered. That a restore without the directory revives the key is a known issue.

**Test.** `tests/admin/test_earlier_operators.py`.
