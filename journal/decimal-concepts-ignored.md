# OMOP concepts of a decimal type were ignored

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** With DECIMAL(38,10), "Patient died" was a survivor. A visit that R wrote as `1e+05` was never found.

**Cause.** Only the suffix `.0` was removed from an identifier.

**Fix.** Every whole number is normalized, except in `person_id`, where that would split a stored patient.

**Test.** `test_a_concept_may_be_written_as_a_decimal`.
