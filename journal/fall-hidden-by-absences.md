# Changing absences hid a falling score

**Found by** reading the project's records. While a changing tenth of the sites was absent, a fall of under 0.2 raised no alert and left the latest version the best.

**Cause.** The [required lead](best-version.md) grew by both versions' absent fractions, as if every absent site had the extreme score, and the two sets had opposite ones.

**Fix.** The lead must exceed the sampling error by the larger of two terms.

| Term | Covers |
|---|---|
| The net change of `coverage` or `subject_count` | An outage or a change of the data, at the worst case as before |
| Half of the Euclidean distance between the two rounds' `site_weights` | Sites that replace others. Many small ones add like independent errors, one large one does not, and a site that both rounds lack adds nothing |

The manifests already hold the weights, so the rule also covers stored versions. Each of the last three versions may now be led by another earlier one, since each has its own absences.
A margin from the summaries alone was rejected: it cannot tell two large sites that alternate from many small ones.

**Measurement.** Simulated sites with log-normal sizes, their own signal and prevalence, and the default noise. Each is absent with a probability of 10%. A cell has the runs of 20 with
an alert, before and after the fix, for AUROC / R².

| Sites, validation subjects | No fall | Fall of .05 | Fall of .10 |
|---|---|---|---|
| 240, 50,000 | 0 → 0 / 0 → 0 | 0 → 20 / 0 → 20 | 0 → 20 / 0 → 20 |
| 240, 3,000 | 0 → 0 / 0 → 0 | 0 → 1 / 0 → 0 | 0 → 20 / 0 → 19 |
| 40, 50,000 | 0 → 0 / 0 → 0 | 0 → 14 / 0 → 18 | 9 → 20 / 4 → 20 |
| 7, 50,000 | 0 → 0 / 0 → 0 | 11 → 15 / 11 → 16 | 17 → 20 / 13 → 20 |

Without a fall, no run named another version than the latest, also when 30% of the sites stayed absent for six rounds at a time.

On PhysioNet 2019 in 48 unequal sites of one ICU type each, trained in one process with the same absences, a fall of R² from .73 to .61 raised the alert in 2 of 2 runs, and in none before.
The ten other pairs of a run and a task raised none. Twice an earlier version was the best, and both times its true R² was .09 higher.

**Cost.** Two equally large groups of sites that alternate, and whose scores differ systematically, can now look like a fall.

**Tests.** The fall of a tenth, and the last three tests of `tests/aggregation/test_ranking.py`.
