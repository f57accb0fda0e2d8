# A time-to-event task's counts showed its exact number of events

**Found by** an independent test of the heads on unchanged processes. With five masked sites, a viewer read an interval's `row_ratio` as exactly 1348/1220, and as 1347/1219 once one patient had an event on day 10.

**Cause.** Counts have no noise, because no label changes a task's. But a site trains each interval like a task, and an interval has only the rows without an earlier event, less some censored ones.
`test_released_values.py` let a count move by 1 also between data sets that differ only in labels.

| Value of an interval | Fix |
|---|---|
| `subject_count`, and a report's two counts of validation subjects | Noise of 2 that is new in each round, and as much that never changes |
| `row_count` | That noisy count, plus the rows beyond each subject's first, with noise of twice their bound. The bound follows the federation's ratio, which starts at 1 |
| A report's training subjects, the count of a revision, and the variance of a sample's noise | They follow the whole task's subjects. `coverage` and the 5% of a revision compare with that number anyway |
| Whether the site reports on it | A site with validation labels of the task reports on every interval, if need be with the offsets alone |

| Option for `row_count` | Outcome |
|---|---|
| The noisy count times the site's rows per subject of the whole task | Rejected by calculation. If only one site has repeated rows, the two sums isolate its count, under its own share of the noise alone |
| The task's exact rows | Rejected. The coordinator lacks the matching count of subjects beside sites with a budget |
| **Bounded extra rows, with noise** | The coordinator takes up to 34 of them for none, so a task with one row per subject keeps the ratio 1 |

**Tests.** `tests/model/test_released_values.py` now permits no change of an exact value when only labels differ, for every task type. It has such pairs for a long stay, for validation subjects, and for a site that samples or reports a revision.
`tests/learning/test_interval_counts.py` reads the manifest.

**Cost.** An interval's count has noise of 2.8 subjects, and so has the `subject_count` of the task's metrics. Its row ratio grows at most fivefold per round, so hourly labels need three rounds.
A large site samples a late interval at the whole task's rate, with that rate's noise. No format changed, and other task types have the same values.

The finder's script took any difference between its two federations for the leak, which noise also gives. A copy tests whether the ratio has the true count as its denominator.
