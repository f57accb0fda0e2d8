# `verified` = `yes` made a negative flag an occurrence

**Found by** reading the code in an independent test of the clients, and then reproduced. In an import whose results of a flag were all `f`, or all
`none`, marking the code as verified turned each into an event without a value. Under a schema without a mean, that is a positive result.

**Cause.** [The schema's reading of these words](flags-judged-by-other-results.md) skipped every verified code, because `verified` is also how a
model of 0.2.0 keeps stored words as events. But the import converts the other words whatever the mapping says, so the reading depended on whether
some patient had a `t`.

**Fix.** That exemption no longer covers a code that `word_codes.json` records as imported, or one that the unit `yes/no` or the factor 1 declares a flag.
Dropping it altogether would change the scores of a model of 0.2.0. The cost: a code that only an earlier release has imported needs one more append.
A first version read `exports.json`. An independent check showed that deleting that file, as an error advises, then changed risks by up to .18.

**Tests.** `test_verified_values_do_not_change_an_imported_flag`, `test_verified_values_do_not_change_a_declared_flag` and
`test_verified_words_that_release_0_2_0_imported_stay_events`.
