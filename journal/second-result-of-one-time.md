# `--append` takes a second result of one time for a correction

**Found by** reading the project's records. PhysioNet 2012 has several results at 11,702 of 5.2 million keys of subject, code and
time. They are lost only if two exports split them. [The import now asks](correction-or-second-result.md).

**Failed attempt.** An export that repeats a stored row overlaps, so it shows a correction. Refusing every other replacement failed
10 test cases of ordinary corrections of timed results, such as a file with only the corrected potassium. That file, `K,5` after
`K,50`, has the same bytes as a second result. Keeping both would leave each corrected 50 in the maximum channel.

**Test.** `test_a_second_result_of_one_time_in_a_later_export_is_kept`.
