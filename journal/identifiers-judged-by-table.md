# OMOP appends lost stays and kept corrected rows

**Found by** a second independent test of [the correction of records](corrected-records.md). The first, second, fifth and sixth rows are
regressions that no release has.

| How it showed | Cause | Fix |
|---|---|---|
| The end of a second stay of one date released an open stay's billed diagnosis | Any open visit of that concept and date was taken for the new one | A visit with another identifier is the stored one only if that is shown, or else the import asks |
| A stored `--changed-results replace` deleted a fatal discharge | An answer about laboratory results was applied to visits | Visits have their own answer, `--changed-visits` |
| A second outpatient visit of one date was dropped | An equal end outranked the identifier | It does so only in a table that is shown to be numbered anew |
| A corrected only stay kept its death | Only the same patient's repeated rows showed that identifiers are keys | The whole table shows it |
| One dissimilar correction made later ones count twice | Its vote removed the identifiers of all rows of the export | Identifiers are always stored. The vote applies only to that export's changed rows |
| Under `add`, a complete renumbered export corrected no value | The answer turned off every overlap | A table that repeats stored rows under new identifiers has all rows of its period |
| An export with one of two ICU stays of a date removed the other | A row of `visit_detail` had no identifier in the merge | It has its own |

**Design.** `row_identifiers.assess_identifiers` compares each table with the stored rows once, and writes the result into the rows as
`has_stable_id` and `is_table_complete`. All later steps read only one patient's rows, so a replay from the journal decides alike. A table
was numbered anew if an identifier now belongs to another patient or row, or if a row that cannot be a duplicate has another identifier. Two
visits may share a date, but not a time of day or several days.

**Rejected.**

- Asking once whether identifiers are stable, and guessing nothing. Every complete nightly export of 0.5.0 would stop at its first open stay.
- Applying `--changed-results replace` to visits only when it is passed and not when it is stored. A scheduled job passes it each night.
- Taking every visit with another identifier for a second one. A renumbering ETL would get two admissions for each stay.
- Requiring a table without any contradiction. A row that was deleted and entered again contradicts every later complete export.

**Wrong guess.** A replay without an answer used `replace` for visits, so an export under `add` seemed to depend on its order and was
refused. The default there is now `add`, which removes nothing.

**Checked** on generated jobs of 60 patients and five nights with corrected values, ends and dispositions, in all 24 combinations of four kinds of
numbering, dates or times, and three answers. 22 equalled one import of the last state. The other two were exports of only changes under
`add`, which keeps both values as it says. No complete export with stable identifiers or numbered from 1 raised a question.

**Cost.** Appending the whole OMOP sample of 270,515 events again took 14.0 and 15.1 s of one core, against 12.3 and 12.9 s before, and its
events need the same space. An export with only dates stops once at a visit that nothing decides. Events have two more boolean columns, and a batch's record
has `changed_visits`; both belong to the unreleased batch format 2. `test_the_answer_decides_on_another_stay_of_a_stored_date` asserted the
second row's bug, and now gives the answer about visits, with the same expected events.

**Still open.** An export of only changes that corrects both the date and the code of a row equals one that is numbered from 1, so both
versions stay.

**Tests.** `tests/data/test_ambiguous_appends.py`, and the two of ICU stays and equal visits in `test_record_identity.py`.
