# A corrected date of birth was stored beside the wrong one

**Found by** a review of the import. After 1995 was corrected to 1959, the age still came from 1995.

**Cause.** An event's time was part of its key, but it is the value of a birth.

**Fix.** A birth's key is its subject and code. An empty or placeholder time replaces no real one, and an older export cannot
undo the correction. Appending a subject's birth again repairs a stored pair.

**Test.** `test_a_corrected_birth_replaces_the_stored_one`, `test_an_unknown_or_outdated_birth_replaces_none`.

**An independent check of the fix** found that 1970-01-01 replaced a real birth, and that a local code such as `DOB` still kept both.
That date is now skipped beside a stored birth, with a remark, and the mapping identifies births. Tests:
`test_a_birth_on_the_epoch_replaces_none`, `test_a_birth_under_a_local_code_is_corrected`.
