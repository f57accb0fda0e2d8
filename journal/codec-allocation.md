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
