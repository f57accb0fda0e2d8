# A unit migration changed the approved version's answers

**Found by** an independent test of the clients, and an end-to-end use.

**Symptom.** After LACTATE moved from mmol/L to mg/dL, the approved version gave a normal patient .988 for .046, with the same hash and no warning. `site export --tag` and `evaluate` of that version failed.

**Cause.** The directory's mapping, which converts to the newest schema, was applied to the version's former one. `admin evaluate` did the same.

**Fix.** A version keeps the lines that fitted its schema. See [the design](served-model.md).

**Test.** `test_answers_stay_through_a_unit_migration_a_new_definition_and_a_restore`, and `tests/data/test_version_mapping.py`.
