# A corrected std stopped the approved version

**Found by** an independent retest of serving.

**Symptom.** After a migration changed only the std of a code without a unit, from 60 to 17, each request with that code got 422, and `site approve`, `monitor` and `export` failed. It was a regression of [the served model](served-model.md).

**Cause.** `_has_similar_scaling` took a std that changed threefold for another unit, even with equal means.

**Fix.** A factor changes the mean too, so a mean within a factor of 1.5 shows the same unit. The std still decides for a mean near 0.

A mean that was corrected by a factor of 1.5 still counted as another unit. The schemas alone cannot tell, so the record now has the site's own mean and std of each code that 5 subjects have, with two digits. If they are similar under both schemas, the source has not changed, and the lines apply. For any other code, the version refuses only if one factor could explain both the mean and the std.

**Cost.** Each load of the data estimates those scalings, from at most a million values.

**Tests.** `test_a_corrected_std_refuses_no_request` and `test_a_corrected_mean_refuses_no_request` in `tests/serving/test_answers_around_migrations.py`, and `tests/data/test_version_mapping.py`.
