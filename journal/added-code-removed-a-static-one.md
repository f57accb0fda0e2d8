# A further code of the schema removed a static one

**Found by** an independent test of the operator's tools. `ICD10//E11` never had a time, and `ICD10//I50` lacked one in 5% of its subjects. Adding the
second to the schema lowered the mean risk of the subjects with the first from .34 to .10. This is open.

**Cause.** A code without times [follows its family](unknown-times-at-large-sites.md), and only the schema's codes are evidence.

**Why it is open.** These rows have two valid readings: a history at admission, or a discharge diagnosis from the source that also lost the other code's
times.

**Failed attempt.** With every code of the data as evidence, the reading no longer depended on the schema. The four open data sets, as published, kept
their features. But in the MIMIC-IV demo with five diagnoses made static, and 1% or 5% of the other diagnoses' times removed:

| Static codes that are used, of 5 | Schema with only those diagnoses | With ten more |
|---|---|---|
| Today | 5 | 0 |
| With the attempt | 0 | 0 |

So a stored model would lose these features at the upgrade, without any change of its schema. It was not kept. Two other changes were not built:

| Change | Why not |
|---|---|
| Only a code of few subjects follows its family | A source loses all of its times, not a random part, so a common discharge diagnosis would leak. Rare codes would still change |
| Only the codes before it in the schema are evidence | Removing or reordering codes would change predictions, and stored schemas would leak |

**Test.** `test_a_further_code_of_the_schema_does_not_remove_a_static_one`, which is expected to fail unless the static code's `times` are verified.
