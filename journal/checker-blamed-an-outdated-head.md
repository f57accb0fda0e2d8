# The checker reported the release of an outdated head

**Found by** a run of `test_p6_losing_one_key_holder_at_any_step_refuses_no_round` on a busy machine.

**How it showed.** A site that had lost its state missed a cycle's last round, so two heads missed their quorum. It was back for the validation round, and the checker reported that each answer broke P6.

**Cause.** The checker took every stale head for one below its quorum or class minimum. An [outdated head](outdated-head-called-converged.md) meets both, and stays stale until it is trained again.

**Fix.** Its release is a violation only below the quorum, which the checker counts by itself, or below the class minimum.

**Cost.** None.

**Test.** `test_only_an_outdated_head_may_be_released_although_it_is_stale`.
