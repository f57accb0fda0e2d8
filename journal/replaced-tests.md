# The tests of 0.5.0 that were removed or changed

An independent check, which wrote none of these changes, compared each test of 811df008 that had lost its name or an assertion with the suite at 743719be.
It read the differences, and did not inject faults. One test was narrower, and is restored. One is looser, and its former limit is an expected failure.

## Removed names

Those of the row budget were in `site/test_row_budget.py`. The [plan's row limits](planned-row-limits.md) replaced the budget, so a site's speed no longer selects its rows.

| Test of 0.5.0 | Now | Verdict |
|---|---|---|
| `test_a_slow_large_site_trains_on_fewer_rows_in_the_same_direction` | `test_a_limited_large_site_trains_on_fewer_rows_in_the_same_direction` | As strict: the same assertions, with the plan's limits as the cause |
| `test_under_the_default_noise_a_slow_sites_mean_delta_has_the_direction_of_a_fast_ones` | `test_under_the_default_noise_a_limited_sites_mean_delta_has_the_direction_of_a_full_ones` | As strict. A slow site's update must now also equal a fast one's bit for bit |
| `test_other_sites_send_the_same_update_at_any_speed` | `test_each_delta_of_a_slow_large_site_has_the_direction_of_a_fast_ones` | **Narrower**: no small site, no fixed pace, and no comparison of a trainer's two answers to one assignment. Restored under its name, and it passes. It slows the CPU, because training no longer gets the link's speed |
| `test_the_batches_shrink_before_the_head_sample_and_a_stall_changes_neither` | `test_only_many_sites_of_a_large_encoder_have_smaller_batches` | It tested the removed `RowBudget`. The new rule's values are tested as exactly, and the tests of equal updates cover a stall |
| `test_the_heads_sample_and_the_validation_rows_can_overlap_the_upload_but_no_step_can` | `test_only_a_task_of_many_sites_has_smaller_samples_and_not_at_a_dominant_site` | It tested the arithmetic of `RowBudget`. The new rule's fractions are exact, and `site/test_early_upload.py` tests the overlap |
| `test_the_timed_fixed_work_replaces_the_validation_rows` | None | None is needed: no timing selects rows |
| `test_only_a_measured_link_takes_time_from_the_row_budget` | `test_only_a_measured_link_has_a_transfer_time` | Only renamed |
| `test_each_worker_starts_with_long_tests` | `test_a_third_of_the_workers_start_with_long_tests` | As strict, for the suite's new order. It tests no promise of the product |

## Changed assertions

| File in tests/ | Change | Verdict |
|---|---|---|
| `site/test_row_budget.py` | Those of the tests above | See above |
| `site/test_early_upload.py` | An update has several prefixes, whose sizes are summed | As strict, with the same ratio |
| `model/test_wide_encoder.py` | Both assertions use a shared function | The same tolerances |
| `learning/test_weak_tasks.py` | One limit is rearranged, and a `max` became a `min` | Equal, and stricter |
| `learning/test_reported_metrics.py` | A second case, as an expected failure | The original case is as strict |
| `learning/test_later_cycles.py` | `get_cycle_state` replaces a method | The same states |
| `data/test_omop.py` | The expected laboratory results are 2 hours later | Still an exact comparison, with the documented delay |
| `cluster/test_finishing.py` | The head that was finished without 3 of 7 sites has a [`sites` mismatch](head-fits.md), and is `converged` only after another cycle | As strict, for a new mark. The fault, its timing and the assertions during it are unchanged, and both heads must now converge |
| `aggregation/test_schedule.py` | The common head has that mark after an outage | As strict: its state is exact for each version, it is still `is_converged`, and it must recover too |
| `learning/test_finishing.py` | The same mark | As strict: still `is_converged`, with exactly that mismatch |
| `tasks/test_score_counts.py` | The counts have a third part | Stricter: a norm of 1 for each part, and still the square root of 2 for all |
| `masking/test_faulty_sites.py` | A second factor, as an expected failure | The original factor is as strict |
| `learning/test_stability.py` | `follows_encoder` replaces `outdated_tasks` | The same condition for every task |
| `learning/test_several_outputs.py` | The count of each class replaces the smallest | Stricter |
| `learning/test_acceptance.py` | [12 draws](tests-on-one-draw-of-noise.md#a-label-without-a-signal) replace one, and one may reach -.015 | **Looser** for the original draw, whose skill is -.0104. The former limit of -.01 applies to all 12 in a strict expected failure, which the README lists |
