# The stated ranges of the dependencies were not tested ones

**Found by** a review of the documents and the journal. The source uses internals of Numba and PyTorch, which had no
upper bound or one at the next major release, and only PyTorch 2.13.0 had ever run.

**Cause.** The bounds were written once, and only one installation was tested. About 1,400 tests (the model, codec,
aggregation, data, protocol, formats and installation) were run in two new ones:

| Installation | Result |
|---|---|
| A plain `pip install`: PyTorch 2.14.1, Numba 0.68.1 | All pass |
| Every dependency at its lower bound | With PyTorch 2.5.0, inference with "40m" raised on padding an empty tensor. With Polars 2.0.0, two tests of a large append failed, and a second run of them hung. Typer 0.19 warns at import with Click 8.5, which the tests take for an error |

**Fix.** The padding is a concatenation. Polars needs 2.2 and Typer 0.37, since 0.26 ignored `MTFED_ADMIN_DIRECTORY`. The tests that had
failed then passed with the other lower bounds, except three of the commands, which ran with Typer 0.26. Numba and PyTorch end at the newest tested
minor release.

**Cost.** A new minor release of either needs a test run and a new bound.

**Test.** `test_a_dependency_whose_internals_are_used_admits_no_untested_release`. `tests/model/test_wide_encoder.py`
shows the padding with PyTorch 2.5.

**The GPU.** `device = "auto"` selects a working GPU. A run of `benchmarks.quality.devices` and `tests/model` on one was prepared, but no
machine with a GPU could be obtained in over a dozen attempts. Training on CUDA is still untested.
