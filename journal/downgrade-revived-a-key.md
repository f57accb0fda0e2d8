# The steps of a downgrade revived a replaced key

**Found by** an independent test of the operator's tools.

**How it showed.** A site's key was replaced after an upgrade. After the changelog's way back, the former key was accepted again. A site that had been upgraded could not read its state with 0.3.1.

**Cause.** The way back uses the copy of `admin/` from before the upgrade, and said to repeat only the later revocations.

**Fix.** It now also names invitations and rotations, and a new enrollment of the upgraded sites. The restore is that of the earlier release, so no code can change.

**Test.** `test_the_downgrade_of_the_changelog_keeps_no_replaced_credential` in `tests/formats/test_upgrade.py` follows the steps with 0.3.1. It also shows that the former key is valid until the invitation is repeated.
