# Freezing a layer served that of an earlier version

**Found by** an independent test of the operator's tools. `admin apply` said "Predictions are preserved", and the migration changed a risk by .91 and the AUROC from .907 to .827.

**Cause.** The command stores a frozen layer's values from the version that it reads. If training changes the served model before the migration commits, the new model has the old layer under the new weights.
The same gap existed for a code that leaves the linear paths while its weights are still zero.

| Option | Result |
|---|---|
| Always give such a migration to a challenger | Freezing would always cost a cycle from the initial weights |
| Discard it, and ask to repeat the command | It could never succeed during a first cycle |
| Compare the constants with the parent's tensors | It needs cases for bfloat16 and for a layer that also grows |
| **The step names the served model that was compared. For another parent, the leader gives it to a challenger** | Taken. It costs that cycle only after the race, which `admin pause` avoids |

The field is part of migration format 4.

**Test.** `test_freezing_a_layer_keeps_the_served_one_if_versions_are_committed_during_the_command`, whose case with a commit failed before. The linear paths' case has no test of its own.

The finder's script now shows a change of 0.000. Its copy permits the encoder that each export names, because the served model keeps the former one.
