# Under a budget, the times of writes decided when subjects were counted

**Found by** an independent test of [the first fix](task-counted-too-early.md), and a reading of its limits.

| How it showed | Cause |
|---|---|
| Labels that arrived at the second write to a task's files stayed out until the eighth | Only the 1st, 8th, 64th and 512th write led to a count |
| Rewriting unchanged labels cost 2 of 10 updates | An exact test of the contents would reveal a new subject |
| A site that had grown tenfold kept its weight | An admitted task was never counted again |

**Fix.** Each count also pays for one run of the sparse vector technique. After a write, the site tests with noise whether any task has passed the minimum or twice its count. Negative tests are free. The first positive one leads to a count, which pays for the next run.
The threshold rises with the logarithm of the number of tests. The noise allows for a second positive test by one copy of the ledger.

| Calculated | ε = 1 | ε = 3 | ε = 8 |
|---|---|---|---|
| Further subjects at which half of the first tests are positive | 215 | 78 | 33 |
| The same at the 100th write | 545 | 198 | 83 |

With site processes at ε = 3, a task whose 3,000 labels came at the third write trained in the next round, and the other task's weight rose from 26 to 1,519. The tester's 13 rewrites left all 10 updates.

| Option that was not built | Obstacle |
|---|---|
| Using the counts that each round releases | A site without an admitted task, or in a converged federation, has no round |
| Paying for the test at the first write | A rewrite would still cost an update |
| Taking its cost from the counts' 5% | 41% more noise on the count that admits a small site |

**Cost.** A count takes 7.5% of the budget, not 5%, so each update has 1.3% more noise. A growth costs about one update of the default 10.
A task that gains fewer subjects than the table says can stay out for many writes, where release 0.4.2 counted it if that happened at the first. A task near the minimum has a false positive in at most 2.5% of first writes, and 15% of years with daily writes.
An independent test with site processes confirmed that regression: at ε = 3, a task that grew from 2 to 60 subjects stayed out at 6 of 6 sites. It is open, with an expected failure. The fix stays because the former rule missed a growth of any size at most writes, and charged for rewrites.
The ledger has format version 3.

**Tests.** `tests/site/test_recounts.py`.
