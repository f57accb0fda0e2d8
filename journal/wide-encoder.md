# A site's round with the wide encoder

**Partly replaced:** its kernel by [integer-kernel](integer-kernel.md).

## Problem

"40m" of definition version 3 is one block of 123,904 gated units. With plain autograd, a site took 7 to 40 CPU-seconds per
round and up to 1.6 GB beyond the version that it holds. Each local step wrote a 160 MB gradient, projected it into the round's
subspace, and expanded the step into a copy of the weights. Each version's pending change was applied twice.

## Method

`python -m benchmarks.speed.training COHORT` on sites of 72, 254 and 5,584 training rows of `default`, seed 1: 39.7M parameters,
1,952 buckets, 10 steps, no subject minimum. Figures are CPU seconds on one Zen 5 core. **Other jobs loaded the machine's 32 cores
throughout, so one figure varies by up to a factor of 2.** The first table's "Before" is 693e151.

| Whole round, three alternating runs | 72 rows | 254 rows | 5,584 rows | MiB beyond one version |
|---|---|---|---|---|
| "40m" before | 6.6, 7.1, 7.5 | 8.1, 8.8, 8.8 | 27, 28, 40 | 590 to 1,620 |
| "40m", kernel | 0.50, 0.86, 1.04 | 0.76, 1.11, 1.20 | 3.5, 4.0, 5.8 | 160 to 190 |
| "40m", portable path (run beside those) | 2.4, 2.9, 4.1 | 4.0, 4.6, 4.9 | 16, 20, 21 | 150 to 170 |
| Residual MLP of 40M before | 4.7, 5.1, 6.2 | 5.7, 6.4, 8.2 | 19, 19, 28 | 450 to 560 |
| Residual MLP after | 2.2, 2.5, 2.6 | 2.5, 2.5, 3.8 | 8.0, 9.5, 12.7 | 300 to 470 |

With change 6 as well, in three later runs, "40m" took 0.50 to 0.90, 1.05 to 1.28 and 4.1 to 4.5 s, and the MLP 1.7 to 2.2,
2.5 to 2.9 and 8.9 to 10.1 s. The benchmark's memory column then omits the reused 151 MiB. "small" gains nothing: it took 0.09 to
0.38 s after and 0.08 to 0.28 s before, in one run each.

## Roofline

The core reached 420 GFLOP/s in the kernel's product loop alone, and read the 159 MB of weights in 10 ms (14 ms under more load).
A row costs 79 MFLOP forward and 143 backward, with recomputation. A pass takes the longer of its products and its read.

| Phase | Work | Bound at 72; 5,584 rows (calculated) | Best run | Before (median) |
|---|---|---|---|---|
| Pending change | Read and write 159 MB | 0.02 | 0.03 | 0.19 to 0.63 |
| Validation | 13; 931 rows | 0.01; 0.18 | 0.014; 0.23 | 0.05; 2.0 |
| Head embeddings | At most 72; 5,584 rows | 0.014; 1.05 | 0.027; 1.05 | 0.14; 8.7 |
| Local steps | 10 batches of 32; 256, and a probe of 64 | 0.22; 1.37 | 0.37; 2.1 | 6.3; 16.7 |
| Encoding | 0.4 MB | Not calculated | 0.006 to 0.010 | The same |
| Applying a step | Heads only | 0 | 0.001 | 0.08 to 0.16 |
| Hashing | BLAKE3 of 159 MB | 0.01 to read | 0.03 | The same |

## Each change's own gain

1. **Adapters** (`model/encoders/gated_block.py`). The matrices stay frozen, and are read where the version holds them. A unit's change is its
   hash weight times one entry of `hidden @ buckets.T`, and the projection's change is a product of the units' bucket sums. The
   backward pass recomputes one chunk of 1,024 gates at a time. This alone is the portable path, for any CPU or GPU:
   local steps fall from 6.3 to 2.1 s at 72 rows, and from 16.7 to 12.3 s at 5,584. Its products run at 60 GFLOP/s, where a bare
   `torch.mm` of that shape reaches 65.
2. **A fused bfloat16 kernel** (`model/encoders/gated_kernels.py`), in Numba, for AVX-512 BF16. It converts the weights of 32 units into the
   L1 cache and runs all rows over them, so no bfloat16 copy exists. Forward and backward take 15 + 20 ms in place of 77 + 141 at
   32 rows, and 107 + 204 ms in place of 377 + 682 at 256. Coefficients stay within 1% of float32 autograd, which a test checks at 3,072 gates.
   Only a site's round uses it: `predict` and `evaluate` compute in float32.
3. **Prefetching the buckets** inside the product loop: 67 + 126 ms in place of 107 + 204 at 256 rows, where the bucket arrays
   (6 MB) exceed the L2 cache. That is 69% of the product loop's rate. At 32 rows the forward pass is bound by memory.
4. **One application of a pending change.** A model caches its training encoder, and the next version takes it over. Applying a
   step falls from 0.08 to 0.16 s to 0.001 s. A replica computes it when the round opens, so it is no longer between the seal and
   the commit; that interval was not timed. The cost is that a site and a replica hold two encoders for most of a round.
5. **One pass for the change**: expansion, decay and the finiteness check in one kernel. The best run falls from 0.068 to 0.030 s.
6. **Reusing the previous encoder's memory** (`codec/buffers.py`). Even so, the change took over 0.1 s in 3 of 9 medians, and up to
   0.7 s in single rounds. The time was in the first write to new pages. With reuse, 9 of 9 medians are at most 0.056 s. A process keeps
   one spare vector, also when it is idle.
7. **Custom encoders** (`model/encoders/linear_layers.py`). A large hashed `nn.Linear` takes its coefficients' gradient from its projected
   inputs and output gradients, and multiplies with oneDNN. The two were timed together, as in the first table. By itself,
   oneDNN reaches 77 and 144 GFLOP/s at 32 and 256 rows, where MKL has 30 and 68. Steps are still expanded into a copy (0.3 s per
   round), so that tied weights and every other kind of layer stay correct.

## What failed, or was not built

- Dropping the custom encoder's model-sized gradient vector, and nothing else, gained nothing at 72 rows (3.5 and 3.6 s). The guess
  was that traversals dominate; the weight gradient's product and MKL's rate did.
- In the portable path, NumPy's BLAS is within 10% of MKL. oneDNN gains 20% at 32 rows and takes twice as long at 256.
- Not built: keeping the activations. They are 0.5 MB per row, whose traffic costs about as much as recomputing them.
- Not built: a bfloat16 copy of the weights. It would halve a small site's memory traffic, for 80 MB and a second way to load
  weights. The calculated gain is 0.05 s on a quiet machine, and up to 0.3 s on one whose memory is saturated.
- Not built: intercepting `linear` with a `TorchFunctionMode`. Activation checkpointing would recompute outside the mode.
- The wide block's matrices had no preconditioner in these runs. [additive-code](additive-code.md#the-gain-at-full-size) adds it.
- Not run: a GPU, because none could be started (nor at two attempts on 2027-01-09, so `tests/model/test_cuda.py` has only run for "small", with both of its devices set to the CPU); an Intel CPU; and a CPU that really lacks AVX-512 BF16.
