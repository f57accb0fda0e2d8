# Partial sums failed in every round without training

**Found by** an independent test of the core, which paused one of five replicas.

**How it showed.** Each validation round took 15 s in place of 2 s, for as long as the replica was silent.

**Cause.** A replica asked its peers for partial sums by the hash of the plan, which it computed by encoding the decoded plan. Without training, the plan stores `downlink_bits` as the integer 32, which decodes as 32.0 and then has other bytes. No peer had a plan of that hash, so the replica fetched whole updates, but only after every peer had failed or timed out. Nothing reported that fallback.

**Fix.** The collector takes the round's record, and uses its `plan_hash`. No other code hashes a decoded plan. A fallback in three consecutive rounds raises the alert `partial_sums`, which ends after a round without one.

**Cost.** None. No format changed.

**Tests.** `tests/site/test_plan_hashes.py`, which was an expected failure, and `tests/coordinator/test_partial_sum_alert.py`.
