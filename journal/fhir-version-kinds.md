# A FHIR version with only a versionId lost to a stored lastUpdated

**Found by** an independent test of [the correction of records](corrected-records.md), which caused it. No release has it.

**How it showed.** After `meta` with `versionId` 1 and `lastUpdated`, a version with only `versionId` 2 was skipped without a message.

**Cause.** `record_version` holds either microseconds or a counter, and the two were compared.

**Fix.** Only versions of one kind are compared, between exports and in a file. Otherwise `issued` decides, and then the order of the
exports. A value from 10^14 is a time, so the stored column is unchanged.

**Tests.** The two of `version_id` in `test_record_identity.py`.
