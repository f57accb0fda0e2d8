# A migration changed predictions that it called preserved

**Found by** independent tests of the trained model, the operator's tools, the stated limits and custom encoders, on release 0.5.0.

| How it showed | Cause |
|---|---|
| After any migration, a task with several outputs changed by up to .39, under "Predictions are preserved" | `migrate_paths` kept the first row of a path. Each output has one |
| Inserting 450 codes changed risks by .19, under the same sentence | Codes left the linear paths, and only the encoder's outputs were compared |
| Freezing a layer changed risks by .03, for good | The comparison perturbs the weights, and the perturbed ones became the constants |
| Unfreezing a layer was accepted, and never committed | The step copied from a tensor that the parent's layout lacks |
| `version = 5` with 155 measured codes erased every head | Codes became tail codes. A migration that could not preserve the model still replaced it |

**Fix.**

1. The plan applies its own step to the latest model, and compares all outputs of all heads and paths (`model/migration/comparison.py`). The sentence follows from that, from the perturbed encoders' comparison, and from unchanged meanings of the codes.
2. A step of version 4 keeps each output's path. A stored step lacks that flag, and rebuilds as before. Tensors that become constants are not perturbed, and a step carries the values of those that stop being constants.
3. Any other migration leaves the served model as it is, and gives the specification only to a challenger (`Model.in_force`, `Incumbent.is_superseded`).

| Option for 3 | Verdict |
|---|---|
| Refuse such a migration, or ask for a flag | With over 64 measured codes, no federation could ever take the new encoder without losing its model |
| A third model that only exports read | Marks, metrics and `changed_version` would describe another model than the exported one |
| Each site loads its data under both schemas, so that the models can be compared | Twice the memory and the loading time at every site, and a comparison whose loser cannot be discarded without undoing the operator's change |
| The challenger has its own specification, and is never discarded | Chosen. Training already read only the challenger |

**Cost.** Such a challenger is promoted without a comparison. It takes no targets from the served model, so its cycle reveals as much as one after changed settings. A first cycle that it interrupts stays served, unfinished and marked stale, for one more cycle. `admin apply` scores 28 rows with both models.

**Tests.** `tests/model/test_migration_outputs.py`, `tests/learning/test_deferred_migrations.py`, and `test_a_removed_code_and_another_encoder_change_no_prediction_until_the_promotion`. The history checker now lets a migration start a challenger, and still requires the served model to be unchanged beside it.
