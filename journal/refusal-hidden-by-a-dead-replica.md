# `accept-epoch` failed while the site's preferred replica was gone

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore that kept one of three addresses, 5 of 6 sites that had enrolled since the backup could not accept the epoch. The error advised the command that had just failed.

**Cause.** The command registers the site's key when a replica answers `unauthorized`. The client then tries its other keys and replicas, and raised only the last attempt's error, which was the dead replica's.

**Fix.** When its attempts end, a client raises a replica's refusal in preference to another's silence. After `unauthorized` it also makes enough attempts to try each key at a single running replica.

**Cost.** None.

**Test.** `test_a_site_accepts_the_epoch_while_its_preferred_replica_is_gone` in `tests/admin/test_restored_credentials.py`.
