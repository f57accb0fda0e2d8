# After a restore, a version trained with a corrected factor was served with the former one

**Found by** an independent test of the operator's tools. A site corrected pounds to kilograms at version 70, and the cluster was restored to version 21. A version of the new epoch, trained only with the correction, gave a risk of .741 for an expected .198.

**Cause.** The site recorded only its first update with the edit, and compared that version number with those of a later epoch, in which the numbers repeat.

**Fix.** It records its first update of each epoch. The same case then gave .184.

**Test.** `tests/site/test_trained_edits.py`, whose case of epoch 2 failed before.
