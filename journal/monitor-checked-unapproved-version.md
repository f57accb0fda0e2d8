# The monitor checked a version that was not served

**Found by** a design review.

**Symptom.** After one trial of `serve --tag`, `site monitor` checked version 3 while the approved version 2 scored patients.

**Cause.** The newest export stood in for the served one.

**Fix.** `find_deployed_directory` prefers the approved export.

**Test.** `test_the_monitor_checks_the_approved_version_beside_a_newer_export`.
