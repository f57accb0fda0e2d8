# Correct sites were flagged and suspended

**Found by** independent tests of the masked round, of scale, of changed settings and of custom encoders, on release 0.3.1.

**How it showed.** A site that ran the unchanged program was reported as faulty, had rounds refused, and was suspended, in five ways:

| Site | Limit that it crossed |
|---|---|
| Small and without a positive, in round 1. On PhysioNet 2019, 14 of 14 partitions flagged 1 to 10 sites | The coordinator suspended from 1 times an estimate of the largest delta. The site scaled down only from 3 times |
| The only one without a privacy budget, after an absence | The range of tensors that nobody had trained had shrunk to 10⁻⁶, so its residues wrapped and looked random |
| 720 label rows per subject | Its count of rows was compared with a limit for capped counts of subjects |
| A custom encoder whose last layer starts at zero | The training head's delta grows as the embeddings shrink, and its limit was a constant |
| `training.step_count = 200` | The same delta grows with the steps |

**Cause.** The site and the coordinator had separate limits, each fitted to measured sizes. The coordinator also judged noisy samples, relative to the other sites and to a range that
could be wrong. Nothing made a correct site satisfy any of these tests.

## The fix

One module, `aggregation/limits.py`, derives the limits from a site's assignment, and both sides call it.

1. Training ends by clipping the encoder's delta and the training heads' deltas to their limits. That raises no flag.
2. A site flags its update only for a result that training cannot give: a count above its subjects, a gradient above the sum of its subjects' bounds, or an encoder delta above the sum of the largest
   normalized steps and the noise. The noise has no natural bound, so the optimizer clips it.
3. The site states, for each segment, the power of two that bounds its residues *before* the modulus, and scales the segment down if that would exceed the limit. A range that is too narrow therefore only
   [refuses the round](wrapped-sums.md).
4. The coordinator checks that the bound is within the limit, and that the residues are within the bound. Under masks the site proves both to the key holders. A correct site passes with certainty.

### The proof

The samples could not stay. They [leaked](single-sites-under-masks.md), and they [missed faults](faulty-updates-committed.md).

| Design | Verdict |
|---|---|
| The same samples, with one limit for both sides | At 8 bits, the limit of one site among 8 is 35 to 400 units, and random residues have an RMS of 74. It would find nothing (calculated) |
| More noise and more samples | The noise must stay below about 30 units. That is 4 times such a site's residues, so 64 samples reveal as much as 4 exact ones in each round (calculated) |
| Clipping each site to the round's range | No wrap, but it biases learning whenever the sums grow, and removes part of the shared noise. Not built |
| A check by the site alone, or known test values in each update | It trusts the faulty site's code, and one site that evades it halts training |
| **A zero-knowledge interval proof** | Chosen |

The proof needs only linear openings of masked values, so the site can supply them. The coordinator opens the masked trials, and each key holder removes the masks: two
from its own seeds, and the third from the envelope, checked against a public hash. The encoder has 96 sampled coordinates and 32 checks of the pads. A task has 12 randomly signed sums of all of its terms, and 4 checks.

The proof accepts a window of twice the stated interval. So at 8 bits it says nothing about a bound of 64 or more. Faulty residues of such a site make the sum overflow, and in the follow-up's
wider range its bound is low enough.

## What an independent check of the first version found

| Find | Change |
|---|---|
| The coordinator verified the proof, and so had each bound. Over 12 rounds those told the small sites without a positive from the others | Only the key holders get the bounds. They know the class counts anyway |
| Every large delta was clipped without a flag, so a site whose training was 1,000 times too large was no longer named | The bound of step 2 |
| A site with a privacy budget was flagged once its data had grown twelvefold, because its count is released only once | It scales its released sums to that count. That uses no data |
| At `clip_factor = 1`, the sampling error of a site of 200,000 subjects exceeded the limit of its norms | The limit is twice the sum of its subjects' bounds |
| A site that misstated one stream had every round refused, because the first pair of answers, with one objection, decided the reason | A pair that agrees on a faulty site decides |

## Cost

- A faulty delta of up to about 8 to 20 times the limit cannot be told from extreme valid data. It is clipped to the limit, and is not flagged. On four cohorts of 8 to 240 sites, no correct delta exceeded .46 of its limit.
- A key holder learns the size of each segment to a factor of two.
- A site that overstates its bound is judged only by the limit, which is wide. That is a crafted update, which the fault model does not cover.
- An update grows by about 1.5 kB and 1.2 kB per task, a key holder downloads about 0.7 kB more per segment (both calculated), and an answer loses its samples (42 kB at 240 sites). Updates have format 4, answers 2, envelopes 2 and plans 6, so every site must upgrade.

**Tests.** `tests/masking/test_correct_sites.py` and `tests/masking/test_range_proofs.py`.
