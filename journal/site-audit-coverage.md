# `site audit` reported genuine updates, and passed versions that it had skipped

**Found by** independent tests of the site client and of recovery. After a new enrollment it reported 22 genuine
updates. After a restore it checked 0 versions, and said that all agreed.

**Cause.** It took the first `install` record for the start of the log's coverage. A catch-up installs old versions, a
log may have no such record, and a restore reuses version numbers.

**Fix.** Coverage starts at the latest version in the log's first poll, as a pair of epoch and version, or at version 1
if the log has the site's first enrollment. The next version is covered only if that poll had an assignment. An update
that may be older than the log is listed under `uncovered_versions`. The verdict names its versions, and says so if
there are none.

An update that is missing inside the covered range is still a discrepancy. The message now says whether the site's own
key signed it, which tells a copied or restored state directory from a forgery. The reader also opens all files of the
log at once, because a rotation during the audit could hide one.

**Test.** `tests/site/test_status_and_audit.py`.
