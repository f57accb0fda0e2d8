# A line for a coming rename removed a code from the approved version

**Found by** an independent retest of serving.

**Symptom.** The line `LACTATE,mmol/L,LACTATE_BLOOD,1`, written before the migration, changed .35 to .18 without a warning.

**Cause.** Only a changed factor kept the accepted lines. A target outside the schema counted as a discarded code, and the inspection accepted it.

**Fix.** A line whose target the schema lacks keeps the former lines, in the served model and in the record.

**A regression of that fix.** A second retest found that later versions kept the former lines too, although they were trained with the current ones: .188 became .520. The record had one mapping for all versions of a schema. A factor that it withheld had the same fault.

The record now also has each withheld edit, with the epoch and the base version of the site's first update under it. A version gets the edit if one of its heads has changed since then. The version number alone would not do, because validation rounds and a deferred migration repeat the former weights under new numbers. Ending the hold at the next migration would have changed an approved version's answers.

A related fault showed in the new test: once a migration added such a line's target, an earlier version read the local code again, or refused it. It now keeps the line. A further retest found that `admin evaluate` used the record only after a migration, and scored an R² of 1.0 as .08.

**Cost.** For a version that was trained before the edit, only an empty `code` or a deleted line discards a local code. After a restore, versions up to the edit's number keep the former lines, with the warning.

**Tests.** `test_a_line_for_a_coming_migration_changes_no_answer` in `tests/serving/test_answers_around_migrations.py`, `tests/serving/test_renamed_local_code.py` and `tests/data/test_version_mapping.py`.
