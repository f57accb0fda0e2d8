# A binary task's mean risk ends too low

**Found by** a search for generated data that shows [the remaining bias under a budget](budget-lowered-the-risks.md). Its control, without a budget, had the larger bias.

**How it showed.** Three sites of 1,500 subjects train in one process, with default settings. Cells are the mean prediction over the mean label on the training rows, over two seeds.

| Logit of the outcome | One task | Six such tasks | One task at ε = 8 |
|---|---|---|---|
| -6 + 3x | .89 to .91 | .92 to .96 | .99 to 1.00 |
| -5 + 1.2x² | .79 to .80 | .92 to .94 | .90 to .94 |
| -5 + 3xy | .78 to .81 | .92 to .97 | .94 |

**Cause.** Unknown. The last row's ratio is 1.31 at version 5, and falls steadily to .81. Without noise it ends at .75. The head may lag the encoder at the cycle's end, or the bound on a subject's term may remove more from positives.

**Fix.** None was attempted yet.

**Test.** `test_a_single_outcome_of_an_interaction_is_calibrated` is an expected failure. No test shows the bias under a budget: on small generated cohorts, the budget's noise is larger.
