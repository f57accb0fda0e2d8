# A head whose cycle was deferred raised no alert

**Found by** an independent check of the fixes to the `return` cycles.

**How it showed.** A site that a task's quorum needed delivered every validation round and no training round. After two cycles the head was still untrained, and its next cycle was 1,008 versions away. The status had no alert and no stale task, so `mtfed_alerts` and `mtfed_stale_heads` had nothing to count. Only the task's advice in `mtfed status` showed it.

**Cause.** A head that has never been trained is not outdated, and it meets its quorum in each validation round, so it is not stale. The deferral was only advice.

**Fix.** `list_deferral_alerts` adds that advice to the status's alerts, which the leader logs and counts. `stale_tasks` is unchanged: it is signed, the audit checks it, and the sites' anchors follow it.

**Cost.** `mtfed status` prints the advice twice. A federation that keeps a site which is too slow to train has a lasting alert.

**Test.** `test_a_deferred_cycle_raises_an_alert_until_its_task_can_train`, on real processes. Without the fix its alerts are empty.

**An independent test** found two faults in it. After crashes the alert named no site, which [another fix](crash-taken-for-a-slow-site.md) corrects. And tasks such as `icd:a` and `icd:b` counted as one alert, because an alert's key ended at its first colon.
It now ends at a colon that a space follows. Test: `test_the_alerts_of_tasks_with_a_colon_in_their_names_count_separately`.
