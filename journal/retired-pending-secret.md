# A leftover `ca.key.new` locked everybody out

**Found by** an independent test of the operator's tools. A copy of `admin/` that `cp -a` refreshed kept the pending file of a rotation that
had since been finished. Its next `rotate-authority` installed certificates of that retired CA, and every site and command failed.

**Cause.** Any `*.new` file counted as an unfinished rotation. Only a restore compared it with the chain of rotations.

**Fix.** One function reads the three pending files, and ignores a secret that the chain has retired. So `replace` does not trust that CA
either, and a retired token or signing key is not published again. A test of this fix found that a leftover equal to the installed CA then survived a
restore and was trusted twice, which made `rotate-certificates` fail. That one is ignored too.

**Test.** `test_the_pending_files_of_finished_rotations_put_no_retired_secret_in_force`.
