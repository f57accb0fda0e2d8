# The import ignored a column of units, and one of dates

**Found by** an independent test of the clients. With OMOP's `unit_source_value`, 40 stays' glucose in mmol/L was read as mg/dL. With a column `date`
beside a clock that pandas had given a dummy date, all 600 risks were wrong.

**Cause.** Units were read only under a few names, and `date` only where `time` had no date.

**Fix.** Either column can also mean something else, such as a ward or the date of the admission. So the import refuses the file, and names `--rename`,
if a column that is named like a unit has two units for one code, or if all times have one date that the column `date` never has.
The cost: a daily file whose `date` is that of the export needs `--rename date=`. With one unit per code and file, the units remain unstated.

**Tests.** `test_two_units_of_a_code_are_refused_under_another_column_name`, `test_a_clock_with_a_dummy_date_is_refused_beside_a_date_column`.

**An independent check of the fix** found three false refusals, which are repaired: the clock `24:00`, a local date beside times in UTC, and the wards A
and C. A ward such as `CC` beside `MS` still needs `--rename`, and temperatures in `C` and `F` pass as unstated units. Tests: `test_a_daily_file_may_have_its_times_on_an_adjacent_date`,
`test_wards_with_one_letter_are_no_units`.

**Those two were fixed later.** The cells are equal, but the files are not. A column whose name says ward, such as `nursing_unit` or `careunit`, is not
checked. In the others, single letters are units unless another cell of the code, or another letter of the column, is none. The cost: only the wards A
and C under a name such as `unit_name` need `--rename`. Tests: `test_two_units_with_one_letter_in_an_unread_column_are_refused`,
`test_wards_that_are_named_like_units_are_imported`, `test_letters_are_wards_if_one_of_them_is_no_unit`.
An independent check found that `hospital_uom` then passed unchecked. Such a name is no ward, and a unit such as mg/dL counts under any name:
`test_two_units_are_refused_under_a_name_that_resembles_wards`.

**Still open.** `C`, `F` and `deg` under `unit_name` equal three wards: `test_two_units_with_one_letter_are_refused_beside_an_unknown_one`.
