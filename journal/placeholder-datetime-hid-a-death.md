# A placeholder time made a dead patient a survivor

**Found by** an independent test of imports. Release 0.5.0 had the same result.

**How it showed.** An OMOP death had a valid `death_date`, and 1900-01-01 in `death_datetime`, as SQL Server writes an empty text. The mortality label was false.

**Cause.** Every table preferred its `datetime` to its date, and the reader then dropped the event as a placeholder.

**Fix.** Such a `datetime` yields to the date, also that of a birth. An end of 9999-12-31 does not: a first version discharged such open visits. A row of `death` with only placeholders is an undated death. In `person`, a placeholder means no death.

**Test.** `test_a_death_with_a_placeholder_time_is_no_survival`.
