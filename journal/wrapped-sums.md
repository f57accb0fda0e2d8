# Wrapped sums were committed, and others refused for ever

[Bounded ranges](bounded-ranges.md) replaces the refusal and the retries below.

**Found by** independent tests of the masked round and of scale, on release 0.3.1.

**How it showed.**

- When four ordinary sites joined three with a privacy budget, a version was committed from a sum of which 14 of 46 blocks were uniformly random.
- A pilot with 8-bit updates and few subjects, such as "40m" at 3 sites of 20 stays, had every round refused with `implausible_sum`, and stayed at version 0.

**Causes.** The overflow test took the RMS over all blocks, although each block is rotated and wraps by itself. And the wider range of a retry was 4 times that of the *base version*, which a refusal does not change.

**Fix** (`aggregation/ranges.py`).

- Each block is tested. Its RMS may be .27 of half of the modulus, at which about one of its 4,096 values wraps. The former .45 allowed 3% of the values of every block.
- The refusal carries the next range, which the round's record keeps until a version commits. It is derived from the refused round's range: twice that for a tensor whose blocks are too full, and 4 times
  for one whose blocks are about uniform. A [site's limit](correct-sites-named-as-faulty.md) is finite, so some range fits every sum. The round is repeated at once, at either pace.
- The next range follows a tensor's largest block, not its mean. Otherwise the stricter test would refuse every round of an uneven tensor.

**What went wrong first.** With only those changes, 8-bit federations lost their first round, and small ones lost later rounds too. The largest block of round 1 had 1.9 to 2.0 times the expected RMS on
`default` at 24 and 240 sites and on PhysioNet 2012 at 20 sites, with "small" and "40m", and the limit is 1.6. Later rounds had 0.4 to 1.5. So the first 8-bit range is twice as wide now, and a
federation of fewer than 32 sites gets up to 1.4 times the range. A factor of 2 there raised the rounding error of 6 sites to .23.

**Cost.** At 8 bits the largest block is about 1.3 times the median one, so the rounding error at 240 sites rises from about .3 to .4 of the sum's RMS (calculated). Nothing changes at 16 bits.

**Tests.** `test_the_range_widens_until_the_sum_fits` and `test_one_wrapped_block_refuses_the_round_and_later_ranges_fit_it` in `tests/aggregation/test_codes.py`.

**A lead that did not reproduce.** One coefficient might give its block equal values, which would all wrap to a small one. The rotation has two rounds of signs, so they are unequal. `test_one_coefficient_cannot_wrap_its_block_unnoticed` tries 245 sizes at each bit count, and all are refused.
