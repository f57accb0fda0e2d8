# A migration that waited for a quorum committed empty versions without end

**Found by** an independent retest of deferred migrations. No release has it.

**How it showed.** At continuous pace, with one of a task's two sites stopped, removing a code gave 6 to 10 versions a second until the site returned. `status` said only that a challenger trains.

**Cause.** Such a challenger stays in the comparison phase without a timeout, and only an ended cycle could idle.

**Fix.** `LearnerState.awaits_migrated_heads` counts as quiet. A returning site requests a round, as in any idle federation. An alert names the tasks, which needs no new field. A version with a step resets the count of quiet rounds; otherwise a promotion in one of the timed rounds would idle before any validation.

A timeout was rejected: a promotion would remove a served head, and a discard would undo the operator's change.

**Tests.** `tests/cluster/test_migration_idling.py`, and `test_a_promotion_in_an_idle_federation_is_validated_before_it_idles_again`.

**A regression of this fix.** A second retest found that the wait for a task without a served head idled too, so its timeout of 12 rounds took about 90 minutes. Idling now starts only after those rounds (`tests/learning/test_migration_timeout.py`).
