# Durations in hours were read as days

**Found by** an independent test of the clients and connectors, on release 0.5.0.

**How it showed.** An import stored `hours` as the unit of a time-to-event task's labels. The site trained on them as days, and predicted a 30-day risk of .081 for an observed .579.

**Cause.** Only a regression's unit was compared with the labels'.

**Fix.** `TaskType.label_unit` states the unit of each type, and the one comparison reads it. The site leaves the task out with `wrong_label_scale`.

**Test.** `test_a_site_leaves_out_durations_that_are_stated_in_hours`.
