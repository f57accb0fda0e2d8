# An added modifier took the events of a category

**Found by** a review of [the check of migrations](migration-changed-predictions.md).

**Symptom.** In a schema with `CULTURE//POSITIVE` and no `CULTURE`, an added `CULTURE//Urine` turned a positive urine culture into `CULTURE//Urine//POSITIVE`, which the schema lacks. `admin apply` said that predictions were preserved.

**Cause.** A modifier precedes a category in the code. The check looked only for added codes that extend a whole code of the schema.

| Option | Verdict |
|---|---|
| Read the event as `CULTURE//POSITIVE` if the schema lacks the longer code | It would change the features of stored models with both codes |
| Defer every migration that adds a sibling of a code without a value | Each added diagnosis or drug would then replace the served model without a comparison |
| Recognize a modifier by a specimen's name, or by its letter case | Built in ebe6c5da and 262f49b0, and undone. Two retests found ordinary codes that it deferred, such as `DX//OPEN WOUND` and `DRUG//氯化钠10ml` |
| Recognize one beside a laboratory's finding, such as `POSITIVE` | Built, and replaced. It deferred a further category such as `EQUIVOCAL`, and missed `CULTURE//SPUTUM` beside `CULTURE//E COLI` |
| The first option, but only for a code that a migration has added | Chosen |

**Fix.** `A//B` beside `A//C` is the same schema whether `B` is a modifier or a category, so no rule on the names can decide. The migration therefore makes the answer irrelevant: it sets `keeps_categories` on each added code
that extends no other. A category with that modifier is then read as before, also through a line of the mapping, unless the schema has `A//B//C`. Adding that code is visible in the names, and goes to a challenger.

**Cost.** A field of `FeatureSpec`, in the unreleased version 4 of a migration. A federation that starts with both codes reads the event as neither, as before, so the same features.csv can give two readings. Each version has its own.

**Tests.** `tests/admin/test_feature_changes.py`, and `test_an_added_modifier_beside_categories_changes_no_served_prediction` on real processes, in which outputs moved by .06 before.
The former test required the names alone to separate modifiers from categories. The new one requires of the same pairs that the event keeps its code, and that no migration is deferred.
