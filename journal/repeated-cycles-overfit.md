# Each further cycle on unchanged data lowers the scores

**Found by** an independent test of the core. Over eight `admin retrain` commands on PhysioNet 2019, `aki_after_24h` fell from an AUROC of .834 to .813.

**Cause.** Every cycle trains the encoder on the same subjects, and no held-out subject stops it. A generated task with 3,000 subjects has R² .464, .451, .440 and .436 after one to four cycles.

**A failed attempt.** A peak of 0.08 in place of 0.25 kept that fall under .01, but a task with corrected labels then reached R² .42, not .68. A request looks the same in both cases, because corrected labels have the same counts.
The sites' flags of changed validation data cannot choose the peak either, because a request can come before any site has validated its new labels. Nor can the reports stop a cycle: a small federation's
[reported R²](weak-task-memorized.md#held-out-subjects) has a standard error of .17, and the fall is .01.

**Fix.** With few events, the schedule calls for a weight decay of up to 1.3 times the rate, but a cap holds it at 0.27, to protect rare tasks at the full rate. A first cycle then avoids overfitting only by ending early, and later cycles
continue toward the fixed point of that weak decay. The cap now applies to a round's decay at the cycle's peak, so a restart at a quarter of the rate has up to four times the cap. A first cycle, a pretrained encoder
and a federation with over about 9,000 events are unchanged.

Cells are the skill ×1,000 after the first and the fifth cycle, on two tuning seeds.

| Later cycles | Generated, 1,700 subjects | PhysioNet 2012: mortality, 1,500 stays | Death within a year, among five tasks with 850 stays | SOFA, 450 stays |
|---|---|---|---|---|
| Before | 457, 368 | 209, 194 | 130, 84 | 689, 729 |
| 3 times the decay | 457, 436 | 209, 219 | 130, 123 | 689, 709 |
| 8 times the decay | 457, 457 | 209, 166 | 130, 118 | 689, 586 |
| A frozen encoder | 457, 460 | 209, 217 | 130, 122 | 689, 717 |
| **The cap over the peak** | 460, 442 | 217, 219 | 117, 127 | 710, 689 |

**Cost.** A strong task that the first cycle left short, such as SOFA, no longer gains from further cycles, and can lose .02 over five. The stronger decay also took .015 per cycle from a stale head, against at most .007, so it
does not apply while a head is stale.

**What remains.** These are the first and the sixth cycle, on three other seeds.

| Task | Before | After |
|---|---|---|
| Generated, 1,700 subjects | 460, 372 | 462, 448 |
| Mortality alone, 1,500 stays | 200, 196 | 185, 175 |
| Five tasks with 850 stays: death within a year | 139, 50 | 142, 121 |
| The same: mortality | 188, 122 | 200, 162 |
| The same: a stay of over 14 days | 61, 18 | 67, 45 |
| The same: creatinine; SOFA | 110, 118; 772, 789 | 124, 124; 774, 756 |

No single decay suits all tasks: the outcomes need more, and SOFA less.

**Test.** `test_further_cycles_on_unchanged_data_keep_the_score`, `test_a_later_cycle_has_a_stronger_decay_only_while_no_head_is_stale`, and the expected failure `test_many_cycles_on_unchanged_data_keep_the_score_of_a_small_federation`.
