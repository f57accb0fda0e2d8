# The cache of compiled kernels

**Problem.** Numba invalidates a kernel only when its own file changes, but inlines the functions and constants of other
files. After an upgrade in place, a test kernel still returned the old constant's result. A truncated cache file ended
the process with `UnpicklingError`, and a file with a zeroed range was loaded without any check.

| Option | Outcome |
|---|---|
| Key by the release number | Not built. It misses every change within a release |
| Key by a hash of the whole package | Not built. Any edit would compile every kernel again, in each process of a test cluster |
| Put the hash in Numba's index only | Not built. Numba writes the index before the data, so a full disk leaves a new index that points to old machine code |
| **A checksum in each entry, over its machine code, its key and the modules that the kernel's module imports** | Chosen. One comparison covers upgrades, corruption and half-written caches |

It subclasses Numba's `FunctionCache`, which is not a public interface. `tests/protocol/test_compilation.py` fails if that
stops working, because it requires cache hits as well as right results.
