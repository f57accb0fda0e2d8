# Export at ten times the size

## Problem

Writing an export took 0.1 to 0.5 CPU-seconds at 40M parameters and 4.0 to 5.8 at 400M, although it is one
pass over the tensors.

## Cause

It is the virtual machine, which returns free memory to its host. A page that the host no longer backs is
slow on its first touch, and a 1.6 GB file is more likely than a 160 MB file to need such pages for its cache.
A plain write and fsync of the same bytes, with no export code, has the same two speeds, and each is linear.
User time is under 0.01 s in every case.

| Kernel time, fastest and slowest of 3 | 40M | 400M |
|---|---|---|
| Plain write | 0.06, 0.59 s | 0.66, 6.07 s |
| `safetensors.torch.save_file` | 0.07, 0.51 s | 3.51, 6.82 s |

## Wrong guess

When the benchmark alternated the two writers, the plain write took 1.4 to 1.5 s and the export 3.7 to 4.1 s, three
times in a row, which pointed at safetensors. In the next run both took 1.6 s, and with each writer repeated by
itself their ranges agree (see the last table). The likely reason is that the alternation fell into step with the
kernel's periodic report of free pages. The writer is unchanged.

## Loading

The same measurement found a fault of the product. `torch.cat` starts one thread per core, and they spin while the
model is hashed. On 32 cores:

| Load and verify: time, CPU time | 40M | 400M |
|---|---|---|
| `torch.cat` | 0.16 to 0.19 s, 4.3 to 4.6 s | 0.46 to 0.57 s, 6.5 to 7.3 s |
| **`numpy.concatenate`** | 0.05 to 0.08 s, the same | 0.50 to 1.0 s, the same |

## Times of release 0.2.0

Measured with `python benchmarks/export.py PARAMETER_COUNT` on an AMD EPYC virtual machine, 8 samples from two runs:

| Parameters | Apply and hash a step | Write | A plain write and fsync of the same bytes | Load and verify | Peak memory |
|---|---|---|---|---|---|
| 40M | 0.15 to 0.67 s | 0.12 to 0.16 s | 0.12 to 0.16 s | 0.05 to 0.08 s | 0.68 GB |
| 400M | 1.2 to 6.7 s | 1.2 to 2.6 s | 1.4 to 2.8 s | 0.50 to 1.0 s | 3.7 GB |

The spread is mostly kernel time: on that machine, the first touch of memory that the host does not back costs about 3 s per GB.
