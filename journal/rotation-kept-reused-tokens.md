# `rotate-token` kept a thief's account or invitation with a reused token

**Found by** an independent test of access control.

**How it showed.** An operator registered one site's used token for another site, and a thief of `admin/token` registered a viewer's token as an operator's. Both outlived the rotation.

**Cause.** The rotation asked only whether `admin/` had ever issued the hash.

**Fix.** An invitation stays only if it is that site's newest in `admin/`, has not been used, and came from no account. An account stays only with the name and role that `admin/` has recorded, and unless `admin/` has revoked it.
The same mistake was in the restore: a thief's account that was in the backup, and deleted before the rotation, came back. A restore across a rotation now drops every foreign account.

**Cost.** `admin/users/*.issued` is no longer empty. An earlier release's file has no name or role, so only its hash is compared.

**Tests.** The tests of rotations and thieves in `tests/admin/test_revoked_credentials.py`.
