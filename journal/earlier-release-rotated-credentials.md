# An earlier release could rotate a cluster's credentials

**Found by** an independent test of the operator's tools.

**How it showed.** `rotate-token` and `rotate-signing-key` of 0.3.1 succeeded on a cluster of 0.4, although the changelog says that earlier commands can change nothing. That `rotate-token` voids no invitation of the token's thief.
No change was applied twice: a trust record commits only at its own generation.

**Cause.** Earlier commands are refused for lack of the command log's header, which a rotation does not need.

**Fix.** A replica installs a file or publishes a record only with the header `Mtfed-Rotation: 2`.

**Cost.** The rotations of 0.4.0 to 0.4.2 send the same requests as those of 0.3.1, so they are refused too. A refused command leaves its `*.new` file, like an interrupted one.

**Test.** `test_an_earlier_release_rotates_no_credential` in `tests/formats/test_upgrade.py`, which runs 0.3.1.
