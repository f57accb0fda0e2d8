# Key holders on very slow links counted as lost

**Found by** an independent test of the core.

**How it showed.** With every site capped at 32 kbit/s, each training round was refused while the answers were being uploaded.

**Cause.** The timeout assumed 100 kbit/s.

**Fix.** It allows twice the time at the rate in each key holder's receipt, up to the round's deadline.

**Cost.** A round waits longer for such a key holder that hangs.

**Tests.** `test_a_round_waits_for_key_holders_on_links_below_100_kilobits` and `test_the_answer_timeout_covers_the_key_holders_own_links`.
