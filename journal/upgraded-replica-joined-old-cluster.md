# One upgraded replica joined a cluster of the former release

**Found by** an independent test of upgrades, before the release.

**How it showed.** A replica of this release joined two of 0.5.0, and raised the metadata's version. They exited, and could not start again.

**Cause.** Only the version of the supervisors' reports keeps two releases apart, and it was still that of 0.5.0.

**Fix.** It is 5. **Cost.** None.

**Test.** `test_the_supervisors_of_two_metadata_versions_form_no_cluster` fails whenever the metadata's version rises alone.
