# A round's second update had new noise on the same data, or the same noise on other data

**Found by** an independent test of the masked round, and a reading of every use of noise.

| How it showed, without masks and without a budget | Cause |
|---|---|
| After any policy edit during an upload, the site sent the same values with independent noise. In one run, noises of 2.6 and 1.8 averaged to 1.2 | The [earlier fix](noise-of-a-second-update.md) keyed the noise by the replaced update |
| Two running copies with different data added the same noise, so the difference of their updates was exact | The key had only the seed, the round and the model |

**Fix.** One rule replaces the replaced update's digest: the key of each noise has the values that it covers, and their scales. A budget's noise already had that rule.
There are four parts: a task's head terms, its training head's delta, its validation sums, and the encoder's delta. An edit that changes no value gives the same bytes again.

This was rejected earlier because it redraws all noise, and comparisons could no longer pair theirs. So a simulated site and the in-process federation keep the former key (`has_paired_noise`). Their seeds are public, and their results have the same bits as before.
`mtfed site run` has no such option.

**Cost.** One hash of the update's values. Two copies on different CPUs can differ in a last bit, and then have independent noise on the same data, as a repeated round has.

**Tests.** `test_a_policy_edit_adds_no_new_noise_to_unchanged_terms`, `test_two_running_copies_with_different_data_have_different_noise` and `tests/model/test_noise_keys.py`.
`tests/site/test_site_processes.py` repeats both cases with three `mtfed site run` processes of one seed, and fails with the former key.

## Open

An edit that changes the tasks changes the rows that the site draws. The remaining tasks' deltas, and the terms of a task whose rows are sampled, are then a second estimate with noise of its own.
It is a [limit](limits-of-faults-and-copies.md). These options were analysed, not built:

| Option | Obstacle |
|---|---|
| The same noise on both estimates | Their difference would be exact |
| Reusing the first update's terms | Nothing that was made under the former policy may leave, and the deltas depend on the forbidden task |
| Declining the round | A round that needs the site waits for its deadline, and its repetition is a second estimate too |

**A later attempt** drew each task's head sample by itself. The hourly task's terms were then bit-identical, but the training head's delta and the encoder's still differed by 1.1 and 1.3 times their norm, because all tasks share the local steps.
It would pass the test and leave the second estimate, so it was not kept.
