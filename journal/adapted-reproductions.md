# Reproduction scripts that no longer fitted the fixed programs

The independent tests of 0.3.1 left scripts for 132 cases, each with a control that leaves its trigger out.

## Release 0.4

Twelve cases read a format that a fix changed,
or waited for something that a fix prevents. They run as adapted copies. Someone who wrote neither the fixes nor the copies read each one,
and ran six of the scripts against 0.3.1, where all 8 of their cases showed their bug.

| Case | Change | Judgment | Run on 0.3.1 |
|---|---|---|---|
| Wrong metrics with the default `mean` and `std` | It accepts that no version has a metric | A metric must be right or absent. The control must have one | Yes |
| A task name of 64 four-byte characters | It accepts a refusal by `init` | The control is weaker: 50 characters for 63 | Yes |
| An encoder sum that is one site's update | No samples are opened any more, so it observes the residues inside the site processes | It covers all rounds and coordinates, but passes if every sum is withheld, even in the control | Yes |
| A wrapped sum | It skips a withheld sum, and requires released sums of 3 and of 7 sites | As strict | Yes |
| An interrupted rotation that blocks a restore | The trigger reads etcd's log | As strict | Yes |
| An export that goes backwards | Sites skip no manifests, so it repeats the steps five times | Stricter: an outdated export fails too | Yes |
| A sum that is refused for ever | One log line | As strict | No |
| A corrupt address file | The file's name | As strict | No |
| The helper of the masked cases | It returns no samples | No caller uses them | No |

All 132 controls hold on 0.4.2. Four needed a further change: two printed an R² that is now rightly absent, and two scored a custom encoder without `--permit-encoder`.

## After the rewrite for 0.5

Someone who wrote none of the code ran the scripts once against commit 4a5cab63, "Measure later cycles against a new federation", on an overloaded machine.
Of the 132 cases, 91 were run. **88 hold unchanged, 3 no longer fit, and none shows its bug.** The 29 cases about data, the 12 above and
the controls were not run.

| Case | Why it no longer fits | Adapted copy | Test that covers the bug |
|---|---|---|---|
| A correct site is suspended among sites with a budget | A log line reads `learning_state.expected_rms`, and that state is now an opaque dictionary | Holds without the line | `masking/test_correct_sites.py` covers correct sites, though not this return among budgets |
| A rare head stays frozen | It starts up to 8 federations to find a poor version 4. None was poor, and it exceeded this run's timeout of 700 s | Holds with one attempt. At version 40 the head is rightly stale, and its challenger still trains | `learning/test_outages.py`, `test_a_head_from_an_earlier_encoder_is_stale_until_its_sites_have_trained_it` |
| More than 4,096 sites are invited | The limit is now 8,000 | None | `coordinator/test_limits.py`, `test_an_invitation_beyond_the_largest_number_of_sites_is_refused` |

Four reproductions of faults of 0.4.3 pass unchanged. Inverted labels at one site leave the rare task's test AUROC at .807. Corrected labels start a cycle,
which takes it from .792 to .803. A second enrollment leaves an added task's quorum at 5. The 9 tests of assumptions about etcd pass.

A review of the changed tests found one that no longer reached its subject: the test of a migration during the first cycle started no migration cycle.
With a real migration at version 6, a weak task's skill was -.003 before it, then -.029, -.004 and .003, and .011 at the cycle's end (one seed).
Release 0.4.3 had .017 before it, and at least .015 afterwards. The test now migrates, but checks only the cycle's end, and docs/validation.md lists the drop as a limit.

## After idling and the worker processes

All 120 current cases ran once, at commits from 1af721f3 to 94e240a6, on an overloaded machine with a timeout of 1,200 s. **115 hold unchanged, 4 hold as adapted copies, and 1 no longer fits.** One was repeated,
because its source changed while it started. The corrupt database that spreads and the frozen rare head, which had timed out before, only needed the longer timeout. The invalid plan's case now holds because `encoder_noise = 1e30` is refused.
The controls were not run.

