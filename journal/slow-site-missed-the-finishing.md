# A slow site missed every finishing round

**Found by** an independent test of the rounds. At continuous pace, a site that needed 4 s where four others needed a fraction of one was in none of the finishing rounds. The head was calibrated without a fifth of its subjects, and got the `sites` mismatch.

**Cause.** After two slow rounds, a site gets a backoff, in which no round waits for it. That costs a training round little, but the finishing rounds are few and short, and their result lasts.

**Fix.** A finishing round's plan has `slow_site_seconds` equal to its deadline. It takes no site for slow or for a straggler, and ignores a backoff that slowness has caused. A site that misses that deadline too keeps its backoff.

**Cost.** Each finishing round lasts as long as its slowest working site. One that never finishes costs a deadline per cycle. A new leader does not know which backoffs came from slowness, and keeps them.

**Tests.** `tests/cluster/test_slow_site_calibration.py`, which fails at f8a8f8d4, and `test_a_finishing_round_waits_for_a_slow_site_in_its_backoff_and_for_its_deadline_once`.
