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

## Replaced

This fix gave unchanged values new noise, and did not cover two running copies. [The values now key the noise](noise-keyed-by-values.md).
