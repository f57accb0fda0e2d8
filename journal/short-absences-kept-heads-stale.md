# Short absences kept every head stale

Found by an independent test of [head-fits](head-fits.md), as a regression of it.

**How it showed.** Six equal sites with unchanged data, of which one was down at a time, for three versions. The head was `stale` from the first cycle's end, and `return` cycles followed one
another: with eight sites in process, five of them, and 142 of 160 versions stale. 0.5.0 converged once.

**Cause.** The bias is the mean of only four rounds, so a site that missed two of them was unfitted. The only repair was a whole cycle, whose four rounds lacked another site.

**Fix.** A task's finishing goes on while its head would lack sites and the remaining rounds, up to 12 in all, can still bring them to 70% of the weight. So a site may miss three of
11 averaged rounds. The rule for the mark is unchanged, and so is the arithmetic of a cycle whose head would not have been marked, or whose site missed all four rounds.

| Option | Why not (none was built) |
|---|---|
| Count each site's real share of the bias | One of six sites that misses three of four rounds still leaves 12% unfitted (calculated), and the head is wrong if that site differs |
| Compare the mean errors of the rounds with and without the site | A rare outcome's noise hides a site that differs. A test at two standard errors marks one of 14 equal tasks in half of the cycles (calculated) |
| The returning site's validation sums | They are masked, and have a tenth of the subjects |
| More than 12 rounds | Every cycle would then wait for a site that is down for good |

**Cost.** Up to seven more rounds, in place of a cycle of over 20. Each releases the finishing sums again, so the mean of their new noise has down to 5/12 of its variance (calculated; the exposure was not
measured). A task that loses its quorum for the rest of these rounds is outdated, where it would have lacked sites. No format changes. `natural` and the acceptance benchmark were not run.

**Open.** There is no extension, and so a mark and a cycle as before, in three cases. A site misses four or more of the rounds. A site of the task has a privacy budget, which is planned to end with
five rounds. Or the rounds lack over a fifth of the subjects on average, which keeps the behavior that `test_a_head_is_finished_only_by_rounds_with_its_quorum` requires of a large outage.

**Test.** `tests/learning/test_short_absences.py`. `test_longer_absences_of_equal_sites_do_not_keep_a_head_stale` is an expected failure.

Also open: a discarded challenger that ties leaves a `sites` mark, because equal losses do not show an equal calibration, so another cycle follows.
`test_a_comparison_also_confirms_the_head_that_only_lacked_the_absent_sites` in `tests/aggregation/test_schedule.py` is an expected failure. No fix was tried.
