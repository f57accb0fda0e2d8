# `site export` went back to an older version, or stayed at one

**Found by** an independent test of the site client. It exported version 45 and then 43. After a full disk it stayed at
3 of 7, and after a fast run a stopped site exported 6 of 8.

**Cause.** Manifests were fetched at 1,000 bytes a second, so `retained/installed` lagged. An export also took the
installed version from `retained/tagged`, which can lose it again. A model that could not be written was never written
later.

**Fix.** The rate limit is gone, an export without a tag reads only `retained/installed`, which is flushed and only
advances, and the model is written again until it is on disk. A site that is stopped between an installation and the
download of its manifest still exports the previous version, with a warning. Closing that interval would make each round
wait for the manifest and the model's flush.

**Cost.** At continuous pace a site downloads every manifest, while it trains: 123 kB a round at 240 sites (calculated
from the manifest's size). Nothing changes at the default pace.

**Test.** In `tests/site/test_lost_files.py`: `test_an_export_never_returns_to_an_older_version`,
`test_a_site_retains_each_version_of_a_fast_run` and `test_the_last_version_is_exported_once_the_disk_has_room`.
