# `--dated-results add` kept a wrong result at a real 00:00

**Found by** an independent test of the clients. With verified times, or with offsets of whole days, a corrected result stayed beside its
correction. 53 of 600 risks were wrong, by up to .33.

**Cause.** [The append](append-corrections-of-dates.md) took those times for dates. It lacked the reader's two exemptions.

**Fix.** It applies both, with the reader's functions. The cost is one more aggregation per changed shard.

**Test.** `test_a_literal_midnight_is_corrected_although_dated_results_are_added`.
