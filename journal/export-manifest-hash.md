# A version of 0.1.0 was exported with a wrong `manifest_hash`

**Found by** an independent check of the upgrades.

**Cause.** The hash was that of the manifest encoded again, which has the fields of later releases.

**Fix.** An export takes the hash from the signed record.

**Test.** `test_a_version_is_exported_again_with_its_signed_manifest_hash`, on each release's sample.
