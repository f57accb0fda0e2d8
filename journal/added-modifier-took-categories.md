# An added modifier took the events of a category

**Found by** a review of [the check of migrations](migration-changed-predictions.md).

**Symptom.** In a schema with `CULTURE//POSITIVE` and no `CULTURE`, an added `CULTURE//Urine` turned a positive urine culture into `CULTURE//Urine//POSITIVE`, which the schema lacks. `admin apply` said that predictions were preserved.

**Cause.** A modifier precedes a category in the code. The check looked only for added codes that extend a whole code of the schema.

| Option | Verdict |
|---|---|
| Read the event as `CULTURE//POSITIVE` if the schema lacks the longer code | It would change the features of stored models with both codes |
| Defer every migration that adds a sibling of a code without a value | Each added diagnosis or drug would then replace the served model without a comparison |
| Recognize a modifier: beside a result word, by a specimen's name, or by its letter case | Chosen. A false match defers the migration. A first rule matched a specimen within a name, as in `DEEP VENOUS THROMBOSIS`, and took the `F` of a sex for a result |

**What cannot be decided.** `A//B` beside `A//C` is the same schema whether `B` is a modifier or a category, and only the sites' events would show it. The manual has the rule.

**Test.** `tests/admin/test_feature_changes.py`.
