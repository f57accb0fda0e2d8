# After a restore, a shift of the data was never found again

**Found by** an independent test of the operator's tools.

**How it showed.** A restore undid a `shift` cycle. 178 rounds later the restored model was still `converged`, with a reported AUROC of .892 and a true one of .593.

**Cause.** A site kept one baseline for each task, and replaced it for every other model. So it measured the restored model's baseline anew, on the shifted data.

**Fix.** A site stores baselines only in validation rounds, which gives one for each cycle, and keeps those of the last 256 cycles.

A cycle after every restore would change a correct model and spend privacy budgets. Scoring the restored model again would compare different sites, because each accepts the new epoch in its own time.

**Limits.** A site that has lost its baselines, or never validated the restored model, still measures a shift only from then on.

**Cost.** About 100 bytes for each task and cycle in `baselines.msgpack`, in the new field `earlier`.

**Test.** `tests/site/test_restored_shift.py`.
