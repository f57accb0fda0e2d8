# A rotation installed a secret that copies of `admin/` had

**Found by** an independent test of the operator's tools. A rotation had failed earlier, and had left `ca.key.new`.

**Cause.** Any pending secret was reused, which is how an interrupted rotation is finished.

**Fix.** The command finishes the pending rotation and then makes another. Discarding the pending secret would be
unsafe: its publication may still arrive, and replicas may have certificates from it.

**Cost.** A repeated rotation takes twice as long.

**Test.** `test_a_rotation_that_is_interrupted_after_any_change_is_finished_by_repeating_it` has the same interruptions
as before, and now also requires another secret than the pending one.
