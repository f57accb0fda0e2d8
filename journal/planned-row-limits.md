# The plan limits a site's rows, and the CPU no longer changes the model

This entry replaces the row budget of [fast-round](fast-round.md) and [integer-kernel](integer-kernel.md).

**Found by** two runs of 10 million stays (J-27): `peak_lactate` ended .038 below boosting on Zen 3, and .009 on Zen 5. A site timed itself, and shrank first its batches and then
its heads' sample until the round fitted the target time. Which of the two cost the quality was unknown. On fast cores, the heads' sample and the validation took half of a large site's time.

## The cause

One run each of "small" in process, with masks and noise: 12 sites of 25,000 stays from the `large` generator (seed 702, 20,000 codes), three tasks and 40 steps. Cells are the R² of `length_of_stay` / `peak_lactate`.

| Batch, head sample | Version 4 | 6 | 8 | 10 | 14 |
|---|---|---|---|---|---|
| 256, 4,096 | .347 / .429 | .371 / .469 | .384 / .482 | .392 / .495 | .394 / .502 |
| 256, 400 | .348 / .428 | .368 / .466 | .377 / .479 | .392 / .491 | .393 / .500 |
| 128, 4,096 | .310 / .389 | .349 / .438 | .360 / .463 | .380 / .483 | .396 / .501 |
| 64, 4,096 | .308 / .378 | .300 / .378 | .330 / .403 | .365 / .457 | .380 / .480 |

**The batches were the cause.** At 128 rows learning lags by two rounds. At 64, the budget's floor, it falls back in between and ends .014 to .022 lower. I had hoped to halve these batches for the round's goal.

## The design

`updates/row_limits.py` decides from the plan alone, so a site sends the same update at any speed, and a federation in one process has the limits of a cluster. The fixed pace has none, and a whole cycle of "small" there has the same model hash as before.

- **Batches** are those that a typical core trains in the target time: 96 rows of "40m". They still cover the median subject's site once, so larger cohorts keep 256. The limit counts the subject minimum's rows; 258 rows had cost a ninth tile of 32.
- **A task of over 16 sites has a smaller head sample**, down to 1,024 subjects at 64 sites, and as much fewer validation rows. Every validation subject stays, with its bound and its noise. Finishing rounds, validation rounds, an incumbent's report,
  the label check and evaluations are unchanged, and so are the model cards. A sample's noise grows with its expansion as [before](sample-taken-for-the-site.md).
- **A site's sample grows with its share of the task**, and is full from a quarter.
- **A round with added steps waits twice its target time for a slow site.** Otherwise a few cores that are three times as slow, and that can no longer shrink their work, would be left out.

## What the limits cost

One run each of "small" with these limits imposed, masks and noise. Cells are the mean score in thousandths, of all tasks / of the first five, which on the synthetic cohorts are the common ones.

| `hospital-holdout` 703, whose largest site has 18,106 subjects | Version 5 | 7 | 9 |
|---|---|---|---|
| No limit | 746.9 / 783.7 | 761.4 / 792.8 | 769.2 / 796.9 |
| Batches of 96 | 745.9 / 781.9 | 762.5 / 792.9 | 770.5 / 800.2 |
| And 1,024 subjects at every site | 744.4 / 777.6 | 761.6 / 787.1 | 769.1 / 793.6 |
| Or a full sample from an eighth of the task (d683d060) | 747.7 / 782.6 | 763.5 / 791.9 | 771.7 / 799.0 |
| **Or from a quarter** | 746.7 / 782.2 | 764.7 / 792.4 | 772.0 / 798.2 |

One size for all sites failed: `mortality` lost .006 to .017, because the largest site's noise dominates the sum's. An eighth costs a site of 6,700 subjects 0.55 s more than a quarter, for no clear gain.

| Batches of 96 and 1,024 subjects at every site, against no limit | Version 5 | 8 | 12 |
|---|---|---|---|
| `default` 701, all tasks | 795.9, 798.9 | 808.5, 809.1 | 814.6, 814.9 |
| `natural`, 120 sites of real data, all tasks | 739.7, 739.7 | 749.0, 744.6 | 754.6, 754.2 |

Version 6 of `default` already differs by only .0003. These are not three paired seeds of the final rule, and none has "40m". The former budget was not compared: its result depends on the machine.

## A site's time

CPU seconds of one "40m" round with the default policy and the whole cohort's plan, until the delta / in all. Three alternating runs of f8a8f8d4, without its budget, and of this with the [stored activations](stored-activations.md).
The core was a Zen 4 on an overloaded machine. The limit counts only the 8-bit products, at one instruction per cycle and 3.4 GHz: 0.18 ms for a row's forward pass, and as much for its backward pass.

| Site | Rows, trained + scored | Before | After | Limit (calculated) |
|---|---|---|---|---|
| `hospital`, the smallest | 352 + 153 | 0.65-0.82 / 0.78-0.96 | 0.52-0.67 / 0.65-0.82 | 0.14 / 0.15 |
| The median | 542 + 361 | 1.00-1.09 / 1.22-1.30 | 0.74-0.85 / 0.95-1.13 | 0.21 / 0.26 |
| 1,027 subjects | 1,792 to 937 + 1,091 | 2.5-3.2 / 3.0-3.8 | 0.9-1.5 / 1.2-2.0 | 0.35 / 0.53 |
| The largest, 6,707 | 2,669 to 992 + 5,219 to 2,630 | 3.4-3.7 / 5.3-6.7 | 1.0-1.1 / 2.1-2.2 | 0.37 / 0.83 |
| 10 million stays, the smallest | 1,323 + 2,429 to 2,103 | 2.8-3.4 / 3.9-4.8 | 2.4-3.0 / 3.3-3.8 | 0.5 / 0.9 |
| The median, 14,927 | 10,371 to 10,272 + 21,308 to 6,698 | 14.6-16.5 / 23.3-26.5 | 9.6-11.7 / 12.5-15.2 | 3.7 / 4.9 |
| 166,271, with a task of 12 sites; not alternating | 10,382 to 10,272 + 23,833 to 10,488 | 14.3-17.7 / 24.6-28.2 | 10.1-12.1 / 14.3-17.5 | 3.7 / 5.6 |

By themselves, the smaller samples take the median large site's heads from 6.5-7.4 s to 1.8-2.3 s, and its validation from 2.2-2.5 s to 0.9-1.3 s. The former budget also gave smaller batches to ordinary sites at 1 Mbps, so their gain in a cluster is less than the table's.

## What stands in the way

**A round of 8.4 s with 10 million stays is out of reach on these cores.** The 10,240 rows of the local steps take 3.7 s at the instructions' peak and about 10 s here, 80% of it in the kernel, and a slow link's upload follows them. Fewer rows cost rounds, as above.
No other part has over 3%. The passes over all weights, for the pending change and the 8-bit copy, take about 0.05 s before the delta.

| Not built | Why |
|---|---|
| Batches in proportion to a site's weight | The sites at the weight's cap are last, and keep theirs |
| Full batches on fast links, which have time | The update would depend on a measurement again, for under .001 |
| A faster load | 166,271 stays take 129 CPU seconds, half of that on one thread, and no step has a fifth. `launch` had pinned each site to one core, and now divides a machine's cores among its sites |

The site of 950,000 stays was not profiled. AVX2 still rounds activations to 7 bits where VNNI has 8, and a site that reaches the round's deadline still stops its steps.

**Tests.** `tests/site/test_row_budget.py`, in which a slow site's update now equals a fast one's bit for bit, and `test_a_round_with_added_steps_keeps_waiting_for_a_slow_core`.
