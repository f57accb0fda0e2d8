# A prediction depended on who else was scored

**Found by** an independent test of the data commands. One value of 2 in a train subject changed 66 of 100 held-out
predictions by up to 0.71, unless `--split` left that subject out.

**Cause.** 0 was no event only if the selected subjects had no value but 0 and 1.

**Fix.** For a code without a mean, 0 is never an event. Deciding per directory was rejected: one patient would still change
all others. No feature of the open data sets changes.

**Test.** `test_an_indicator_does_not_depend_on_other_subjects`.
