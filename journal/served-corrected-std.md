# A corrected std stopped the approved version

**Found by** an independent retest of serving.

**Symptom.** After a migration changed only the std of a code without a unit, from 60 to 17, each request with that code got 422, and `site approve`, `monitor` and `export` failed. It was a regression of [the served model](served-model.md).

**Cause.** `_has_similar_scaling` took a std that changed threefold for another unit, even with equal means.

**Fix.** A factor changes the mean too, so a mean within a factor of 1.5 shows the same unit. The std still decides for a mean near 0.

**Open.** A mean that is corrected by a factor of 1.5 and by half a std still counts as another unit, and the former version refuses the code. `test_a_corrected_mean_without_a_unit_refuses_no_value` is its expected failure. Recording the site's own means with each accepted mapping could tell the two apart.

**Test.** `test_a_corrected_std_refuses_no_request` in `tests/serving/test_answers_around_migrations.py`, and `tests/data/test_version_mapping.py`.
