# A revoked site cannot audit

**Found by** a new user's walk through the manual. `site audit` ends with "site is revoked; it needs a new invitation". It gives no wrong verdict.

**Cause.** The audit reads the manifests from the coordinator, with the site's key.

**Not fixed, because the promises conflict.** `admin revoke` promises that every replica refuses the key, which may be stolen.
The coordinator cannot tell the hospital from the thief, and a manifest names every site with its tasks. Limiting the key to earlier
manifests would still give those to a thief who had never downloaded them. The site keeps no manifests, and those that it could keep would not
show an update that was forged while it was absent. A new invitation restores the audit.

Three sources that need no key were considered, and not built:

| Source | Obstacle |
|---|---|
| `retained/` | It has only the installed and the tagged versions, so a pass would cover almost nothing |
| An export from the administrator | It has one manifest |
| A backup | It covers every version, but gives a revoked party the models and the other sites' stored updates |

With site processes, a site that was revoked after 8 versions held one manifest. `mtfed versions --site` still listed its updates for the administrator, and after a new invitation its audit covered all 8.

## The fix, in 0.5

The conflict is only about who decides. `mtfed admin export-manifests` writes the signed manifests and the trust chain, and no model or update. The administrator hands them to the hospital, whom they can tell from a thief,
and `mtfed site audit --manifest-directory` verifies them without a key or a connection. The site trusts the administrator no more than a replica: a changed or omitted manifest is refused, and the report names the versions.

A second design let the revoked key read the versions up to its revocation. It needs no administrator, but was rejected for the thief above. It would also miss an update that is forged after the revocation.

**Tests.** `tests/site/test_offline_audit.py` replaces the expected failure.
