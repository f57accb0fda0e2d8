# An added modifier took the events of a category

**Found by** a review of [the check of migrations](migration-changed-predictions.md).

**Symptom.** In a schema with `CULTURE//POSITIVE` and no `CULTURE`, an added `CULTURE//Urine` turned a positive urine culture into `CULTURE//Urine//POSITIVE`, which the schema lacks. `admin apply` said that predictions were preserved.

**Cause.** A modifier precedes a category in the code. The check looked only for added codes that extend a whole code of the schema.

| Option | Verdict |
|---|---|
| Read the event as `CULTURE//POSITIVE` if the schema lacks the longer code | It would change the features of stored models with both codes |
| Defer every migration that adds a sibling of a code without a value | Each added diagnosis or drug would then replace the served model without a comparison |
| Recognize a modifier by a specimen's name, or by its letter case | Built in ebe6c5da and 262f49b0, and undone. Two retests found ordinary codes that it deferred, such as `DX//OPEN WOUND` and `DRUG//氯化钠10ml` |
| Recognize one beside a laboratory's finding, such as `POSITIVE` | Chosen. It also defers a further category such as `EQUIVOCAL` |

**Open.** `A//B` beside `A//C` is the same schema whether `B` is a modifier or a category, and only the sites' events would show it. `CULTURE//SPUTUM` beside `CULTURE//E COLI` is an expected failure.

**Test.** `tests/admin/test_feature_changes.py`.
