# An independent reading of the changed tests

This covers each test of 0.3.1 (974f262) that was deleted, lost an assertion or got another limit, timing, workload, seed or setting, and the tests of 0.4.0 that were replaced.
The method was a comparison of each function's two texts. The weaker tests were also run in their old form. Changes of only a name, a signature or a format number are left out.

## Weaker

| Test in `tests/` | Change | Result |
|---|---|---|
| `aggregation/test_planning.py`, an overstated count | It exempted the uncapped counts | **It hid a bug**, described below |
| `masking/test_faulty_sites.py`, a scaled result | It ran only with a patched, paired noise | The old form passes, and runs beside the new one |
| `masking/faults.py` | The garbage lost its seed | The seed is back, and the tests pass |
| `learning/test_large_matrices.py` | One seed's limit became that of a mean | [Recorded separately](tests-on-one-draw-of-noise.md) |

**The bug.** One site states 1,000,000 labels, beside six with about 43 each. While it is absent, the head's step has a norm of 0.0001, against 0.1 in 0.3.1, and the head is marked fresh.
A tenfold growth of the six starts no cycle. The cause is that the [delivered fraction](sample-taken-for-the-site.md) and [growth](outdated-head-called-converged.md) use uncapped counts.
Two tests in `aggregation/test_planning.py` show it within one process, and both pass on 0.3.1.

## As strict

| Test in `tests/` | Why, or its replacement |
|---|---|
| `admin/test_rotation.py` | It has every old interruption, and those of the [second rotation](rotation-copied-secret.md) |
| `aggregation/test_codes.py`, a sum out of range | `test_a_task_update_that_is_out_of_range_refuses_the_round` has the old input. The old test keeps the check of the sum |
| `cluster/test_cycles.py`, a repeated request | `test_a_command_whose_only_response_is_lost_succeeds` |
| `cluster/test_migrations.py` | A site that keeps training holds the round open, since a blocked one times out. It has more assertions |
| `cluster/test_excluded_sites.py` | It read a field that does not exist, and now also restarts a site |
| `formats/test_upgrade.py`; the helper of `storage/test_corrupt_database.py` | They wait for a precondition, and keep their assertions |
| `learning/test_targets.py`, `masking/test_faulty_sites.py`, `masking/test_validation_rounds.py` | They have the old limits under the default policy. The tests of 0.3.1 also pass with the old, unprotected one |
| `masking/test_faulty_sites.py`, a small site, a transient fault, a wrong bit | `test_scaled_residues_of_a_site_of_any_weight_are_never_committed`, `test_a_follow_up_suspends_nobody_after_a_transient_fault`, `test_a_wrong_share_gets_its_round_refused` |
| `masking/test_shared_protection.py`, negligible weights and consent | It turns off the plan's cap to reach the key holders' rule. `masking/test_site_weights.py` tests the cap and the idle tasks |
| `model/test_training.py`, `model/test_subject_minimum.py` | The sample's limit is still 4,096, now as an argument. A subject's term keeps its upper bound, and its gradient must be exact |
| `model/training_setup.py` | It clips as a site does, and still allows one overflow in a row |
| `model/test_recalibration.py`, `protocol/test_evolution.py`, `site/test_privacy.py` | They add the encoder's permission, a plan version and an assertion |
| `data/test_known_issues.py`, three expected failures | `data/test_static_outcomes.py` (a refusal), `data/test_leakage.py` and `data/test_units.py` |

## The old test asserted a bug, or behavior that a fix replaced

