# `verified` turned off the protection against leaks

**Found by** reading the project's records. The error for an unusual range advises `verified`, which also made the code's
dates, placeholders and untimed results features, and skipped its stated unit.

**Cause.** One flag stood for every check.

**Fix.** `yes` confirms the values, `times` the times, and `all` both. Stated units are always compared, since a factor of 1
already declares two units equal. With `yes`, placeholder events are ignored instead of refused. The cost: a site that used
`yes` for real midnight results must write `times`.

**Test.** `test_only_verified_times_are_read_literally`, `test_verified_part_of_a_code_is_exempt`,
`test_a_verified_code_must_still_have_the_stated_unit`.
