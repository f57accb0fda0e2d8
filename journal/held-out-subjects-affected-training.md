# Held-out subjects changed what left a site (partly open)

**Found by** an independent test of privacy and access. With `allows_evaluation = false`, one held-out subject's last stay and death changed the registration: 246 against 296 subjects, and `underivable_labels` against `too_few_subjects`.

**Cause.** The setting only turned the evaluation off. Every other reader saw all splits: the end of the data, the absent codes and the unit check of a derivation, the validation of labels, the inspection, and the proposed rules.

**Fix.** `ReadPolicy.isolates_held_out` makes `MedsReader` omit those subjects' events and labels, so no user of a reader needs to know the policy. A derivation still labels them, for `site compare`. It evaluates them in frames of their own, with the end of all data, and an error in such a frame is a warning. A part's key includes its held-out subjects, so an append stays incremental. An independent test of this fix found that a held-out label without a time still stopped the site, because its file was checked before the filter. A file that cannot be read, or a row without a subject, still does.

| Option | Why not |
|---|---|
| Separate the splits under every policy | With a split by time and one stay per subject, the training subjects would lose up to a horizon of labels, at sites that gain nothing |
| The files' modification time as the end, as under a budget | It is wrong for shifted dates and old exports, and the setting promises no isolation among training subjects |

**Cost.** Such a site no longer learns of faulty held-out records from `site check`. If it cannot write its directory, labels that depend on `_DATA_END` need `data label --isolate-held-out`. Every site rebuilds its cache once, because the policy is in its key.

**Open.** An import proposes its rules from all subjects, before any site reads the directory. If held-out subjects have a time for `AGE`, the others' `AGE` without one is ignored. Dropping the proposals, as a budget does, would change the reading of dates, flags and static codes at every such site. The import would have to propose from the other subjects only, and again whenever a split changes.

**Tests.** `tests/site/test_held_out_subjects.py`, two in `test_policy_bypasses.py`, and the expected failure in `test_data_dependent_decisions.py`.
