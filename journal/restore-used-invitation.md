# A used invitation worked again after a restore

**Found by** an independent test of recovery. Its second use locked the real site out.

**Cause.** The restore kept an invitation that was unused in the backup, although it may have been used since.

**Fix.** Every such invitation counts as used. The site that did use it registers its key with its enrollment proof, and
an invitation that is still unused must be repeated.

**Cost.** One more `admin invite` for each site that had not enrolled.

**Test.** `test_an_invitation_that_was_used_after_the_backup_stays_used`.
