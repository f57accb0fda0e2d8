# Cells that the import misread

**Found by** an independent test of the data commands. The long texts are from the project's records. Each import succeeded.

**Cause.** The table gives each.

**Fix.** The right value where the file shows it, and otherwise an error with the line.

| Input | Cause | Now |
|---|---|---|
| `500 mL` had the unit `m` | The L was taken for a flag | An L that completes a volume is no flag |
| `1.5 L` beside mL | The same | Liters if the code has other volumes, which needs a mapping line. Otherwise a flag |
| One sex `T` made every `F` 0 | T and F are Booleans | Not if M is at least as common as T and Y |
| `ng/mL{FEU}` equalled `{DDU}` | Annotations were dropped | One that follows a unit counts, except `{calc}` |
| Labels in `nights` joined `hours` | An unknown unit might be a ward | Refused beside a known or stored unit |
| The time `14.5` was 14:05 | One digit was the minutes | Refused |
| A birth later this year | Only the year was compared | A century earlier. Another event may be in the next year, since 1928 would precede every prediction |
| `7,352` was 7352 in a tab-separated file | One other code settled it | It needs three, or the option |
| A `text_value` of `0389`, or `120/80` beside 120 | Read as a number, or dropped | Kept |
| A text of over 32 characters or with four digits gave no feature | It was a note | Up to 128 characters without dates and identifiers, a titer, or a note's leading finding |

**Test.** The last tests of `tests/data/test_import.py` and `tests/data/test_text_results.py`.

**An independent check of the fix** found that the first rule for letters, any other letter, let one `D` turn every `N` into
a positive event: AUROC 1.00 became .5. It also found that `1.5 L` passed if it was imported before `500 mL`, which is now
refused. Tests: `test_one_other_letter_leaves_yes_and_no_as_numbers`, `test_milliliters_are_not_appended_to_stored_liters`.

The same check found that `29%L` had lost its number. Only an L that completes a volume is now part of the unit:
`test_a_flag_may_follow_a_unit_without_a_space`.
