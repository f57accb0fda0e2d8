# A site that was newer than its replicas was told to upgrade

**Found by** an independent test of the operator's tools.

**How it showed.** A site of 0.4.2 at a replica of 0.4.1 printed "too old for the federation ... Upgrade it to mtfed 0.4.1 or later".

**Cause.** A release announces only its own plan version, and a replica takes the lack of its own for an older site.

**Fix.** The site reads the required plan version from the refusal. If that is below its own, it says that the replicas need the upgrade. A fix in the replica could not reach the released ones, which are those that send the message.

**Cost.** The message's wording is now part of the protocol. `mtfed status` still shows such a site as `outdated`.

**Test.** `test_a_site_that_is_newer_than_its_replicas_is_told_so` in `tests/formats/test_upgrade.py`, which runs 0.4.1.
