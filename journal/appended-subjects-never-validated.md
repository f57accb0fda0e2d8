# Appended subjects never validated

**Found by** a review of the import. With a `tuning` split, a site's metrics stayed on its first patients, and a task that only
later patients have was never validated.

**Cause.** Every new subject went to `train`, and a site draws its own 10% only without a `tuning` split.

**Fix.** The import puts the same 10%, by the hash of `subject_id`, into `tuning`. Stored subjects keep their split, because
they have been trained on. The cost is a tenth of the new training rows.

**Test.** `test_new_subjects_also_validate_beside_a_tuning_split`.
