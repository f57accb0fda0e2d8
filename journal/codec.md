# The codec

**Replaced** by [codec-allocation](codec-allocation.md) for steps, and by [additive-code](additive-code.md) for updates. The rotation remains.

A 1 Mbps site has about 3 MB each way per round, for 40M parameters: 0.57 bit each. A replica has about
0.1 CPU-seconds per update for everything. Times below are for 40M parameters on one core of a shared
AMD EPYC, best of several runs, unless they say otherwise.

## The scheme (prototype figures)

AUROC against uncompressed training at round 100, in units of 0.001, for common / other / rare tasks,
with 240 sites and a 0.3M-parameter model.

| Scheme | Bits up / down | Loss |
|---|---|---|
| Top-k with error feedback | 0.6 / 0.6 | -5 / -6 / -5 |
| Sign with error feedback | 1 / 1 | -4 / -5 / -2 |
| Stochastic rounding, uplink only | 0.59 / 32 | -22 / -28 / -23 |
| **Rotated, unbiased, stateless** | 0.57 to 2 / 0.57 | -2 / -3 / -2 |

## One rotation is biased for sparse blocks

The first version (`ddaa573`) had one round of signs and one transform, as the prototype did. I expected
the scale `<y, y> / <y, q>` to remove all bias. The test that averages over 1,000 sign seeds failed for
sparse heavy-tailed input. The scale is unbiased under a uniformly random rotation, and one round is far
from that when a few values dominate a block, as in an embedding table.

Bias as a share of the delta's norm, at 0.57 bit, over 3,000 seeds and 8 blocks:

| Nonzero values per block | 2 | 3 | 16 | 128 | 4,096 | Encode | Decode |
|---|---|---|---|---|---|---|---|
| One round | 21% | 25% | 28% | 5.2% | 0.1% | 148 ms | 65 ms |
| **Two rounds** | 0 | 0 | 0 | 0 | 0.2% | 214 ms | 91 ms |

Values under about 1% are sampling noise. The second round costs nothing per update at a replica, which
inverts once. It also makes the rate and the error independent of the input (one round gave 0.17 to
0.59 bit). Halving the step of a block that rounds to zero stays, for input correlated with the signs.

## Entropy coding

Size above the entropy, for Gaussian input, and the time of the library's decoder:

| In front of zstd | 0.24 bit | 0.57 bit | 1 bit | 2 bits | Decode at 0.57 / 2 bits |
|---|---|---|---|---|---|
| One symbol per byte | 105% | 93% | 66% | 11% | 49 / 41 ms |
| As many symbols as fit in a byte (5, 5, 3, 2) | 51% | 10% | 3.1% | 1.6% | 8 / 10 ms |
| A zero run and a symbol per byte | 0.5% | 1.4% | 1.4% | 1.5% | 3 / 16 ms |
| **Tunstall words** | 0.9% | 0.6% | 1.3% | 1.1% | 3 / 13 ms |
| Tunstall words without zstd | 21% | 13% | 21% | 21% | |
| ANS (`constriction`) in place of both | 0.0% | 0.0% | 0.0% | 0.0% | 404 / 684 ms |

Huffman coding spends at least one bit per byte, so a byte must stand for many symbols at a low rate.
Run lengths do as well as Tunstall words in size, but yield twice as many bytes to expand at 2 bits (23
against 12 million). A word expands with one fixed-size copy. ANS would save 0.15 s on a slow link and
cost four times the replica's whole budget. zstd's level makes no difference. Only the chosen option was
built into the product; the others were measured on the same symbols.

## The GIL, not arithmetic, limited the sum

Format 1 had a zstd frame per chunk, and a decompression and a kernel call for each payload and chunk:
18,000 pairs of calls of about 0.2 ms for 240 updates. All of them release the GIL, so I expected them to
scale. But waking the next holder takes about as long as the call, in a virtual machine. Format 2 has one
frame per delta, and one kernel call adds up to 12 deltas to a chunk.

240 updates (168 at 0.57 bit, 72 at 2 bits), one run each, on an otherwise idle 32-core virtual machine:

| | Format 1 (`6828f13`) | Format 2 (`39f035a`) |
|---|---|---|
| 1 thread, from memory | 7.4 s | 6.5 s |
| 4 threads | 3.1 s | 1.4 s |
| 8 threads | 3.3 s | 1.2 s |
| 8 threads, read and verified from the blob store by one thread | 4.0 s | 2.0 s |
| The same, by 4 threads | 4.2 s | 1.6 s |
| Whitening, 8 threads (its loops moved into Numba in `39f035a`) | 0.61 s | 0.18 s |

Reading in parallel gained nothing until the GIL was out of the way. The rotated sum now also lies in
the output array, which saves one model-sized allocation in each sum and each step.

The fuzzer found one bug, in format 2 before it was committed: a word count of 0 raised
`UnboundLocalError` in place of `FormatError`.

## The format that resulted

This is delta version 2. Only the stored steps of release 0.1.0 have it. Its blocks divide the concatenation of the quantized tensors,
and 128 blocks form a chunk. A Tunstall code maps runs of symbols to bytes (words). The decoder adds 0 to each plain, unquantized
and rotated value.

| Field | Type |
|---|---|
| `MTFD`, version, mode, 2 unused bytes, parameter count | 4 bytes, `u8`, `u8`, 2 bytes, `u64` |
| Mode 0 (plain): every value, and nothing after them | `f32` each |
| Mode 1 (rotated): the unquantized values | `f32` each |
| The scale of each block | `f32` each |
| The word count of each chunk | `u32` each |
| The radius `r`, from 1 to 127: integers lie in `[-r, r]` | `u8` |
| The frequencies of 0, ±1, ..., ±`r`, all positive | `u16` each |
| The words of all chunks | One zstd frame that declares its size |

The frequencies define the dictionary. A symbol's probability is its frequency divided by the sum over
all `2r + 1` symbols, in binary64. Start with the empty word at index 0, with probability 1. While the
result has at most 256 words, take the first most probable word of fewer than 64 symbols and extend it
by each symbol from `-r` to `r`: the first extension replaces it, and the others are appended. The last
word of a chunk may run past the chunk's end; those symbols are ignored.
