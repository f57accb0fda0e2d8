# ICD-9 procedure 96.04 was diagnosis 960.4

**Found by** an independent check of the data fixes.

**Cause.** Equal spellings ignored the dot, which alone tells the two apart.

**Fix.** A dot after two digits stays, unless the prefix names procedures. The cost: `ICD9//96.04` needs a mapping line to
match a schema's `ICD9//9604`.

**Test.** `test_a_procedure_does_not_match_the_diagnosis_with_its_digits`.
