# A copy over the served export mixed two versions

**Found by** an independent test of the clients.

**Symptom.** 413 of 2,519 answers during 12 copies were of neither version, and the server died with SIGBUS in 3 of 4 runs.

**Cause.** The linear paths stayed views of the memory-mapped tensor file. The JSON files were also read once to parse them and again to hash them.

**Fix.** `load_export` reads each file once, into memory. The test of a concurrent replacement had hooked the mapping call, and now hooks the read of the same file.

**Test.** `test_a_loaded_export_is_unchanged_by_a_copy_over_its_files`, and `test_each_answer_is_of_one_export_while_others_are_copied_over_it`.
