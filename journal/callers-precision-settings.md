# `predict` failed under the caller's PyTorch settings

**Found by** reading, in an independent test of the clients. With a default dtype of float64, or inside `torch.autocast`,
`predict` raised a PyTorch error.

**Cause.** The encoder was built and run under the process's settings.

**Fix.** The predictor suspends both while it computes, and restores them. The default dtype is global, so another thread
sees float32 meanwhile.

**Test.** `test_the_callers_precision_settings_change_no_prediction`.
