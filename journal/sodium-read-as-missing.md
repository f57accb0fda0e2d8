# OMOP sodium with the source value `Na` was skipped

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** Each such row of concept 0 was counted as "no code".

**Cause.** `Na` is a marker of a missing cell in any letter case.

**Fix.** It is a name in `measurement_source_value`, as in a table's `code`.

**Test.** `test_the_source_value_na_is_sodium`.
