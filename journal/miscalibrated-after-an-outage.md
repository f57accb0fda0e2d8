# An outage halved the predicted risk for good

Found by an independent test of training, with 7 sites of which one or two have a higher base rate. [head-fits](head-fits.md) has the design.

| How it showed | Cause | Test in `tests/learning/test_head_marks.py` |
|---|---|---|
| Two sites crashed after the first finishing round. The head predicted .52 of the risk, was `converged`, and their return started no cycle | One delivered round removed a site from `unfitted_sites`, although the bias discards that round | `test_the_return_of_sites_that_left_in_the_finishing_rounds_repairs_the_heads` |
| A site returned after `exclude-absent`, or was new: .59 of the risk | `unfitted_sites` had only the members of the finishing rounds, and described the last cycle, not the served head | `test_a_new_site_marks_the_heads_until_its_cycle_has_ended` |

**Fix.** The head records each site's share of the weight in its bias. A member that it lacks marks it, and that member's update starts a cycle. A site with a privacy budget counts
with its noisy count, because its registered one measures only its precision. This also covers a site that leaves in a cycle's first rounds, which `attendance.py` cannot correct: the head says so until the site returns.

The cycle of a new site then raised a false alert, "its R² is 0.535, against 0.673", because the earlier score lacked that site at the same `coverage`. Such a cycle now drops the earlier score. `test_a_score_that_lacked_a_new_site_raises_no_alert_after_its_cycle` shows it.
