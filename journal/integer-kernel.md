# A site's round in 8 bits

This entry replaces the bfloat16 and AMX kernels of [wide-encoder](wide-encoder.md) and [fast-round](fast-round.md).

## Problem

With 240 real "40m" sites, the slowest trained for 7 to 9 s and a site's memory reached 2.7 GB ([where-the-time-goes](where-the-time-goes.md)).
A CPU without AVX-512 BF16, such as AMD's before Zen 4 and Intel's Ice Lake, computed in float32 and took four times as long. The wide block's products were
over 80% of a large site's time. No dense gradient, optimizer state or copy of the weights was left to remove.

## Fewer units: rejected

The block is a sum over 123,904 units, so a sample of them estimates it without bias. I expected to take each local step on an eleventh.
This is the error of the logits, over their standard deviation, on `default` 4 with 240 sites. Each cell is the mean over 14 tasks and all offsets, for 128 rows.

| Units used | 1/3 | 1/5 | 1/11 | 1/33 |
|---|---|---|---|---|
| Version 3 | 0.21 | 0.29 | 0.45 | 0.80 |
| Version 6 | 0.34 | 0.44 | 0.71 | 1.26 |

**Wrong guess:** that the units are near their initial weights. After two steps the matrices had moved by 2.2 and 3.6 times their norm, nearly all of it the hash's noise,
which only the full sum averages. That finding led to [hashed-warm-up](hashed-warm-up.md).

Two variants were not built. If each site trains its own sample, the block's gradient has the same variance per FLOP as with fewer rows.
If each round's subspace covers one stripe of the units, each of them moves 3.3 times as far, and the other units still need the full forward pass.

## The kernel

Beside that noise, 8 bits are precise enough. Weights get one scale per row of a matrix, and are quantized once per bound version into 40 MB. Activations get one scale per row
of the batch and group of 64 units, so no patient affects the rounding of another. The products are `vpdpbusd` with AVX-512 VNNI. With AVX2 they are `vpmaddubsw`, whose
16-bit sums leave the activations 7 bits. Other CPUs and GPUs keep the float32 path, and so do `predict` and `serve`.

A product that sums over units needs four rows' bytes in one word. The kernel interleaves each group's weights in the cache, so there is no transposed copy.

| CPU milliseconds, forward + backward, best of 4 | 32 rows | 64 | 256 | Error against float32 |
|---|---|---|---|---|
| bfloat16 | 11 + 17 | 17 + 28 | 65 + 109 | 0.5% |
| **AVX-512 VNNI** | 6 + 10 | 12 + 19 | 43 + 72 | 1.4 to 2.2% |
| Its limit: 420 billion products a second | 3 + 5 | 6 + 11 | 24 + 43 | |

These are of one Zen 5 core on a loaded machine, with random weights and 384 buckets. Quantizing takes 16 ms. The AVX2 kernel has an error of 2.3 to 3.7%.
On a trained model the logits differ by 0.4% of their deviation, and each tensor's delta by 1.0 to 2.6%, with a slope of 0.996 to 1.001 against float32 (two sites).
The AMX kernel was removed: it took 90 + 141 ms for 256 rows, and those CPUs have VNNI. The new kernel has not run on an Intel CPU.

## A whole round

`python -m benchmarks.speed.training` on `default` 4, without a row budget or a subject minimum. Cells are CPU seconds on one Zen 5 core of a loaded machine: the median of three runs,
and after the slash the calculated limit. That counts 0.094 ms for a row's forward pass, 0.17 for its backward pass, and 10 ms for reading or writing 160 MB.