| Test in `tests/` | The old assertion | Journal |
|---|---|---|
| `cluster/test_absent_sites.py`, `simulation/test_simulate.py`, `aggregation/test_planning.py` | Two of five sites train without masks | [Masks](masks-turned-off.md) |
| `cluster/test_absent_sites.py` | A site is absent right after a restart | [Status](wrong-status-advice.md) |
| `admin/test_recovery.py` | Round numbers alone decide a revocation. `test_a_site_that_another_directory_invited_again_keeps_its_key` keeps the case in which they do | [Revocations](restore-revocations.md) |
| `aggregation/test_aggregate.py` | The model hash of the earlier arithmetic | [Wrapped sums](wrapped-sums.md) |
| `masking/test_faulty_sites.py`, two tests of samples | Coordinates of single sites are opened | [Single sites](single-sites-under-masks.md) |
| `masking/test_faulty_sites.py`, a large training delta | It is not flagged in the first round | [Limits](correct-sites-named-as-faulty.md) |
| `masking/test_protocol.py` | Answers that disagree give a release | [Answers](wrong-answers.md) |
| `site/test_row_budget.py` | A slow site's terms count only its sample | [Samples](sample-taken-for-the-site.md) |
| `site/test_privacy_budget.py` | A deleted ledger renews the budget | [Budget](budget-restart.md) |
| `model/test_migration.py` | An added code may change the outputs without a declaration | [Codes](code-changes-of-custom-encoders.md) |
| `data/test_inspection.py` | `yes` also verifies the times | [`verified`](verified-turned-off-leak-checks.md) |
| `data/test_leakage.py` | An untimed baseline is a feature, and so is a date on its own day | [Times](unknown-times-at-large-sites.md), [dates](dates-without-any-time-of-day.md) |
| `data/test_features.py` | Other subjects decide what an indicator is | [Indicators](indicator-depended-on-other-subjects.md) |
| `data/test_append.py` | A second result of one date is added without an option | [Corrections](append-corrections-of-dates.md) |
| `data/test_text_results.py` | A text of 40 characters gives no code | [Cells](misread-cells.md) |

## Expected failures that became a different requirement

| Test in `tests/` | It required | It now requires |
|---|---|---|
| `learning/test_reported_metrics.py`, a long tail | The true R² | No `r2`, and a right clipped one. Bounded reports cannot carry the true one |
| `storage/test_corrupt_database.py`, a reconnected member | No copy of a corrupt database | The [copy is deleted](copied-corrupt-database.md), and no database keeps the altered value. The test stops the leader itself |

## From 0.4.1 to 0.4.2

Each change was read by someone who did not write it.

| Test in `tests/` | Change | Judgment |
|---|---|---|
| `protocol/test_evolution.py` | Plan 8 for plan 7 | As strict |
| `model/test_training.py`, a subject with 300 rows | The bounded gradient includes the new value `omitted_error` | As strict: the bound covers one more value |
| `model/test_private_training.py`, a site's share of the noise | Without exact sites it compares with the stated noise | As strict: the old assertion is its first parameter |
| `learning/test_pooled_fixed_point.py`, hourly labels at small sites | None, but `_BUDGET_NOISE_FRACTION` went from .35 to .3 after a draw gave .799 for a limit of .8 | The constant was chosen on the test's seed |
| `coordinator/test_degraded_leader.py` | It asserts before the fault ends, and requires the alert and its end | Stricter, with the same limits |
| A failed `exclude-absent` | It fails the one transaction, since no second batch exists | The same assertion, and the old code fails it |
| `storage/test_corrupt_database.py`, a dispute | It required a halt where an expected failure required none. Its log is now purged | The old scenario passes without a halt, and the purged one is an expected failure |
| `site/test_repeated_updates.py`, two copies | A copy that starts a round later rightly has a second total, so the test starts both together | The same 5 refused rounds and one charge |
| The overload | The backlog also occupied the event loop | **Narrower**: the fix did not pass the old scenario. [Both now run and pass](overload-taken-for-absence.md) |
| `conftest.py` | It closes a socket that asyncio accepts while its server closes | No assertion changed. The product runs on uvloop, which closes it |

## From 0.4.2 to 0.4.3

| Test in `tests/` | Change | Judgment of an independent reader |
|---|---|---|
| `learning/test_reported_metrics.py`, a removed code | One test required the earlier version as the best, and an expected failure a later one, on identical updates. They are merged | Two assertions are reversed. After a mistaken removal only the alert names the better version, which is a known issue |
| `model/test_private_training.py`, the cross-validation sums | It checks the noise of a round and the constant offset separately | As strict |
| `site/test_recounts.py` | It asserted the replaced schedule of counts | Its 1,000 late labels miss a small growth, which has its own expected failure |
| `learning/test_pooled_fixed_point.py`, an hourly outcome under a budget | An expected failure passed by chance, and now bounds each draw | It shows noise, and cannot show a bias |
