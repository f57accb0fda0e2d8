# 50,000 codes, and a round at a large site

## Problem

A batch had 14 channels for every code (717 MB at 50,000 codes), and every code had six rows of the input layer, all
of which were sent: 19 MB for each update of "small" (calculated). A round also sorted and hashed all of a site's rows
several times, and an hourly task has 47 rows for each stay.

All times are CPU time on one core of a fully loaded machine with hyperthreads, measured once. The cohort has 600,000
stays at 32 sites, 50,000 Zipf codes of which 256 have values, and 19% of the logit's variance in the codes beyond the
512th. A row has 69 codes. The largest site has 220,000 stays and 9.5 million rows.

## Which coefficients the tail gets

Each design has 8,192 rows of coefficients in a round.

| Design | Idea |
|---|---|
| Cut | Only the first 8,192 codes have weights |
| Table | The first 4,096 have their own, and the others share 4,096 rows, with fixed signs |
| Stripes | The first 4,096 are always sent, and each round sends one stripe of 4,096 of the others |
| Sketch | Every code has its own weights. Each round hashes them into 8,192 buckets, with new signs |

They were screened in a model in which the codes are independent: 22 rounds of preconditioned gradient steps, with each
design's best rate and damping. A cell is the explained fraction of the variance of the codes beyond the 256th.

| Subjects, and those drawn in a round | Rare codes' effects | All sent | Cut | Table | Stripes | **Sketch** | Sketch beyond 4,096 |
|---|---|---|---|---|---|---|---|
| 500,000; a tenth | Equal | .39 | .37 | .31 | .35 | .33 | .35 |
| 500,000; all | Equal | .44 | .42 | .37 | .40 | .43 | .43 |
| 5 million; 6% | Equal | .69 | .61 | .55 | .57 | .58 | .59 |
| 5 million; all | Equal | .77 | .65 | .59 | .77 | .72 | .73 |
| 500,000; a tenth | Larger | .14 | .11 | .10 | .09 | .11 | .11 |
| 500,000; all | Larger | .19 | .15 | .12 | .13 | .18 | .18 |
| 5 million; 6% | Larger | .54 | .31 | .27 | .31 | .33 | .33 |
| 5 million; all | Larger | .68 | .35 | .30 | .67 | .58 | .56 |

- **The table, the first guess, is the worst**, and below a plain cut: its collisions never average out. It would also give a
  code that a migration adds the weights of others.
- Stripes win only if every round reads all of a very large data set. They need a new format, and a stripe is idle in most rounds.
- The sketch is the subspace that "40m" already uses, so it needs no format. Keeping the first codes out of it gains nothing,
  because a sorted schema puts them into different buckets anyway.
- **The rows that a round draws matter more than the design.** With few, a cut is as good.

The commit "Try tables, stripes and sketches for the tail in a model of independent codes" has that script.

## In a federation

Each row is one run of "small" with masks and noise, at round 14 with 10 local steps. To save time, the heads had samples of 1,024 subjects, and
no validation or finishing ran. Differences under about .003 and .01 mean nothing.

| Tail | Mean AUROC, 12 tasks | Mean R², 2 tasks |
|---|---|---|
| Only the schema's first 600 codes | .786 | .324 |
| Sketch, step scale .012 | .789 | .352 |
| Sketch, .03 (**.02 was chosen**) | .790 | .341 |
| Sketch, .1 | .787 | .331 |
| Table, .03 | .788 | .342 |
| Sketch, .02, and only 32 primary codes without a value | .786 | .344 |
| Sketch, .02, 40 local steps and samples of 2,048; at round 20 | .792; .792 | .383; .389 |

At this size the table is as good as the sketch, which was kept for larger data, and because an added code starts at zero. Stripes ran only in the screening.

| Task | Federated, 10 steps | 40 steps | Pooled linear, 600 codes | Pooled linear | Pooled LightGBM |
|---|---|---|---|---|---|
| Mortality | .858 | .871 | .867 | .878 | Not finished |
| Readmission | .676 | .679 | .685 | .690 | .686 |
| Length of stay (R²) | .308 | .340 | .315 | .353 | .342 |

The baselines had all of a task's rows (112,000 and 131,000 for the last two). The linear model has two penalties to choose from, and LightGBM one setting, with early
stopping, on the inputs that 300 rows have. So both are understated.

