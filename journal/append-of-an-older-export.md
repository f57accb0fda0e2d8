# An older export undid corrections

**Found by** reading the project's records, which accepted it. Importing Monday's file after Tuesday's restored Monday's
labels and results, and only a count said so.

**Cause.** The directory did not know the age of an export.

**Fix.** `metadata/exports.json` has each file's hash and first modification time, and the newest file of each code and task.
A file that would replace a value is refused if it was modified before that file and has no later row. Each condition
prevents a false refusal: two systems export different codes in any order, and copying a backlog reorders the modification
times. Two cases have two valid readings and remain the documented replacement: an older export that was never imported and
has a new modification time, and a second real result with the subject, code and time of a stored one.

**Test.** `test_an_older_export_undoes_no_correction`.

**An independent check of the fix** found that a file of corrections with only early rows lowered the recorded latest time,
so that the old export passed again. The record keeps each maximum:
`test_a_repeated_export_does_not_undo_a_file_of_corrections`.
