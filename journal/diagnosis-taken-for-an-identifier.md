# A diagnosis with four digits was dropped as an identifier

**Found by** an independent test of the clients. `I5023` in `text_value` gave no code, and the AUROC fell from .89 to .57.

**Cause.** Every word with four digits in a row was removed from a text result.

**Fix.** A whole text in the form of an ICD, CPT or LOINC code stays. The cost is that a short identifier also gives a code, which
no schema or summary has, because only one subject does. Longer codes, such as SNOMED's, belong in the column `code`.

**Test.** `test_a_diagnosis_with_four_digits_is_no_identifier`.

**The same loss** hit an ICD-9 code of only digits in a CSV file's `text_value`, which the import stored only as a number. It now keeps the
text too, and that gives its code if the schema has it. A derived schema
needed [another fix](diagnosis-taken-for-a-measurement.md). Test: `test_an_imported_diagnosis_of_only_digits_gives_the_code_of_the_schema`.
