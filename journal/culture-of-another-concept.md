# An OMOP culture of an unlisted concept was known at its specimen time

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** With a SNOMED concept and the source value `BLOOD CULTURE`, the organism was known at once. The OMOP sample of MIMIC-IV has 109 such results.

**Cause.** The word was sought only in the final code, which has the source value only for concept 0.

**Fix.** It is sought in the source value, and in the names of the concept and the source concept, which the directory now keeps for cultures.

A concept that release 0.5.0 had stored [got its name later](stored-concept-stayed-no-culture.md).

**Test.** `test_the_source_names_a_culture_of_any_concept`.
