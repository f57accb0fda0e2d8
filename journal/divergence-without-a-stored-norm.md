# An upgrade from 0.2.0 kept a moderately diverged model

**Found in** the project's [own records](retrain-erased-healthy-heads.md). With noise of 0.44 in its weights, such a model ended the upgrade's cycle at R² .67, against .775.

**Cause.** Too few heads had failed for a restart, and release 0.2.0 stored no embedding norm. The upgrade's cycle measured 64 in its third round and then 190, but only its start was judged.

**Fix.** A norm above the existing limit of 40 turns a running upgrade's cycle into a `divergence` cycle. Healthy models that 0.2.0 had trained on both PhysioNet sets, to versions 2 to 25, measured 2.7 to 3.4.

**Cost.** Other cycles are unchanged. A custom encoder still needs failed heads.

**Test.** `test_a_moderately_diverged_model_of_release_020_is_trained_anew`.
