# An early upgrade from 0.2.0 lowered the scores

**Found in** the project's own records: one version lost up to .10.

**Cause.** A federation of 0.2.0 has no measured embedding norm, so its heads take no step for two or three rounds, while the encoder still moves at its early rate. The upgrade also drops the optimizer's state, so
the first step had the radius of a new federation.

**First fix.** While a head cannot step and the cycle's peak is above a restart's, it follows its training head. A trained encoder without a last delta starts at the smallest trust radius.

Cells are the largest fall of a task in the next versions, after that state was removed from a running federation.

| Data, and the version of the upgrade | Before | Following the training head | Also the smallest radius |
|---|---|---|---|
| PhysioNet 2012, six regression tasks: 2, 3, 5 | -.139, -.188, -.068 | -.135, -.174, -.006 | -.047, -.023, -.005 |
| Generated, binary and regression: 2, 3, 5 | -.130, -.180, -.059 | -.141, -.170, -.063 | -.001, -.021, -.008 |
| Generated, six regression tasks: 2, 3, 6 | -.151, -.048, -.634 | | -.071, -.042, -.043 |

Treating such a head as a new one, with its shrinkage, was worse (-.19), because the shrinkage needs the norm. Adding only the training head's change to the head lost .19 in one case. After version 10 the fall is at most .005 either way.

Stopping the encoder until the heads can step only moved the fall: it was at most .036 in the next four versions, and up to .079 later, when the momentum of the stopped rounds arrived. Without that, it is .026 to .056 at b411226.

Dropping the encoder's delta until a head has stepped, so that no momentum builds up, took the generated fall from .056 to .009 in five of six runs. The sixth kept .034, in the first version, which releases the step that 0.2.0
had left pending. On models that 0.2.0 itself had trained, the largest fall went from .024 to .015 on PhysioNet 2012. At 12 natural sites it stayed at .044 and lasted two versions longer, so it was not kept. Keeping the old head in those
rounds lost .41.

**Second fix.** The fall was larger than those runs showed: up to .33 on real processes. An upgrade now starts with up to three measurement rounds, which keep the encoder and the heads until a head can step. The first discards the change that 0.2.0 had
left pending, and resets each training head to its head. The cycle's peak rate is at most 0.5.

Cells are the largest fall of a task in at least 7 versions, in one run. Release 0.2.0 had trained 7 tasks of PhysioNet 2012 at 5 sites.

| Option | Upgrade at version 1 | 2 | 3 | 5 |
|---|---|---|---|---|
| Release 0.4.2 | .122 | .073 | .033 | .004 |
| Measurement rounds that keep the pending change. They passed the generated test | 10.1 | .046 | .155 | .021 |
| The same, with the first step from the training head | .241 | .052 | .030 | .022 |
| Applying the pending change while the sites train only their heads | .026 | .017 | .021 | .003 |
| Measurement rounds that discard it, but keep the training heads | .556 | | | |
| Measurement rounds that discard both | .028 | .001 | .005 | .004 |
| **The same, with a peak of 0.5** | .000 | | | |

At 2 sites, that peak took the falls at versions 1, 2 and 3 from .046, .002 and .018 to .000, .002 and .017. Without any upgrade, a version of those sites fell by up to .012.

**Cost.** The encoder deltas of the last round of 0.2.0 and of the measurement rounds have no effect. The lower peak cost those four runs up to .007 at the cycle's end. A measurement round has a step of format 4, which earlier releases cannot apply.

**Open.** An independent check found falls of .06 to .11 if a task's sites upgrade late or a migration comes first. Measurement ends once any head steps, and a `migration` cycle has none. No fix was tried; the second case is an expected failure. The check also found that a migration to a pretrained encoder runs the measurement rounds, with a log loss of .356 for .353 in one run.

**Settings.** A stored `learning_rate` of 1.4 or `task_weight_exponent` of 0.85 is still replaced. Release 0.2.0 stored every key, so a file that sets them and one that does not give the same record. The next
`admin apply` of a file that sets them restores them.

**Tests.** Those of `tests/learning/test_stability.py` whose names start with `test_an_early_upgrade`.
