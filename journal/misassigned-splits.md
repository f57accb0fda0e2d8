# Held-out subjects were trained on

**Found by** an independent test of the data commands. `data/split=held_out/` was `train`, and `--split train` omitted 50
appended subjects.

**Cause.** Only plain directory names gave a split, and `--split` selected only listed subjects. The split file also lacked
the directories' synonyms, so `test` was summarized and partitioned as training data.

**Fix.** Partition directories and the split file use the same names, and `train` is everyone without another split.

**Test.** `test_a_partition_directory_gives_its_split`, `test_an_unlisted_subject_is_in_the_train_split`,
`test_a_test_split_is_held_out`.
