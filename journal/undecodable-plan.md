# One accepted setting ended every replica, at every start

**Found by** two independent tests, of changes to a running federation and of the documented limits.

**How it showed.** After `training.encoder_noise = 1e30`, or `codec.downlink_bits = 0.01` with 42 codes, all replicas exited with "invalid RoundPlan", and no `apply` could undo it.

**Cause.** msgspec checks bounds only when it decodes. The leader committed a plan with a derived value out of range, and every reader's `FormatError` was fatal. `0.01 * n / n` can round below 0.01.

**Fix.** The leader decodes each plan and manifest before it stores them. An invalid plan opens no round, and raises an alert that names the value; an invalid manifest refuses its round. A stored plan that does not decode
refuses its round as an outdated one does. The rate is computed without that rounding.

**Failed attempt.** A trial plan inside `apply` accepted 1e30, because the noise leaves its range only at the low rate of a later round. It was removed.

**Cost.** One more decoding of each plan and manifest. **Tests.** `tests/coordinator/test_invalid_plans.py`.

## After the setting is reverted

A later run of the same script saw no version within 20 s of the revert, and no replica had exited. It had three causes.

| Cause | Change |
|---|---|
| A value that can only stall or spoil a cycle was still accepted | federation.toml allows an `encoder_noise` of at most 1,000. Stored settings keep their range, so that they open |
| A cycle at a noise of 1e6 learned nothing of a product of two codes (skill -.004), and the revert started no other | A training setting that changes after the last training round starts a challenger, with the reason `settings`. A rise of the noise alone does not, because that cycle would only reveal more |
| An ended cycle [idles](idling.md), and the script expects versions for ever | None. That is the intended behavior |

A change during the training rounds applies to the rest of them, and starts no cycle.

A related report was a cycle that ended `converged` without a head, because the larger of two sites had stalled. The heads were rightly `stale`, and the site's return trained them. Only `cycle.state` was wrong, and is now `incomplete`.
