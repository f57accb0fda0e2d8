# A task's new `unit` never reached a running site

**Found by** three independent tests. After `admin apply`, 8 of 8 updates trained labels in hours into a head in days. A
review of the documents found that a site with a privacy budget did so even after a restart.

**Cause.** The site fetched the tasks again only if their names differed. Under a budget, every test of the labels'
scale was a warning, since an exclusion publishes its result.

**Fix.** Polls carry a hash of all task settings, and any change makes the site fetch them. A stated unit is no
statistic of the patients, so a conflict of two stated units now excludes the task under a budget too. The statistical
tests stay warnings there.

**Test.** `test_a_new_unit_excludes_the_labels_of_a_running_site`, with and without a budget.
