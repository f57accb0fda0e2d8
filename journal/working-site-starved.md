# A working site was left out of every round

**Found by** an independent test at the stated limits, and by a failure of `test_a_site_with_long_batches_returns_from_its_backoff` in CI.

**How it showed.** A site with 100,000 stays and tasks of 32 classes needed 40 s of a deadline of 510 s. The round was sealed after 27 s without it, and three heads were stale. With 15 such tasks that happened in every round.
In CI, a site that needed 15 s was taken for stalled once, and then missed 912 rounds.

**Causes and fixes.** Five rules could each starve a site that delivers by the deadline.

| Cause | Fix | Test |
|---|---|---|
| A stall was 10 s without a progress call, and several loops have none | The CPU time of the compute thread counts as progress, until the round's deadline. So does that of the other threads, from a tenth of a core | `test_long_computations.py`, `test_stall_detection.py` |
| The timeout adapted only in training, and only up to 60 s. A slow file server stalled every round | It adapts to the longest pause of a load too, up to 10 minutes. A first stall starts no backoff | `test_a_pause_that_recurs_in_every_round_is_a_stall_only_once`, `test_only_a_repeated_stall_starts_a_backoff` |
| No round waited for a reload of over 10 s, so a site whose files change often was in none | A reload is awaited like training. A first load is not | `test_a_round_waits_for_a_reload_but_not_for_a_first_load` |
| The round after a backoff waited until its deadline, but the site spent the start of it on a closed round. That miss began a backoff four times as long | Such a miss does not count while the delay shrinks, so the next round waits too. The site also checks for a closed round after its last batch | `test_a_site_that_cannot_interrupt_a_closed_round_is_awaited_until_it_has_caught_up` |
| At continuous pace, the round after a slow site's backoff dropped it as slow again, for ever | From the fourth miss on, that round waits as at the fixed pace | `test_a_site_that_is_always_slow_is_awaited_until_the_deadline_after_its_longest_backoff` |

The CI failure had the first and the fourth: the only round that waited for the site ran to its deadline of 25.5 s. That the site was still busy with a closed round then is inferred from the code, not from a log.

| Option that lost | Why |
|---|---|
| A progress call in each of the loops | The next loop, or a custom encoder, lacks one again |
| Await a stalled site until the deadline | A hung mount would cost 510 s where it costs 10 s |
| The CPU time of all threads, from 2% of a core | Built first. Background work ended a blocked read's pauses, each of which doubled the timeout, so `test_a_blocked_read_is_shown_at_the_site_and_delays_no_round` never saw `stalled` |
| Every `round_seconds`, one round waits for all slow sites | Not built. It needs state that a new leader lacks, and a second kind of backoff. The miss count is already replicated |

**Cost** (calculated). An endless loop holds one round until its deadline, where it held 10 s, and is `stalled` from then on. A large site's nightly reload delays one round by its length: 9 to 67 s in docs/data.md.
A site that is always slow delays one round by its training after backoffs of about 170 times the time for which a round waits for it in vain. The replicas' reports have two new fields.

**What remains.** One call that holds Python's interpreter lock for over 13 s stops the heartbeats, and cannot be told from a paused process.
