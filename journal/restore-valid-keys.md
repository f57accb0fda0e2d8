# A restore dropped valid site keys

**Found by** an independent test of recovery. `admin invite --sites-file` had been run again for a longer list.

**Cause.** That gave every enrolled site an unused invitation, and a restore distrusts the key of such a site.

**Fix.** `--sites-file` skips enrolled sites, so only a deliberate `admin invite SITE` starts the replacement of a key.

The restore still distrusts that one key, and cannot do better. Two histories have the same backup and the same
`admin/`: in one the invitation was never used and the key is valid, and in the other it replaced a leaked key. The
holder of the old key has the same proof in both. Keeping the key until its successor shows up would admit the thief
meanwhile.

**Cost.** Replacing many keys needs the sites as arguments.

**Test.** `test_a_longer_list_of_sites_costs_no_enrolled_site_its_key`.

**An independent test** repeated the list after a restore, which invalidated the proof of a site that had enrolled since the
backup. The proof is now checked against the invitation that the restore took for used
(`test_a_repeated_list_of_invitations_after_a_restore_costs_no_key`).
