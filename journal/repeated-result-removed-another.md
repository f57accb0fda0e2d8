# A repeated result removed the other result of its time

**Found by** a test of [omitted rows](omitted-rows-stayed.md).

**How it showed.** `K,4` and `K,7` were stored for one minute. An export that repeated only `K,4` deleted `K,7`, even under `--changed-results add`. Release 0.5.0 did too.

**Cause.** Only a changed result was tested for being a second one. A repeated one replaced all rows of its key.

**Fix.** The same answer decides. Without one, the row is removed only if the export also repeats an earlier result of that code, and otherwise the import asks.

**Test.** `test_a_repeated_result_removes_no_other_of_its_time_without_an_answer`.
