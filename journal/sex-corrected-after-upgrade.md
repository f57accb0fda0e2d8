# A sex that 0.5.0 had stored stayed beside its correction

**Found by** an independent test of [the correction of records](corrected-records.md).

**How it showed.** If the first OMOP export after the upgrade corrected a person's sex, `GENDER//F` and `GENDER//M` both counted.

**Cause.** Release 0.5.0 stored that row without a `result_id`, so it belonged to no record.

**Fix.** A person's sex replaces another one without a time or a `result_id` from a batch of format 1. Such a batch does not state its
source format, so this also applies to a row that came from a table. `undo` restores it.

**Test.** `test_a_person_corrects_the_sex_that_an_earlier_release_stored`, on the sample of 0.5.0.
