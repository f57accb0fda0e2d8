# `positive` was the value 1 in another tool's directory

**Found by** a review of [the fix for imported directories](words-read-as-quantities.md). Under a mean of 40 and a std of 18, an appended
`positive` was a low result.

**Cause.** The import stores 1 if it sees no quantity of the code. The reader could not tell that 1 from one that the other tool had stated.

**Fix.** Such an append lists the code in `metadata/word_codes.json`, and the reader treats the listed codes as in an imported directory. The
other tool had no number but 0 and 1 for them. A column for the origin of each row was rejected, because it changes the schema of files that
the other tool still reads. So were the codes of `exports.json`, which an error tells users to delete. The cost: rows that were appended
earlier must be appended again.

**Test.** `test_a_word_that_is_appended_to_another_tools_directory_is_no_quantity`.
