# Two updates for one round had the same noise

**Found by** a reading of every use of noise, from an independent test's lead.

**How it showed.** A site's policy and data changed during an upload without masks, so it answered the round again. The two updates had identical noise, which cancels in their difference.

**Cause.** The noise depended only on the site's seed, the round and the model.

**Fix.** An update that is no longer sent stays on disk until its replacement is stored, and its digest keys the replacement's noise.

**Cost.** One more file lookup in each round.

**Test.** `test_the_second_update_for_a_round_has_new_noise`.

## The other paths

| Path | Result |
|---|---|
| A budget's noisy sums of a refused round without masks, in the first masked round | Not reused, because the directive differs. `test_the_first_masked_round_repeats_no_noise_of_a_refused_plain_update` now requires that |
| A budget's noise on two values | The values are in its key |
| A budget's releases by two copies | [Charged once](budget-of-two-copies.md), and fixed |
| Masks | Every update has new seeds, and at most one update of a site is unmasked in a round |
| A refused round, or a restore | The next round has another number |
| The offsets of validation reports | Constant by design, against averaging |

## Open

Two running copies of a state directory know nothing of each other's update. Without masks and without a budget, they add the same noise to different data. So does a site that loses `update.msgpack` during an upload.
`test_two_running_copies_with_different_data_have_different_noise` is an expected failure. No fix was built:

| Option | Obstacle |
|---|---|
| A random key for each process | A cluster would no longer give the model hashes of the in-process round |
| The values in the key, only without masks | Masks would change the versions' bits |
| The values in the key, always | It should work. But it draws all noise anew, so every learning result needs a new run, and comparisons of two devices or of a faulty and a correct site could no longer pair their noise |
