# The model card stated an imprecise AUROC without a warning

**Found by** an independent test of the dashboard.

**Symptom.** With 28 positives, .959 (.614 to 1.000) had no warning. With 22, one evaluation in seven gave .500 (.500 to .500) for an exact .775.

**Causes.** The warning tested the interval's width after it was clipped at 1. And bins with only noise are merged, so a small sample could have one bin, in which every replicate has an AUROC of 0.5. Predictions that vary little had the same fault at any size.

**Fix.** The warning tests the longer side of the interval. One bin gives no AUROC or AUPRC. With a few bins, the upper end rises by half the squared fraction of tied pairs, and that of the AUPRC by the like for the top bin. With many bins both are negligible.

**Tests.** The three tests of the AUROC in `tests/tasks/test_card_figures.py`.
