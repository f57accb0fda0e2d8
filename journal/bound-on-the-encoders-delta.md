# What a bound on one subject in the encoder's delta costs

**Problem.** A task's sums have noise of twice the largest effect of one subject. The encoder's delta has no such bound, because [the later local steps, their preconditioner and the counts of rare codes](subject-exposure.md#a-bound-on-a-subject-in-the-encoders-delta) depend on the subject too.

**How far the noise is from that.** In round 4 on `hospital` (24 sites, seed 22, "small"), one positive of the rare task was made negative, three times at each of its seven sites, without noise and with the same seed.
The unit is the RMS of the noise in one value of the encoder's sum, and the aim is at most 0.5.

| Norm | Measured |
|---|---|
| The label's effect, at five sites | 0.7 to 6.6, with a median of 1.7 |
| At the two largest sites | 44 and 62, almost the same for each subject. The changed class count probably changes which rows are drawn |
| A site's whole weighted delta | 34 to 158 |

## Options

Each cell is one measured cycle. The real data is PhysioNet 2019 at 12 natural sites, scored on tuning subjects.

| Design | Is it a bound? | Cost |
|---|---|---|
| Clip each site's whole delta | Yes, of twice its norm | It needs 400,000 times the noise's variance (calculated). Not run |
| The present steps with 174 times the variance, which covers the 6.6 | No | `hospital`: the mean AUROC falls from .836 to .801, the rare task from .824 to .756, and both R² by .10 to .11 |
| One gradient in each round, clipped per subject, with a public preconditioner. This is the trainer of a privacy budget, with a twenty-fifth of the next row's noise | Yes, but without the noise that covers it | Real data: kidney injury -.003, hourly sepsis -.030, sepsis after 24 hours -.042, and R² -.083. Sepsis within 12 hours falls from .693 to `no_evidence` |
| That, with noise of twice the joint bound of a round's terms, in a sum of six sites | Yes | -.010, -.038, -.057 and -.089, and also `no_evidence` |

Most of the cost comes from the bound, and not from its noise. That trainer changes only the input layer, takes one step in a round, and has no linear path, so these rows do not separate those three causes. A trainer that clips each subject in every tensor and every step was not built.

**Decision.** None is the default, because each loses many times the .005 that a rare task may lose. The last design is what a [privacy budget](differential-privacy.md) gives a site, with an account over all rounds. The known issue and its expected-failure test stay.

## Why one label moved the largest sites' deltas by 44 and 62

It is the difference of two random samples. Round 4 of seed 11 repeats the measurement, with four secret seeds at each site.

| Subjects, positives | One label | Draws with the same row | Another seed, with the same labels | One label, with the class's subjects drawn by a key of each |
|---|---|---|---|---|
| Five sites with 6 to 25 positives | 1.1 to 5.9 | All | 25 to 53 | 1.1 to 3.8 |
| 4,270 and 74 | 55 to 67 | 99.6% | 171 | 2.8 |
| 22,132 and 77 | 67 to 75 | 99.6% | 220 | 52 |

The class minimum adds 11 random positives to the batches. `Generator.choice` picks them by their position in the class, so with one positive fewer it picks others, and the two deltas differ by those rows and by all that follows from them.
Another seed moves the delta three times as far, and the four differences at either site have no common part that they can resolve. An observer does not know the seed. Keyed draws would not change the delta's distribution, so the sampling stays as it is.
The 52 with keyed draws is one draw, and is not explained. A site of that size draws about a tenth of its subjects, so a drawn one weighs several times as much.

## A second attempt: clipped errors

In the encoder's gradient, each row's centered error was clipped to a quarter of its task's limit, and the noise had 9 times its variance. The steps, the heads and the linear paths stayed as they are.
One label then moved the delta by 0.12 to 0.31 at the five sites, which meets the aim, and by 8 and 10 at the two whose rows differ. That is a measurement of ordinary subjects, and still no bound.

On the 12 natural sites with seed 61, the mean test score fell from .752 to .731. `sepsis_after_24h` lost .039, `sepsis_next_12h` .034, `record_over_48h` .021, and the others .005 to .014.
It is not in the tree: it proves nothing, and costs a rare task seven times what it may lose. The expected failure stays.
