# Bugs left the list because their tests were weakened or deleted

**Found by** an independent comparison of the tests of 0.4.3 and 0.5.0. **The cause:** the rewrite removed failing parameters, deleted expected failures, and put a test's
answer into its input as a rule. **The fix** changes only tests. Each is back with its limit, and the newer forms stay. None of these bugs is fixed by it.

| Test | Result | Adaptation |
|---|---|---|
| Small sites with a budget beside an exact one | **Passes** for the finished head: .94 to .98 of the observed risk. After 10 rounds it has .68, an expected failure | The exact site keeps validation subjects |
| A wrong database beside a purged log; 30 times the heads' rate; the version before a migration in the first cycle | Fail | None |
| Lending at 1,500 labels | .54, limit .41 | None |
| A stay's outcome at every hour under a budget | Up to 15% off, limit 6% | None |
| A task that grows by 50 subjects | Counted in 9 of 100 runs, limit 50 | None |
| Two copies of a site; a fault only in the encoder; two visual acuities | Fail | None |
| Without a rule: a preterm birth, a gestational age, daily offsets, a dose at 00:00Z, a diagnosis of digits, an admission at midnight | Fail. The last one passed in 0.4.3 | None |
| A summer label at a hospital without daylight saving time | Fails | None |
| An earlier release's offset of one hour, and its summer label | Fail | They write that release's files and read them through the migration. The second states the zone, without which today's reader withholds the previous day |
| A newer export with an earlier modification time | Fails | It has no `exports.json`, whose latest times are no longer read |
| A weak task with 400 subjects | The first sample has -.0106, limit -.01 | That margin is too small for a strict mark, so it also has a sample with -.022. The cause is now the sample's own mean |
| The noise of 180 sites in an unfinished head | An RMS of .53, limit .4. Release 0.4.3 had .44 | Its first 8 draws passed in 0.4.3 and now have .43. They are part of the 96, and too near the limit for a case of their own |
| A federation that grows from a pilot | The original seed reaches .84 of the control, limit .9. Five others reach .90 to .99 | Each of 16 seeds must pass, so that no lucky draw passes the test |
| A single delta of a slow site, and of smaller batches | Correlations of .26 to .46 and .30 to .54, limits .4 and .5 | Each of six rounds must pass, for the same reason. Both passed in 0.4.3 |
| The 8-bit kernel | .0135, limit .01 | That limit was the bfloat16 kernel's. A new test requires exact gradients for 8-bit values, and **passes** with and without VNNI |
| Every head has evidence after a cluster's first cycle | The rarest of 8 tasks had none in 9 of 9 runs | The mark is not strict, because each run has other noise. The passing test now requires evidence of most heads, instead of one |

## Gone with its mechanism

`test_a_rare_task_is_not_shrunk_for_a_nonlinear_feature_that_another_task_trains` read `confirmed_fraction`, which the finishing fit has replaced. Its sample is now judged by AUROC,
and again all four rare tasks must pass, instead of one. They have .70 to .75, and the limit is .65.

The golden model hash and the waits for released builds state no behaviour to restore. `test_a_site_with_long_batches_returns_from_its_backoff` timed out, but was not weakened.

## A further bug

With a stated zone, the check for rows without events counts a dated label as empty although its features have the previous day's dated result. If most rows are like that, the directory is
refused. Release 0.4.3 read it. It is open: `data/test_daylight_saving.py`, `test_a_dated_label_whose_only_result_is_of_the_previous_day_is_not_refused`.
