# A known file did not complete its dated rows

**Found by** the test suite, after imports began to be applied in the order of their exports.

**How it showed.** A batch without an `options_digest` had stored a dated dose without its status column. Importing the file again with that column left the dose counted, although its status was `Not Given`.

**Cause.** A known file is applied directly before its first import. That import's row without a status then came second, and on one date a given and an omitted dose are two events.

**Fix.** If the first import's options are unrecorded, the file follows that import, and only completes equal rows, as the files of a migrated directory do. It still undoes no correction.

**Test.** `test_a_file_that_an_earlier_release_imported_completes_its_rows` in `tests/data/test_column_roles.py`.
