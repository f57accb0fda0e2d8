# The backward pass reads stored activations

**Problem.** The [8-bit kernel](integer-kernel.md) has 80% of a large site's time. For 16 rows and a unit, its forward pass has 80 `vpdpbusd` and its backward pass 144, of which 64 recompute the gate and the value.
Storing them had been rejected without a measurement, for 0.5 MB of memory traffic per row.

**Decision.** The forward pass stores each gate in 13 bits of fixed point, and each value in the other 19 bits of a float32, with stores that bypass the cache. The backward pass prefetches the next tile during its product.
The traffic then hides behind the products, even on a machine whose other cores are all busy. A batch of over 288 rows runs its forward pass again in parts, so the memory is bounded.

| CPU milliseconds, forward + backward: the median of 11 alternating runs on Zen 4 | 32 rows | 96 | 256 |
|---|---|---|---|
| VNNI, recomputed | 14 + 24 | 43 + 72 | 100 + 171 |
| **VNNI, stored** | 14 + 15 | 40 + 41 | 97 + 98 |
| AVX2, recomputed | | 85 + 141 | 248 + 437 |
| **AVX2, stored** | | 83 + 91 | 244 + 253 |

A training row costs 22 to 30% less. The outputs have the same bits. The adapters' gradient changes by 0.02%, and the input's by 0.2 to 0.3%, against the 8-bit products' 1.4 to 3.7%.

**Cost.** A site keeps 48 MB more at batches of 96 rows, and 127 MB at 256 (calculated). A "40m" update has other bits than before. Intel CPUs were not measured.

**The rest.** For 96 rows, a forward pass takes 32 ms at best, its products alone 22.5 ms, and they would take 17.5 ms at one instruction per cycle.

| Not built | Why |
|---|---|
| The input's gradient from a quarter of the units | It would save a quarter of a step (calculated), but adds an error that only a full-size run could judge |
| Sums of 16 bits on AVX2 | It nearly halves the multiplications, but needs scales by norm, and the products would no longer be exact for 8-bit factors |
| Interleaving `tanh` with the products | At most 13% (calculated), and a core's second thread already uses those ports |
| Tiles of 16 rows, for less padding | Each product would need its own load |

**Test.** `test_two_batches_before_one_backward_pass_each_keep_their_activations`, and the unchanged tolerances of `tests/model/test_wide_encoder.py`.
