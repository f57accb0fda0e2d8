# `--append --mapping` deleted the stored mapping

**Found by** an independent test of the clients, which followed the advice of the error for a second unit. All 600 stored risks
moved, by up to .95.

**Cause.** The file replaced `metadata/code_mapping.csv` as a whole.

**Fix.** A line replaces the stored one of its local code and unit, and the others stay, with their notes. A file that is older
than an edit of the stored one may not undo that edit. The cost: a line is removed only by deleting it in the stored file, as a
warning says.

**Test.** `test_an_appended_mapping_keeps_the_other_stored_lines`, `test_a_repeated_mapping_does_not_undo_an_edit`.

**An independent check of the fix** found that a line for `CO` dropped that of `Co`, that an invalid stored mapping could not be replaced, and
that a copied directory counted as edited. Another spelling now stays if stored events have it, an invalid file is kept beside its replacement,
and `metadata/exports.json` has the time of an unedited mapping.
