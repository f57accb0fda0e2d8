# A small site with a budget missed every round of a large custom encoder

**Found by** an independent test with a residual MLP of 40M parameters.

**How it showed.** A site with 400 subjects and a budget was `out_of_time` in 5 of 5 rounds of 60 s. Without the budget it needed about 3 s.

**Cause.** A custom module may mix the rows of a batch, so each subject had its own pass: for the heads' terms, for each task's label check and for the gradient. The label check also copied the weights for each, and the gradient made
several float64 copies of 40M values. Nothing bounded the time, and the gradient was computed also in rounds that multiply it by 0.

**Fix.**

- Inference runs under `torch.vmap`, which keeps the rows apart and still batches the products. A probe on random rows decides whether the module supports it.
- The gradient sums a sample of the subjects that takes about 30% of the assignment's time. Each subject is drawn by its own secret number. The rate follows from the noisy counts, the coordinator's time and a pass timed on a random row, so it is independent of the data, and the bound on a subject holds as before.
- A subject's gradient is normalized in parts that stay in the cache.

That site now delivers every round. `tests/model/test_budget_passes.py` counts the passes, and checks the bound under sampling.

| Option that lost, by reasoning | Why |
|---|---|
| Stop at the deadline | One more subject would displace another, which doubles the bound, and the time would depend on the data |
| A rate from the parameter count alone | A sequence model takes many times as long for each parameter |
| Each subject's norm from the layers' inputs and output gradients | It is exact only for known layers without shared weights |

**Cost.** Where the sample applies, the encoder's gradient has less signal under the same noise. Such a site would have needed over 30% of the round for it. The heads' terms still have every subject, and built-in encoders are unchanged. The effect on quality was not measured.

**What remains.** A module that `vmap` does not support, such as one that branches on its input, still needs a forward pass for each subject and task. Sampling those too would change the counts and noise scales of the heads' terms. An expected failure shows it.
