# A restore hid a drift for good

**Found by** an independent test of the operator's tools. New patients with another outcome started a cycle, and a restore undid it. The former model then stayed `converged`, with an R² of .64.

**Cause.** A site kept only the current cycle's validation loss. After the restore it measured the restored model's baseline again, on the drifted data.

**Fix.** It keeps the losses of its last 32 cycles, and a restored cycle gets its own back. They are keyed by the cycle and not only by the model, because a discarded challenger must get a new baseline for the same model.
They are part of baselines format 4. A cycle that ended under release 0.5.0 has no recorded loss.

**Test.** `test_a_drift_is_found_again_after_a_restore_has_undone_its_cycle`, which failed before.
A retest showed that the first fix dropped the later cycles' losses at a restore, so restoring an older and then a newer backup still hid the drift. All are now kept, and that case has its own test.
