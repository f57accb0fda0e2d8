# An outcome that never has a time leaked as a static code

**Found by** reading the project's records.

**Cause.** Only a code's other events showed that it had lost its times.

**Fix.** The labels show it too. A static code is refused if it, its absence or a threshold of its value selects a task's smaller
class with a precision and recall of 90%, beyond chance, or if its rank correlation with a regression label exceeds .999. Ignoring
the code was rejected: `predict` has no labels, and would use it. A site with a budget only warns, since a refusal would be an exact
test of its labels. None of the 4 open data sets and 120 samples of 5 to 400 of their subjects is refused.

A first version built one array of all subjects for each code and task, and took 81 s instead of 5 s for 300,000 subjects, 2,000 static
codes and 6 tasks. It now counts with one join per task.

**Still open.** A discharge diagnosis that only half of the positives have gives the same table as a history that nearly always
leads to the outcome, such as dialysis before a high creatinine. That is [ambiguous](ambiguous-inputs.md).

**Test.** `tests/data/test_static_outcomes.py`.