**The tail is learned only in part.** It gives a linear model .006 to .011 and .038, and the federation with 10 steps .004 and about .02. With 40 steps these tasks are within .013 of both baselines, but
small tasks overfit: one falls from .774 to .730. The likely remedy is to take the tail's gradient from the heads' sample, which has 25 times the rows of the local steps. It was not tried.

## The code

A tail row has 8 weights, and one matrix maps their sum to the input layer. The tail starts at zero, so a code that no
site trains has no effect. The coordinator's optimizer state has the size of the coefficients (2.5 MB at 12,000 and at
24,000 codes). A linear path reads at most 352 codes, where it had up to 1,024 and then none.

The primary codes follow from the schema's order alone. Storing the choice would preserve the predictions in every
migration, but features.csv would no longer determine the layout of an export's weights.

## Time

| Part of a scored row, in µs | Measured | Bound at 100 GFLOP/s (calculated) |
|---|---|---|
| Channels from the events | 8.9 | About 3: 200 logarithms |
| Selecting the primary and the tail's entries | 3.8 | Under 1 |
| The filter and the basis | 7.8 | About 1.5 |
| The input layer, 525 rows | 5.2 | 0.7, or 2.7 from the L2 cache at 50 GB/s |
| The tail | 2.5 | Under 0.5 |
| The gated block | 2.9 | 1.8 |

That is 30,000 rows a second on one core, a quarter of the bound. The rest is in about 60 PyTorch operations on narrow
matrices. One kernel from the events to the input layer would remove most of it, but would repeat the filter and the basis.

| Change | Gain by itself |
|---|---|
| Sparse batches | The dense ones cannot run at 50,000 codes. At 4,096, a prototype scored 55,400 rows a second in place of 11,300 |
| An index by subject, results that are computed once, and limited validation subjects | With the next row, a round at 220,000 stays takes 14.1 s in place of 17.5, and the first 16.2 in place of 22.0. Five copies of that site, with 47 million rows, take 14.5 s |
| A sparse product in place of a dense one on the 2,496 primary rows | 6.9 to 5.2 µs for a scored row. 40 local steps take 1.6 s in place of 2.1, also because frozen codes needed a second product. A batch with a quarter of its cells filled keeps the dense one |
| Batches of 2,048 rows on a thread pool | With 8 threads on a machine with three runnable processes per core, 38,000 to 47,000 rows a second in place of the 23,000 to 26,000 of batches of 256. With one process per core, 137,000 to 155,000 (three runs), against 33,000 on one thread |

The 14 s are the heads' sample of 260,000 rows (8 s), their terms (1.4 s), validation (1.6 s), drawing (0.6 s) and the local steps (0.7 s), as shares of a profile. The bound is about 3 s.
`thread_count` divides the first, and the row budget shortens it at continuous pace. Preparing the trainer for 47 million rows takes 18 s.
These rounds had no linear path.

## A path's terms

A row's gradient had 7,395 values, of which about 900 come from its entries. The rest is the center, which is the same vector in every row. So a subject's norm follows from its entries and two
inner products with the center, and the center is added once to the sum. With 5 paths and 20,000 stays, the sums take 1.9 to 2.2 CPU seconds in place of 4.8 to 5.8 (two rounds each). About 1 s of that draws the rows and computes their features.

## The tail under a privacy budget

A row's terms for the input layer and for the tail share one bound, so the tail costs no budget. Most of its codes are far below the noise: with 100,000 subjects, the thousandth code's gradient is about 3% of it (calculated).

| Step of the tail | Result on a label that depends only on the tail, where a constant's squared error is 1 and the best .25 |
|---|---|
| That of the input layer, in the blocks of 16 rows that exceed the noise | .73 after 8 rounds: too slow |
| Each such block normalized, times 15; 50; 150 | .44; .58; .59 after 14 rounds. A common code oscillates |
| Times 10, and zeros elsewhere | Nothing in masked rounds, which cleared every tensor but the input layer. The key holders also took such an update for one that covers all tensors |
| **Times 10, and 1 elsewhere** | A correlation of .5 from round 5 on, at 5 masked sites of 1,500 subjects |

The steady noise keeps the sum's range and the trust region's median as they were. On a label without a tail, the squared error was .484 against .480 (one run each, with other noise).
