# A further code of the schema removed a static one

**Found by** an independent test of the operator's tools. `ICD10//E11` never had a time, and `ICD10//I50` lacked one in 5% of its subjects. Adding the
second to the schema lowered the mean risk of the subjects with the first from .34 to .10. This is open.

**Cause.** A code without times [follows its family](unknown-times-at-large-sites.md), and only the schema's codes are evidence.

**Why it is open.** These rows have two valid readings: a history at admission, or a discharge diagnosis from the source that also lost the other code's
times. Three changes were considered, and none was built:

| Change | Why not |
|---|---|
| Every code of the data is evidence | The reading no longer depends on the schema, but the same risks then fall at the upgrade, without any change of the schema |
| Only a code of few subjects follows its family | A source loses all of its times, not a random part, so a common discharge diagnosis would leak. Rare codes would still change |
| Only the codes before it in the schema are evidence | Removing or reordering codes would change predictions, and stored schemas would leak |

**Test.** `test_a_further_code_of_the_schema_does_not_remove_a_static_one`, which is expected to fail unless the static code's `times` are verified.
