# A killed first import could not be completed

**Found by** an independent test of the data commands. After SIGKILL between the final renames, the same command failed with
"is not empty".

**Cause.** Only an append had a commit step. A first import also flushed nothing.

**Fix.** Both take the same path: flush, commit by one rename, then move the files. Two leads of that test are fixed with it.
An error after the commit says that the import is committed, and a directory that is not writable fails before it. Completing
an interrupted import keeps a mapping or split file that was edited since.

**Test.** `test_the_next_import_completes_a_killed_first_one` kills the process at each of four renames.
