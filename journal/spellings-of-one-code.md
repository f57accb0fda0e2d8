# Equal spellings became separate features

**Found by** independent tests of the data commands and of model changes. Two hospitals with `LAB//SODIUM` and `lab:sodium`
shared none of 18 features. Adding such a line moved risks by 0.85 under "Predictions are preserved".

**Cause.** Only the matcher knew which spellings are equal, and it preferred an exact match.

**Fix.** `normalize_spelling` is the rule for the matcher, the summary, the schema and features.csv. Derivation pools equal
spellings under the most common one. A new schema or a migration refuses a second spelling. A stored schema that has two
keeps both, because its weights depend on them. [Mapping lines and corrections](spellings-in-mappings-and-corrections.md) followed later.

**Test.** `tests/data/test_spellings.py`, `test_a_second_spelling_of_a_code_is_refused`.
