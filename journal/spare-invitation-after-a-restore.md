# A list of invitations between two restores cost a site its key

**Found by** an independent test of recovery, as a lead.

**How it showed.** A site enrolled after the backup. After the restore, and before its `accept-epoch`, `admin invite --sites-file` ran again. The site registered its key as usual, but the next restore refused it
until a new invitation.

**Cause.** The list skipped only sites with a key, and a restore leaves such a site without one. So it got a spare invitation, and a restore [must distrust](restore-valid-keys.md) a key that an invitation may have replaced.

**Fix.** The list also skips a site whose invitation the restore took for used, and prints those sites.

On paper only: `accept-epoch` could void the spare invitation. The holder of a leaked key could then cancel its replacement, unless the invitation and its record in `admin/` both say which kind it is.

**Cost.** A site that had never enrolled must be named as `SITE` after a restore. The cluster cannot tell it from one that has not run `accept-epoch` yet.

**Test.** `test_a_list_of_invitations_between_two_restores_costs_no_key` in `tests/admin/test_restored_credentials.py`.
