# Task `pe` trained on the labels of `PE`

**Found by** an independent test of the limits. No site labelled `pe`, and its head was fresh.

**Cause.** The label directory matched in any letter case, without regard to the other tasks.

**Fix.** Two tasks that differ only in case each need their exact directory. Refusing the pair would not have helped a stored
federation.

**Test.** `test_a_task_does_not_take_the_labels_of_one_in_another_case`.
