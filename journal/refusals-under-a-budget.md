# Under a budget, a refusal of the data is an exact test (open)

**Found by** a review of the budget. A site with 5 of 60 labelled subjects without events trains, and one with 6 declines with `missing_events`. A malicious coordinator can move the thresholds of the unit checks through the schema's means.

| Option | Why not |
|---|---|
| One code for every refusal | The refusal itself is the bit |
| Only warn, and train | A wrong unit or leaking times at one site would harm every site's model, under default settings |
| Decide by noisy statistics | This is the fix. Each of about 20 checks needs a bounded statistic, and a charge at every change of the data or the schema |

**Test.** The expected failure in `tests/site/test_data_dependent_decisions.py`.
