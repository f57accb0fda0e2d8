# A concept that was stored without its name never became a culture

**Found by** reading [the fix for cultures](culture-of-another-concept.md).

**How it showed.** In a directory of release 0.5.0, a culture that only its concept's name identifies was known at its specimen, also in later exports that had the vocabulary.

**Cause.** The name was a column of the table of concepts, in which a concept keeps its first row.

**Fix.** `metadata/omop_cultures.parquet` has the names, and takes them from any later `concept` table. A stored result gets its delay when an export repeats it. Updating the concept's row was rejected, because `undo` only removes the keys that an import has added.

**Test.** `test_a_concept_that_was_stored_without_its_name_becomes_a_culture`.
