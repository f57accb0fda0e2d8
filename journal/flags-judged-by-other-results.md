# A flag's F depended on the other patients

**Found by** independent tests of the data fixes and of the clients. With 12 `M` for missing, 290 `F` lost their 0. Without
any `t`, each `f` or `none` was an occurrence: a risk of .439 for .051.

**Cause.** The import judged these words by the code's other results, and an event without a value is an occurrence.

**Fix.** A code is a sex only if its name says so, or M is a quarter as common as F. The reader also lets the schema decide:
`t`, `f` and `none` are numbers for a code with a mean from 0 to 1, or with neither a mean nor a category. The import keeps
the text `none` for that. The cost: a category `F` is no event if the schema has only the bare code. `None` stays
[ambiguous](ambiguous-inputs.md).

**Test.** `test_a_rare_flag_keeps_its_numbers_beside_the_letter_for_missing`,
`test_a_negative_flag_is_no_occurrence_before_or_after_the_first_positive`.
