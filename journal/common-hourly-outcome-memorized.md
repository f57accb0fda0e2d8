# A common hourly outcome with few stays ended worse than a constant

**Found by** an independent test of the clients. On PhysioNet 2019, "the record ends within 24 hours" had an AUROC of .73 with 300 to 600 stays, but a skill of -.01 to -.19.

**Cause.** 6bc43e6 let an outcome's rows multiply its [evidence](weak-task-memorized.md) by up to 11, because a rare, short episode has more positive subjects than events. A common outcome has not, so its limit was lifted,
and the encoder memorized the stays.

**Fix.** That gain is at most the square of 0.1 over the task's squared error. It is gone from 0.1 on, and whole up to about 0.03.

Cells are the skill ×1,000 on 5,000 other stays, each from one run with site processes.

| Limit of the gain | 400 stays, 2 sites | 600 stays, 5 sites | 3,000 stays | `sepsis_hourly` with 2,900 stays, two samples |
|---|---|---|---|---|
| None | -34 | -186 | 193 | |
| 0.25 over the squared error | 35 | 7 | 192 | 91, 93 |
| 0.1 over the squared error | | 62 | | 76, 79 |
| **The square of that** | 70 | 35 | 184 | 96, 95 |

A sample of 500 stays that was not used for the choice rose from 83 to 105.

**Cost.** The task loses .01 with 3,000 stays. The final scores of the experiment `natural` are unchanged. `speed` ran before this fix: its hourly task has a gain of at most 4.2, where the new limit ends at 10 or more.

An independent test then found that a strong common outcome, a heart rate above 90 in the next hour, loses .03 to .13 of skill with 100 to 400 stays, in 7 of 7 pairs: for example .424 for .497.
The fix stays, because a head that is worse than a constant is the worse bug. [Cross-validation](cross-validated-evidence.md) later gave most of it back.

**Test.** `test_the_encoder_does_not_memorize_the_few_stays_of_a_common_hourly_outcome`.
