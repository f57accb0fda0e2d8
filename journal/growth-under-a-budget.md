# Under a budget, appended data made the model worse

**Found by** an independent test of the site client, on PhysioNet 2019.

**How it showed.** Three sites with ε = 8 first ran with 500 stays each, and had 3,000 when the rounds started. Cells are the held-out skill over a constant, from one or two runs.

| Stays | Kidney injury | Creatinine | Hourly sepsis | `embedding_norm` |
|---|---|---|---|---|
| Always 500 | .029, .034 | .36, .42 | .018, .016 | 2.5, 2.3 |
| From 500 to 3,000, before the fix | .016, .017 | .18, .19 | -.007, -.009 | 8.7, 10.0 |
| The same, after it | .079 | .54 | .033 | 2.2 |
| Always 3,000, before and after | .119, .123 | .66, .67 | .051, .051 | 2.1, 2.0 |

**Cause.** A site sent sums over its current subjects with its first count. The coordinator took the excess for longer embeddings and larger errors, so the heads hardly moved. Shrinking data had the opposite effect.
The site's only evidence of growth was the sum of the norms, which cannot tell more subjects from longer embeddings.

**Fix.** Each round's release also has the tasks' counts, for 3% of its cost. If their mean over the releases differs from the registered count by 3.5 standard errors, the site uses it.
The sums of a grown site are scaled to its registered count, from which the round's limits follow, and their noise shrinks alike.

Counting again after each change of the data was not built, because each count costs 5% of the whole budget.

**Cost.** The encoder's gradient has 4% more noise. The plan still weighs a grown site by its registered count, until it is [counted again](growth-detector.md). A change within 3.5 standard errors is missed: that is about 45 subjects for one task in the first round at ε = 8.

**Test.** `test_sites_train_as_if_their_current_data_had_been_counted`, whose norms were 27, 6.8 and 1.0 in place of 3.5.
