# An `admin invite` that failed had voided the earlier invitation

**Found by** an independent test of the command log, with a full output disk.

**Cause.** The cluster's change came before the file was written.

**Fix.** The file is written under a temporary name first, and renamed after the change. If the record in `admin/`
cannot be written afterwards, the error says what has taken effect.

**Test.** `test_an_invitation_that_cannot_be_written_voids_no_earlier_one`.
