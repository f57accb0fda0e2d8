# The backup from before an upgrade could not be restored with 0.3.1

**Found by** an independent test of upgrades. After one `admin invite` or `admin revoke` of 0.4.0, the `restore` of 0.3.1 refused `admin/`.

**Cause.** The records of invitations and revocations have a new format, and the upgrade steps asked for no copy of `admin/`.

**Fix.** The steps ask for that copy, and for the later revocations to be repeated. An earlier release never reads a later format.

The same test saw `site status` say, of a site that was first enrolled after a restore, that its records cannot rule out a release outside its budget. That is true:
the site may have enrolled and run between the backup and the loss.
