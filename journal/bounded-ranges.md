# The size of the encoder's sum refuses no round

This replaces the retries of [wrapped sums](wrapped-sums.md). Figures are measured in one process unless marked, with masks, noise and the learning rules of 0.4.3 on both sides.
"40m" has 4,096 gates here, with rescaled steps, and the same 400,000 coefficients as the full one.

## The problem

Fault-free runs of unchanged 0.4.3 had rounds refused with `implausible_sum`. I recorded each site's delta and each block of the sum.

| Cohort | Refused rounds | Sum's RMS over the expected one | Blocks over the limit |
|---|---|---|---|
| `hospital` 3, 240 sites, "40m" | 1 and 3 | 0.58 and 0.67 | 2 and 1 of 98 |
| 4,096 Zipf codes, 12 sites, "small" | 1 and 2 | 3.6 and 0.88 | 383 and 1 of 389 |
| `hospital` 7, 6 sites of 250 subjects, "small" at 8 bits | 1 to 3 | 12.6, 2.9 and 0.84 | 43, 18 and 1 of 43 |

So there were two causes. **The first range was a guess**, and the true sum varies 20-fold between cohorts. **Blocks were uneven**: each was rotated by itself, so a few common codes' rows overflowed a sum that was well inside its range.

## Options

| Option | Verdict |
|---|---|
| Sites clip so that the sum cannot wrap, in every round | The sum of the sites' RMS is 2.6 to 12 times the sum's RMS at 240 sites, and the largest site has 3 times the mean. At 8 bits the sum would have 1 to 4 units beside a rounding error of 5, where it has 15 beside 6 (calculated). Tighter clipping biases learning and removes shared noise. Not built |
| 16 bits in every round | Twice the bytes, or half of the coefficients in every step. Not built |
| Measure within the round | A second exchange with every site and the key holders, about 1.5 s a round (calculated). Not built |
| A wider first guess, and omit a wrapped sum | The third cohort would lose its first step, and the next unknown one too. Not built |
| **Mix the blocks, bound the first range, measure the others** | Chosen |

## The design

1. **Mixing.** Each block is rotated, dealt out to all blocks and rotated again. Only the total energy then matters. This removes the second cause, and the range no longer follows the largest block: with 4,096 codes the sum uses .75 of the planned RMS, where it used .37.
2. **A bounded round.** Sites already clip their delta's RMS to a limit that the coordinator derives too. By the triangle inequality, the sum's RMS is at most the weighted sum of those limits, for any number of sites or codes and any learning rule.
   That bound is 17 to 64 times an ordinary sum, so it needs 16 bits. An 8-bit federation sends one coefficient of each pair. The others get no step in that round, so a zero row stays zero.
3. **Measured rounds** follow the previous sum, and the range falls by at most half. A sum is accepted up to .4 of half of the modulus, where 1.3% of its values wrap, which adds about as much noise as the rounding at 240 sites does (calculated). That is 2.4 times the planned size, and more with under 32 sites.
4. **Otherwise** the round commits its heads without the encoder's sum, and the next one is bounded. This cannot be excluded at 8 bits: the rounding alone can reach the modulus with 128 sites.

A faulty site whose garbage wraps the sum is found by its range proof in the bounded round that follows, so it now refuses one round fewer.

## Results

Mean test score over the tasks, with one run per cell. No run of the new code had a refused round or a wrapped sum.

| Cohort | Code | Refused rounds | Version 2 | 4 | 6 | 8 |
|---|---|---|---|---|---|---|
| `hospital` 3, 240 sites | 0.4.3 | 2 | .683 | .774 | .796 | .803 |
| | New | 0 | .678 | .778 | .801 | .806 |
| `default` 4, 240 sites | 0.4.3 | 0 | .748 | .798 | .813 | .817 |
| | New | 0 | .741 | .797 | .814 | .817 |
| 4,096 codes, 12 sites | 0.4.3 | 2 | .561 | .611 | .604 | .607 |
| | New | 0 | .565 | .617 | .611 | .611 |

The halved first step costs up to .007 at version 2, and nothing that is measurable from version 4 on. The next table has six seeds each, "small" at 8 bits and 15% of the sites absent. Cells are the mean at version 4 / at the cycle's end.

| Code | PhysioNet 2012, 12 sites | `hospital` 7, 6 sites | Refused rounds |
|---|---|---|---|
| 0.4.3 | .794 / .800 | .507 / .565 | 20 |
| Mixing, and a bounded round with all coefficients in twice the bytes | .795 / .800 | .527 / .564 | 0 |
| Half of them, times √2, which keeps the norm | .793 / .801 | .525 / .560 | 0 |
| Half of them, times 2, which is unbiased | .792 / .802 | .530 / .562 | 0 |
| **Times √2, and the wider range for few sites** | .794 / .802 | .526 / .565 | 0 |

The standard error is about .001 on the first cohort and .005 on the second. After three seeds the halving seemed to cost .002 on the first; the next three reversed that. The factor √2 stays because the next range is measured from the same values.

- **Bytes.** A measured round has the same. The bounded one has 0.8 kB more for its wider proof, and up to 4 kB of padding: 425,284 against 424,481 with "40m".
- **Time.** The second rotation raises the encoding of 400,000 coefficients from 7.3 to 10.6 ms, and the decoding from 1.3 to 2.5 ms. The bound takes 0.12 s at 5,000 sites, once a cycle.
- **Real processes**, 5 sites with 4,096 codes: 0.4.3 refused 2 rounds before version 4, and the new code none.
- **Random federations** of 1 to 12 sites, with budgets and up to 30% absent. With the former cap of 1.4 on a small federation's extra range, one of about 550 rounds wrapped, at two unmasked sites of which one had a budget. Without the cap, none of 1,083 did.
- **5,000 sites** ran only as synthetic deltas through the codec. **50,000 codes** did not run, because a schema has at most 4,096.

**Tests.** `tests/aggregation/test_ranges.py`.

## What remains

One refusal needs no fault. Before the key holders have answered for a task with 13 or more sites, the plan assumes that it meets its class minimum, so that small sites train the encoder from the first round.
If it does not, that round is refused with `below_class_minimum` and repeated at once. Releasing any part of it would expose those labels, and assuming the opposite would keep the small sites out of every federation's first step.
