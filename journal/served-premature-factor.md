# A factor for a coming migration changed the approved version's answers

**Found by** an independent retest of serving.

**Symptom.** A factor of 0.111 for a skewed code changed .83 to .15, and a factor of 9 in a verified line changed .31 to .84, without a warning.

**Cause.** A passed inspection counted as proof of the unit. It passes a ratio of up to 10 for a skewed code, and skips verified codes.

**Fix.** `select_accepted_lines` compares the site's mean under both conversions. If the edit moves it over 1.5 times further from the schema's mean, the record keeps the former lines. A first attempt accepted an edit that adds `verified`, but the mark can be newer than the record and older than the factor.

**Open.** The edit is still accepted if the factor is below 1.5, if the site's case mix offsets it, if the means are not positive or the site has no values of the code, or if no lines were accepted before it. `test_a_line_for_a_later_schema_is_not_recorded_as_accepted` has the expected failure for the case mix.

**Cost.** A true correction that moves the mean away from the schema's keeps the former factor, with a warning, until `schemas.msgpack` is deleted from the state directory. That discards the record of every schema, so an earlier version is left with its export's mapping.

**Test.** `test_a_factor_for_a_coming_migration_changes_no_answer` and `test_a_line_for_a_coming_migration_changes_no_answer` in `tests/serving/test_answers_around_migrations.py`, and `tests/data/test_version_mapping.py`.