| Case | Why it no longer fits | Adapted copy | Test that covers the bug |
|---|---|---|---|
| A replica is ready before it has verified its old blobs | It waits for 330 versions, and the federation idles | Holds with a `last_version` | `coordinator/test_rejoin_repair.py`, `test_a_ready_replica_has_repaired_every_retained_blob` |
| A returning site stays late | It waits for 32 versions, and the federation idles | Holds with a `last_version` | `cluster/test_slow_sites.py`, `test_rounds_wait_for_a_slower_site_again_after_one_absence` |
| `exclude-absent` times out with 2,000 sites | It imports `create_unlogged_egress` | Holds with `UnloggedEgress` | `coordinator/test_limits.py`, `test_exclude_absent_covers_more_sites_than_one_transaction_holds` |
| A correct site is suspended among sites with a budget | As above | Holds without the line | As above |
| More than 4,096 sites are invited | As above | None | As above |

### Two changed tests

`test_smaller_batches_alone_change_only_the_delta` required a correlation of .5 between one round's deltas with full and with smaller batches. Since rows are drawn by subject, that is .40 to .47, and two
full rounds have only .54. It now requires .65 between the means of four rounds, and has .735. So it is **weaker on a single delta**, and stricter on the length, which it did not check: the
projection must be within 25% of 1, and is 1.04. Batches of 8 rows fail both checks, with .31 and .49. Four runs gave the same values. It has since moved to 16 rounds, with .85 and 20%.

`test_a_cycle_ends_and_a_request_starts_one_more` came to accept heads without evidence, and so no longer required each head to have converged. Its second change requires that of the manifest again, and
derives each retrained head's state from its parent's. It is as strict as before, except that it passes if all heads but one lack evidence.

### Later changes, read but not run

| Test | Judgment |
|---|---|
| `test_wide_encoder.py` | **Weaker.** With 8-bit products the tolerance is 4 / `INPUT_LIMIT`, at least .03, and was .01. A new test requires the forward pass to be exact on 8-bit values, but the gradients have only the wider bound |
| `broken_builds/serving_old_data.py` | Narrower. It corrupts the step in a poll's response, and no longer a downloaded one |
| `test_early_sealing.py` | As strict. Two cases moved to 99 sites, and new ones cover the rule that applies from 100. The expected 2.5 s follows the product |
| `test_row_budget.py`, `test_export.py`, `test_workload.py`, `test_long_tail.py`, `test_batching.py` | As strict. No new batching test shows that the loser of two concurrent receipts is refused, which the check with site copies does |
| The golden model hash | It was recorded anew twice, so it shows only that later changes keep these bits |

## The final source of 0.5.0

All 120 cases ran once at f01cf736, on an overloaded machine. **115 hold unchanged, 4 hold as adapted copies, and 1 no longer fits.** They are [the same five](#after-idling-and-the-worker-processes), for the same reasons. The controls were not run.

### Relaxed tests

A model that had written none of these changes ran each test with its former limits.

| Test | Judgment | Now |
|---|---|---|
| A site with half of the positives misses six rounds | **Weaker in three ways**, and needlessly: the limit fell from .88 to .80, the last assertion read the challenger instead of the served model, and a neighbouring case moved from round 3 to 5. It hid no fault: the ratio is .916, and the served model has .998 after the return | All three are restored and pass, so there is no known issue. A departure after round 4 still [costs up to 20%](absent-site-moved-the-mean.md#results) |
| The 8-bit kernel | **Weaker**, which 8-bit products need: the largest error after three steps is .014, and .027 without VNNI, so the former .01 cannot hold. But the limits of .031 and .063 were 2.3 times those | 1.5 times the measured errors. The gradients still have no exact test |
| `serving_old_data` | **Narrower.** No broken build reached the checker's reading of a download | `serving_an_old_download` does, and the checker reports it |
| The scale of a linear path | **Weaker.** Its lower limit fell from .85 to .72 when the fit began to count 0.75 of the folds' deviation, also for the cases without noise | .85 to 1.12 of the ratio that this implies. The cases have .90 to 1.00 |

The other changes of tests since b20ce847 add cases, follow a renaming or a format's number, or are as strict. The acceptance test's expected failure passes with its assertion unchanged, and another configuration took its place.
The golden model hash was recorded anew once more.
The tests of released builds now wait 900 s for those to compile their kernels, and assert the same.
