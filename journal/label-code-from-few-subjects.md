# One subject could remove a code that is named like a task

**Found by** a review of the reader. If a batch's only ventilated patient was still ventilated at the label, the code was taken
for the label column and silently left out of every prediction. So was a code with a different note for each subject.

**Cause.** The agreement had no minimum of subjects, and a text's value was the median of its own labels.

**Fix.** A code of the schema is removed from 5 agreeing subjects on in training, and from 20 on in scoring. Both outcomes give a
warning. Deriving a schema keeps no minimum, since a missing feature is harmless there. The cost: with a hand-written schema that
lists a label column, `evaluate` uses it on under 20 positives, with the warning.

**Test.** `test_few_subjects_do_not_remove_a_code_that_is_named_like_a_task`, `test_notes_do_not_repeat_the_labels`.
