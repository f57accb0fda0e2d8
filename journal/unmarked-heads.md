# A head was `fresh` on an encoder or a definition that it was not fitted to

Found by independent tests of the coordinator, of training, of the operator's tools and of the dashboard. [head-fits](head-fits.md) has the design.

| How it showed | Cause | Fix | Test in `tests/learning/test_head_marks.py` |
|---|---|---|---|
| A task that was removed and added again had an R² of .45 for .84 | Lags and marks covered only the tasks of the settings | The mark follows from the head's fit | `test_a_task_that_was_removed_in_the_first_cycle_returns_stale` |
| A promotion gave a removed task the challenger's head of one round | The quorum check covered only those tasks too | The promotion removes such a head | `test_a_promotion_does_not_serve_the_unfinished_head_of_a_removed_task` |
| `revoke --forget` in the first cycle made a stale head fresh | That path returned before the one that set the mark | As in the first row | `test_forgetting_a_site_in_the_first_cycle_leaves_the_unfinished_heads_stale` |
| After a new definition, the former head predicted .60 of the risk without a mark | Nothing recorded the definition | The fit has it | `test_a_head_is_stale_from_a_change_of_its_definition_until_a_cycle_replaces_it` |
| `versions`, the exports' warnings and the metric omitted an outdated head | They read `stale_tasks`, and `status` the head's state | All read `marked_tasks` | The first row's |

The dashboard showed a challenger's versions like any other, also while the served model had a forgotten site's influence. Its header and its version page now say both
(`tests/admin/test_dashboard_page.py::test_the_page_says_that_a_challenger_does_not_predict_and_that_a_site_is_not_forgotten_yet`).
