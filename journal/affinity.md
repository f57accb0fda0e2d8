# Estimating task affinity

**Replaced** by [summed-heads](summed-heads.md): affinity is now the cosine of two heads, and sites report no correlations.

**Problem.** The affinity matrix must rank the task pairs as their true correlations do, with a Spearman correlation of 0.8.

| Estimator | Spearman correlation |
|---|---|
| Prototype figures: cosine of per-task encoder directions | .18 to .29 |
| Prototype figures: cosine of the head weights | .80 to .86 |
| Prototype figures: correlation of the heads' outputs | .82 to .93 |
| Cosine of the head weights (commit 9f5fe41), 42 tuning runs at round 60 | .37 to .75, typically .5 |
| **Correlation of the heads' outputs** (commit 136f118), tuning runs on three cohorts | **.90 to .97** |

**Wrong guess.** The cosine was good enough in the prototype and needs nothing from the sites. But it equals the outputs'
correlation only for a white embedding. This encoder's 64 values have about 20 directions with any variance, and a head's
components in the others are arbitrary.

The coordinator has no data, so the sites compute the correlations, on the embeddings that training has already produced.
They involve no label, are rounded to two decimals, and follow the rules of validation metrics: omitted under 11 rows, and
when a site turns metrics off. The coordinator takes the median over sites, so that one false report among three or more
cannot move it outside the honest ones.

The moving average has a rate of 0.1, not the design's 0.05, so that lending starts before a new task overfits: an affinity
of 0.75 passes 0.6 after 16 rounds instead of 32 (calculated). It starts at 0, because the first heads' correlations are spurious.
