# A rate per block, and rates without settings

**Partly replaced** by [additive-code](additive-code.md): updates have one additive code of one size, at any pace and on any link. Steps keep the rate per block.

At 63de519 a 1 Mbps site spent 49 s of a 61 s round on the wire, at 0.57 bit for each of 40M parameters. The goal was 0.45 MB each
way, and 0.05 CPU-seconds per site at a replica, where the codec alone took 21 to 55 ms. Only lowering the rate gives 13 times the
signal's energy in noise. An earlier prototype had shown that a rate per block and a section code avoid that on "40m".

Times are CPU time for 40M parameters with equal block energies, on one core of an oversubscribed AMD EPYC. They vary by a factor of
two between runs. Format 2's figures are from its own release, and were not timed alternately with these.

## Fixed-size codes in place of entropy coding

The prototype kept format 2's entropy coder from 1 bit on. Format 3 uses Lloyd-Max alphabets packed into bytes.

| | Entropy-coded (format 2) | Fixed size (format 3) |
|---|---|---|
| Noise over signal at 0.57, 1, 2 and 4 bits | 1.40, .554, .102, .0060 | 1.34, .575, .132, .0097 |
| Validating at 1 and 2 bits | 11 to 24, 21 to 23 ms | 3, 6 ms |
| Adding at 1 and 2 bits | 21 to 35, 31 ms | 16, 18 ms |
| Size | Known after coding, with a fallback for odd input | Known from the levels |
| Invalid codes | Found by decoding | There are none |

That costs 0.2 to 0.35 bit in the few blocks above 2 bits, and buys an exact byte budget. A step's bytes no longer depend on the
version of zstd.

## Speed

| At 0.08 bit | Measured | Roofline |
|---|---|---|
| Encode | 88 to 130 ms | About 70 ms: two reads of 160 MB (11 ms each), the signs (9) and the rotation (36), each timed alone |
| Apply and hash | 142 ms | About 130 ms: a new 160 MB array (31), signs and rotation (45), adding the parent (22), BLAKE3 (35) |
| Validate | 1.1 ms | The 20 kB of descriptors; the time is NumPy's overhead |
| Add to the sum | 8 ms | About 3 ms (calculated): a sixteenth of a pass over the 320 MB sum |

Encoding and applying are 3% of the wire time, so only adding was optimized:

| Adding one update | 0.02 bit | 0.085 | 0.3 | 1 |
|---|---|---|---|---|
| Expand every block to bytes, then add four at a time | 14.2 ms | 14.2 | 22.2 | 14.7 |
| Add only the nonzero groups, with a compare and a blend | 2.0 | 9.9 | 22.4 | 14.8 |
| Also align the sum to cache lines | 1.8 | 8.5 | 23.4 | 11.8 |

I expected shorter copies to speed up the levels near 0.5 bit. They did nothing, and those levels still take about 30 ms. Only fast
sites use them much, and their extra bytes are limited to 85 MB a round.

## Other decisions

- **The allocation's objective.** Plain squared error starves a tensor whose values are small only by its parameterization, although
  the server whitens each tensor. Half of the weight is therefore each tensor's relative error. This was reasoned, not compared in training.
- **Site signs.** For 32 identical deltas at 0.08 bit, the mean's error is 1.25 times that of independent errors. I expected 1.0. The
  likely cause is that the energies of the 64-value groups remain common to all sites.
- **Zero rows.** An embedding's padding row drifted, because the rotation spreads noise over its block. Each delta now masks its zero
  rows, and the sum counts masks in integers, so removal stays exact.
- **Biases and norms** are rounded stochastically without a rotation. Normalizing and rotating them, as the prototype did, would give
  each site its own domain, and so no common sum.

## Rates

The wire time at continuous pace was first 3.6 s, which is 0.45 MB before packet headers. At 3.4 s, a real 1 Mbps "40m" site in a
federation of 7 sent 414 to 416 kB and received 407 to 435 kB of HTTP per round. Its first round sent 482 kB because of the link probe,
which is now skipped if the upload itself can safely measure the link.

At the 10-minute pace a link could carry over 20 MB, but every step is stored forever. A fifteenth of the round gives 1 bit at 40M
parameters and 262 GB a year, for any `round_seconds` above a minute.

## The codec of release 0.2.0, by rate

CPU time on one core, as the median of 5. The error is the squared error relative to the
delta's squared norm, for equal block energies, which is the worst case. Accumulating is per update, in a sum of 64.

| Bits | Size | Error | Encode | Apply and hash a step | Validate | Accumulate |
|---|---|---|---|---|---|---|
| 0.02 | 0.10 MB | 65 | 115 ms | 150 ms | 1.0 ms | 1.9 ms |
| 0.08 | 0.41 MB | 13 | 118 ms | 119 ms | 0.7 ms | 7.9 ms |
| 0.3 | 1.5 MB | 3.0 | 93 ms | 139 ms | 1.4 ms | 20 ms |
| 1 | 5.0 MB | 0.58 | 98 ms | 144 ms | 3.3 ms | 18 ms |
| 2 | 10 MB | 0.13 | 108 ms | 202 ms | 7.6 ms | 15 ms |

## The code that resulted

1. Each quantized tensor is cut into **blocks** of 4,096 values, the last padded with zeros.
2. Each block gets a **level**, within the byte budget. The levels minimize the delta's relative squared error plus the mean of its
   tensors' relative squared errors, so small tensors and those with much energy are the most precise. An all-zero block takes
   one bit, and no other block is omitted.
3. The block is rotated by two rounds of random signs and a Walsh-Hadamard transform, which makes it nearly
   Gaussian, even if it has one nonzero value.
4. The rotated values `y` become integer **symbols** `q`. Below 1 bit, the **section code** sends the index and the sign of the
   largest of each `M` values, after a further small rotation. From 1 bit on, each value is rounded
   to an alphabet.
5. The block's scale is `<y, y> / <y, q>`, rounded stochastically, which makes the decoded block unbiased.

| Level | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| Section size `M` | 2,048 | 1,024 | 512 | 256 | 128 | 64 | 32 | 16 | 8 | 4 |
| Bytes | 3 | 6 | 10 | 18 | 32 | 56 | 96 | 160 | 256 | 384 |
| `V`: noise over signal energy | 154.8 | 85.4 | 47.5 | 26.6 | 15.0 | 8.5 | 4.81 | 2.71 | 1.52 | 0.864 |

| Level | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|
| Alphabet, ± | 1 | 0, 1 | 3, 10 | 1, 3, 6 | 3, 9, 15, 22, 29, 38, 48, 64 | 0 to 127 |
| Symbols per byte | 8 | 5 | 4 | 3 | 2 | 1 |
| `V` | 0.571 | 0.235 | 0.133 | 0.062 | 0.0096 | 0.0001 |

Biases and norms (**small tensors**) are not rotated. They are rounded stochastically to 4, 8 or 16 bits, or sent as float32 if
the budget allows. Heads are float32.

The rotation spreads noise over a block, so a delta also lists its all-zero rows, which decode as zero.
