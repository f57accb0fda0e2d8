# One accepted setting ended every replica, at every start

**Found by** two independent tests, of changes to a running federation and of the documented limits.

**How it showed.** After `training.encoder_noise = 1e30`, or `codec.downlink_bits = 0.01` with 42 codes, all replicas exited with "invalid RoundPlan", and no `apply` could undo it.

**Cause.** msgspec checks bounds only when it decodes. The leader committed a plan with a derived value out of range, and every reader's `FormatError` was fatal. `0.01 * n / n` can round below 0.01.

**Fix.** The leader decodes each plan and manifest before it stores them. An invalid plan opens no round, and raises an alert that names the value; an invalid manifest refuses its round. A stored plan that does not decode
refuses its round as an outdated one does. The rate is computed without that rounding.

**Failed attempt.** A trial plan inside `apply` accepted 1e30, because the noise leaves its range only at the low rate of a later round. It was removed.

**Cost.** One more decoding of each plan and manifest. **Tests.** `tests/coordinator/test_invalid_plans.py`.
