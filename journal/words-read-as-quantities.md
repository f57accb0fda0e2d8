# `positive` was the quantity 1

**Found by** a review of the import. A day's export with only `positive` and `negative` troponins gave them 1 and 0 ng/mL.

**Cause.** The import gives a word its number if it sees no measurement of the code. The schema overruled that only under a
budget, and a later measurement did not change the stored rows.

**Fix.** The reader removes that number if the schema has a quantity, or if the directory has measurements. That also repairs
stored directories. Another tool's number beside a word stays. The cost is one more pass over an imported directory with words.

**Test.** `test_imported_words_are_no_values_of_the_schemas_quantity`, `test_stored_words_are_no_quantities_after_the_first_measurement`.

**An independent check of the fix** found that one append removed another tool's numbers, such as MIMIC-IV's 1 beside the eye opening
`None`, and that a mapping line's factor removed those of a flag. The rule now applies only to a directory that the import created, and
compares the schema after the line. Words that were appended to another tool's directory before its first measurement keep their numbers.
Tests: `test_an_append_keeps_another_tools_number_beside_a_word`, `test_a_mapping_line_converts_the_numbers_of_words`.