| Phase | 73 training rows | 249, the median site | 5,610 |
|---|---|---|---|
| Pending change | 0.02 / 0.02 | 0.02 / 0.02 | 0.02 / 0.02 |
| Local steps | 0.23 / 0.10 | 0.36 / 0.15 | 1.45 / 0.69 |
| The heads' embeddings | 0.03 / 0.02 | 0.05 / 0.03 | 0.79 / 0.40 |
| Validation | 0.02 / 0.01 | 0.02 / 0.01 | 0.20 / 0.10 |
| Linear paths, encoding and applying | 0.01 | 0.01 | 0.06 |
| Hash | 0.03 / 0.01 | 0.03 / 0.01 | 0.03 / 0.01 |
| **Total** | **0.38** / 0.16 | **0.49** / 0.22 | **2.6** / 1.2 |
| Its range | 0.37 to 0.44 | 0.49 to 0.50 | 2.3 to 2.7 |
| With bfloat16, at 19083266, run beside it | 0.47 to 0.58 | 0.78 to 0.80 | 3.6 to 4.2 |
| With the AVX2 kernel | 0.74 to 0.84 | 1.2 to 1.4 | 7.0 to 10.5 |

**That is 2.1 to 2.4 times the limit.** The kernel reaches 60% of the products' rate, because `tanh`, the adapters and the rounding share its ports. The rest is PyTorch's overhead of
about 0.07 s, and the padding of a batch to 32 rows. Noise and encoding under the default policy add about 0.04 s.
The AVX2 kernel also trained 240 sites for nine rounds on a Zen 3. The float32 path had taken 2.8, 4.5 and 19 s or more.

With 50,000 codes, one profile of a site with 5,312 rows had 1.9 s of local steps, 0.85 s for the heads, 0.78 s for the then dense linear paths and 0.14 s of validation. One with 130,000 rows took 6.5 s.

| The mean score, in process | Version 4 | 6 | 8 |
|---|---|---|---|
| `default` 4, bfloat16 | .8026 | .8087 | .8088 |
| 8 bits | .8019 | .8064 | .8060 |

These are one run each, and drew different rows and noise from round 2 on. **They do not show that 8 bits are free**; the evidence for that is the deltas' slope above. [Later pairs on real data](quality-of-0.5.0.md#8-bits-against-float32) found no loss.

Not built:

- Keeping the activations for the backward pass. It saves 28% of a step's products, for 0.5 MB of memory traffic per row, which costs as much when all cores are busy.
- Scoring the validation rows while the site waits for the next step. They already overlap the upload, and took at most 0.2 s in this cohort.
- More than one thread by default. Hospitals' servers are shared, and the row budget fits the work to one core. A site with much data gets more at its enrollment.

## The memory

No head was ever stale in the run that reached 2.7 GB, so the anchors, which [fast-round](fast-round.md) suspected, were not its cause. The peaks came in steps of 160 MB,
and no site on a 100 Mbps link had them. The early upload's callback referred to the round's inputs, which referred to it. That cycle kept each round's base model until a
full garbage collection, and so each pending change also wrote to new pages. Without it, the next run with 240 sites peaked at 1.1 GB.

Anchors did add to it in small federations: up to four were read in each round and held together, and each stale task had its own forward pass. Now one is in memory at a time,
and its tasks share a pass. Reading it still takes about 0.25 s in every round (calculated).

## The row budget

In that run the same sites were last in most rounds. The budget used a site's fastest recent round, let the heads' sample overrun by a quarter, and left out the linear paths, the label check,
the rows of the subject minimum and the kernel's padding to 32 rows. Sites of up to 1,024 rows had no limit in their first round. It now counts all of these, at the median of three rounds.
These changes were not timed one by one.

At 10 million stays, validation took 81% of the slowest site's round: 16,384 subjects of each task. A quorum's reports now share about four times a head's sample, which leaves "40m" 1,024 subjects
per task from a quorum of 9. The limit is a power of two and the samples are nested, because a report's constant noise needs the same subjects in every round.

**Open.** With these changes, the last sites at 240 were small ones with hourly labels on slow cores, which took 2.5 to 3.4 s at the smallest batch of 64. A batch of 32 for sites with few subjects was not tried.

## Start-up

A start takes 4.7 CPU-seconds, of which 4.1 are imports, and version 0 another 0.3. The first start after an installation also compiles for 26 s. All but version 0 precede the site's registration,
so no round waits for them. One kernel of the linear paths was left to its first use, and rounds 2 and 3 of a run with 240 sites had sites that took 7 to 10 s. It is now loaded with the trainer, and a test checks that no round loads a kernel.
Version 0 and the 8-bit copy now reuse their memory, because a first write to 160 MB took 0.30 s, against 0.03 s.
