# Installing by role

**Problem.** `pip install .` took PyTorch's CUDA build, several GB, also on a replica, and `torch==2.13.0` conflicted with
users' own pins. The plain command must still run the demo.

| Option | Verdict |
|---|---|
| Move PyTorch to an extra | The plain command no longer runs the demo, and an extra cannot subtract |
| `--no-deps` and a requirements file | A second list to keep in step, and `pip check` fails |
| Two distributions that depend on each other | Neither is on an index, so pip cannot resolve one from the other in a checkout |
| **A second build configuration, `deploy/replica`, whose hook filters the project's dependencies** | One command and one list: 409 MB, against 1.7 GB with the CPU build of PyTorch |

A package cannot select PyTorch's CPU build, which is on another index. The range `>=2.5,<3` lets pip keep one that is
installed first. Only 2.13.0 was run.

**Kernels.** `cache=True` raises at import when no cache directory is writable. A cache in the shared temporary directory
was rejected, because Numba unpickles what it finds there. The kernel is compiled without a cache instead.

**A revoked site** exits with status 1, as documented, and so does a transient error. `Restart=on-failure` cannot tell them
apart, and a start limit would also give up on a full disk. The unit asks for another status through the environment.
