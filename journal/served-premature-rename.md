# A line for a coming rename removed a code from the approved version

**Found by** an independent retest of serving.

**Symptom.** The line `LACTATE,mmol/L,LACTATE_BLOOD,1`, written before the migration, changed .35 to .18 without a warning.

**Cause.** Only a changed factor kept the accepted lines. A target outside the schema counted as a discarded code, and the inspection accepted it.

**Fix.** A line whose target the schema lacks keeps the former lines, in the served model and in the record.

**Cost.** Only an empty `code` or a deleted line discards a local code that the version has read.

**Open.** A second retest found that later versions keep the former lines too, although they are trained with the current ones: .188 became .520, with a warning (`tests/serving/test_renamed_local_code.py`). The fix stays, because the earlier fault had no warning, and followed the documented order of a rename.

**Test.** `test_a_line_for_a_coming_migration_changes_no_answer` in `tests/serving/test_answers_around_migrations.py`, and `tests/data/test_version_mapping.py`.
