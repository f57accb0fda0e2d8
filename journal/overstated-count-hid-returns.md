# An overstated label count hid returns and skewed `coverage`

**Found by** an independent [check of the changed tests](changed-tests-review.md).

**How it showed.** One of seven sites of 1,000 subjects registered 10⁶. With two others absent, `coverage` was .998 for a true .714, and their return started no cycle.

**Cause.** Both used the registered counts, uncapped for the sake of truly large sites.

**Fix.** A training round's sum has its sites' true number of subjects. If they have registered over a tenth more, the largest counts get the common limit under which all add up to that
number. `coverage` and the test for a return use those `count_limits`. A site keeps its limit until its next training round. A site with a privacy budget adds a weight to the sum, and gets no limit.

The cap of the weights would not do: it hides the return of a truly large site, and a count of 9,000 is below it and gave a `coverage` of .867.

**Limits.** The sum does not say who overstates, so a truly larger site is lowered first. A site that also overstates the count in its update is not caught.

**Cost.** A manifest has `count_limits` while a count is overstated.

**Tests.** `test_an_overstated_count_does_not_hide_the_return_of_other_sites` and `test_an_overstated_count_neither_skews_coverage_nor_hides_a_return`.
