# A repeated export undid corrections unless its file was older

**Found by** an independent test of the clients. Two nights' exports were copied in reverse order, and the first was imported again after the second.
52 of 600 risks changed, by up to .63.

**Cause.** Only [modification times](append-of-an-older-export.md) ordered two files.

**Fix.** `metadata/exports.json` also has the order of first imports. A known file may replace no value of a code or task that a file after it had.
Making the recorded times increase instead was rejected, because a file of corrections from the same archive would then be older. The cost is format 2
of that file.

A row that only adds the text of a stored number, as after [the fix for diagnoses](diagnosis-taken-for-a-measurement.md), no longer counts as a
correction. A job that repeats its old exports would have been refused after the upgrade.

**Test.** `test_a_repeated_export_undoes_no_correction_whatever_its_modification_time`,
`test_a_repeated_export_may_add_the_text_that_an_earlier_release_did_not_store`.
