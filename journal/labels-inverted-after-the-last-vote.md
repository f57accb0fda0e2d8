# Labels that were inverted after a cycle's last vote were trained and served

**Found by** an independent retest of [the fix of false alarms](withholding-without-end.md). Release 0.5.0 did not have the bug.

**Symptom.** A site with 30% of a regression's labels got an inverted export after version 11. It trained all remaining rounds, and the test R² fell from .649 to .434 in a `converged` version. A migration promoted such a challenger.

**Cause.** A table was tested only against the median on its own head, and no vote follows a cycle's eleventh round until the cycle has ended.

**Fix.** The plan marks the reference as final in those rounds (`LabelCheck.is_reference_final`). A site that has no tested table then scores the current head, and tests that table against the final reference before it trains.
That includes a site that has missed the votes. A site with a budget adds each release's table to its evidence. The critical value and the number of tests in a round are unchanged.

| Option | Result |
|---|---|
| Test against any earlier reference | Not built. An early head can be opposed to every site's labels, which caused the false alarms |
| Vote in all later rounds | Not built. Every site would score every head, and the labels would still enter an update. Late heads have also memorized wrong labels |
| Keep the reference's model at the site | Not built. It needs a second stored model |

**Cost.** A site that starts in those rounds scores one more head. The plan and the assignment have one more field. The null hypothesis now includes that a head after the last vote is not opposed to correct labels.
A seeded federation with correct labels, a budget and a late restart has the same model hash after 24 rounds. Labels that are inverted before the last vote still enter up to four rounds, and a challenger follows (R² .644 against .647).

**Test.** `tests/learning/test_late_label_changes.py`. The two cases now end at .651 and .649.
