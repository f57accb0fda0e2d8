# A migrated version got values in the former unit

**Found by** an independent retest of serving.

**Symptom.** With `serve --shared`, a tag that moved to a version in umol/L before the mapping's edit read 5.0 mg/dL as umol/L: .24 became .17, without a warning.

**Cause.** The current lines were trusted for the current schema, although they had only been accepted for another unit.

**Fix.** While the schema has no accepted lines, and the conversion is that of the last accepted schema with another unit, only values that state the new unit are read. An edit or a passed inspection ends the refusal.

**Cost.** If the source changed its unit with the schema, its values without a unit are refused for one read of the data.

**Test.** `test_a_migrated_version_gets_no_value_in_the_former_unit` in `tests/serving/test_answers_around_migrations.py`, and `tests/data/test_version_mapping.py`.
