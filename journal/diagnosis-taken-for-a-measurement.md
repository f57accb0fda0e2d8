# A derived schema took the diagnosis 428.0 for a measurement

**Found by** a review of [an earlier fix](diagnosis-taken-for-an-identifier.md). `data schema` gave `DIAGNOSIS` the mean 4149.5, and no
code for either diagnosis.

**Cause.** The import reads such a cell as a number, and only an existing schema could overrule that. Even then, the local code needed the
schema's letter case, and a mapping line for `DX//428.0` had no effect.

**Fix.** The row's own code decides, so that no other subject does. If its whole mapped name consists of words such as `diagnosis`, `ICD9`,
`primary` and `code`, the import keeps the text from any column, and a summary or a derived schema has one code per diagnosis. The number
stays in the file, so a stored model that has `DIAGNOSIS` as a measurement gives the same scores. The cost: the first overlapping append
counts such rows as replaced.

Under another name, `4280` has [two readings](ambiguous-inputs.md), and a mapping line to `DIAGNOSIS` selects one.

**Test.** `test_a_derived_schema_has_an_imported_diagnosis_of_only_digits`, `test_a_diagnosis_of_only_digits_follows_spellings_and_the_mapping`,
and for `DAYS_SINCE_DIAGNOSIS` and the like, `test_a_derived_schema_has_a_measurement_in_the_form_of_a_diagnosis`.

**An independent check of the fix** found that a few codes without their leading zeros, such as the DRG 65, still gave a mean, under which the
directory was refused. Once such a code has one result in the full form, none of its numbers enters a summary:
`test_a_code_without_its_leading_zeros_is_no_measurement`.
