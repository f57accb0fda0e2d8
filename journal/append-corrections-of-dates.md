# A correction at 00:00, or of a dated result, left both values

**Found by** an independent test of the data commands. A heart rate of 800 at a real midnight stayed beside its correction.
The project's records had the same for results with only a date.

**Cause.** Every 00:00 counted as a date, and results of one date were only ever added.

**Fix.** 00:00 is a date only for a code that has dates, by the test of the reader. For a date, stored `K=50` and new `K=5`
are a correction or a second result, and nothing in the data tells which. That case alone is refused, until `--dated-results`
says which. An export that repeats the stored results, or has no new one, needs no option. Inferring a correction from other
repeated rows was rejected: an incremental export repeats diagnoses too, and a wrong guess deletes a result. The cost is one
option for a daily job that delivers late dated results.

**Test.** `test_a_real_result_at_midnight_is_corrected`, `test_another_result_of_one_date_needs_an_option`.
