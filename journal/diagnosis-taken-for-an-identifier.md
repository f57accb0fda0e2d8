# A diagnosis with four digits was dropped as an identifier

**Found by** an independent test of the clients. `I5023` in `text_value` gave no code, and the AUROC fell from .89 to .57.

**Cause.** Every word with four digits in a row was removed from a text result.

**Fix.** A whole text in the form of an ICD, CPT or LOINC code stays. The cost is that a short identifier also gives a code, which
no schema or summary has, because only one subject does. Longer codes, such as SNOMED's, belong in the column `code`.

**Test.** `test_a_diagnosis_with_four_digits_is_no_identifier`.
