# A restore changed what a tag names, unnoticed

**Found by** a design review.

**Symptom.** The tag named another model under the approved number, and the server gave no warning. A restore also returned tags to the backup's versions without a word.

**Cause.** The warning compared only the numbers, and the restore did not print the tags.

**Fix.** The server compares the model hashes, and until the download the epochs. The epochs alone would warn falsely of a tag that the restore has kept. The restore prints the tags. It cannot repeat later moves, because their versions may be gone.

**Test.** `test_a_tag_of_another_epoch_with_the_approved_number_gives_a_warning`, and `test_answers_stay_through_a_unit_migration_a_new_definition_and_a_restore`.
