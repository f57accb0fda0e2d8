# A weak task of a small federation ends worse than a constant

**Found by** an independent test of the clients. With 760 stays of PhysioNet 2012, the length of stay had R² .08 at version 2, and was `converged` at -.04.

**Cause.** A cycle lasts at least 14 rounds, in which the encoder memorizes the labels. The head is fitted on the same subjects, and no validation loss ends a cycle.

**Not fixed.** Cells are the final R² of two seeds, on 1,700 generated subjects with 40 codes.

| Attempt | A weak task (at best .02) | A strong one (at best .5) |
|---|---|---|
| The defaults | -.289, -.312 | .409, .387 |
| Three times the weight decay | -.162, -.181 | .450, .448 |
| Half the cycle's length | -.041, -.044 | .458, .463 |
| A tenth of `training.learning_rate` | -.013, -.014 | .474, .476 |

None beats a constant. These labels are linear, which favors an encoder that hardly trains, and no attempt was checked on real data. A rate that falls further with the event count is the next one to try.

**Test.** The expected failure in `tests/learning/test_weak_tasks.py`.
