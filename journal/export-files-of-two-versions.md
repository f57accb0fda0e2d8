# Another program could read an export's files from two versions

**Found by** a reading of [the export's commit](interrupted-export.md), and reproduced by reading the directory after each rename.

**How it showed.** After a crash between the renames, `model.safetensors` was of the new version and `export.json` of the old one. `mtfed` reads such a directory correctly, but another program would apply the wrong label scaling or schema without an error.

**Cause.** The files replaced the old ones one after another.

**Fix.** The old tensors are removed first, and the new ones are moved last. A crash now leaves a whole export or one without tensors, which no program can misread. `mtfed` takes them from the committed directory, as before.

Removing `export.json` first would do the same, but `mtfed serve` takes that file's absence for the absence of an approved deployment.

**Cost.** Two more flushes of the directory. Another program that reads during an export can find no tensors, and must still not combine two reads that an export has come between.

**Test.** `test_another_program_never_finds_the_tensors_and_the_summary_of_two_versions` in `tests/model/test_interrupted_export.py`.
