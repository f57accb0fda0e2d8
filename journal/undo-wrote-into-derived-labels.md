# An undo wrote a site's former own labels into its derived ones

**Found by** an independent test of the clients. Release 0.5.0 had the same result.

**How it showed.** A site moved its imported labels away, derived the task, and undid its last import. Of 100 derived labels 60 remained, and 40 of those were the former wrong ones. `data label` repaired nothing.

**Cause.** The undo restored every task of its batch, unless the task had no label file.

**Fix.** It skips a derived task. This release derives the labels of release 0.5.0 again, which repairs such a directory.

**Test.** `test_an_undo_restores_no_own_labels_among_derived_ones`.
