# Several weak tasks ended further below a constant than one

**Found by** an independent test of release 0.4.2. Of four labels without any signal, with 200 codes and 1,200 subjects, the regression ended `converged` at an R² of -.083.

**Cause.** A head is [shrunk](cross-validated-evidence.md) unless its fit exceeds what it can have memorized. That amount was in proportion to the task's weight, because the other tasks' features hold none of its labels.
But weak tasks train no features. The embeddings stay random, and a chance fit is as large as that of a single task.

**Fix.** Below a step factor of 0.5, the other tasks' weight counts less, with the square of that factor.

| Four tasks without signal: skill ×1,000 on four untuned seeds | Mean before | Mean after | Lowest before | Lowest after |
|---|---|---|---|---|
| 200 codes, 1,080 subjects | -47 | -12 | -105 | -103 |
| 100 codes, 1,100 subjects | -46 | -19 | -77 | -73 |
| 40 codes, 1,080 subjects | -10 | -6 | -24 | -21 |

Five tasks of PhysioNet 2012 with 850 stays, and rare U-shaped outcomes beside two weak tasks, changed by at most 1.

**Attempts.** Multiplying that weight by the step factor itself gained about as much, but narrowed the prior of a rare task whose feature another task trains. Without the square, two of four regressions with 100 codes stayed at -.05.

**Not fixed.** A chance fit beyond the threshold still passes for a nonlinear signal, and is not shrunk at all. The lowest skill in any run was -.16. A weak task beside a strong one gains nothing.

**Test.** `test_several_labels_without_any_signal_end_level_with_a_constant`.
