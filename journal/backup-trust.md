# `audit` and `export` accepted a backup with a foreign signature

**Found by** an independent test of recovery. An unsigned trust record in the backup named the forger's key.

**Cause.** A backup's newest trust record was used without a check, and `admin/` was ignored.

**Fix.** The definition and the chain are checked against `admin/`. Without that directory nothing can vouch for a
rotation, because the definition does not name the authority, so only the definition's own key is accepted.

**Cost.** Reading a backup needs `admin/` once the signing key has been rotated.

**Test.** `test_a_backup_cannot_vouch_for_its_own_signing_key`.

**An independent test** mistyped `--admin-directory`, and the audit passed without it. A second one gave `./admin`, which was taken for the default. The directory may now be absent only if none is given
(`test_the_audit_of_a_backup_refuses_a_missing_admin_directory`).
