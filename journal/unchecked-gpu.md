# `device = "auto"` trusted any GPU

**Found by** an independent review. The default selects a GPU, on which the training code has never run.

**State: partly fixed.** `"auto"` and a named device now multiply two small matrices of integers, and are refused unless the result equals the CPU's. That finds a broken driver or build.
It does not run the encoder or the training steps, so it would not find a bug of this package on a GPU. `tests/model/test_cuda.py` would, and has still not run: no GPU was available.

**Test.** `tests/model/test_device_selection.py`, on a simulated GPU, which was an expected failure.
