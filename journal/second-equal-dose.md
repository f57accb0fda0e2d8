# A second equal dose in an overlapping export was dropped

**Found by** looking for the mistake of [the second visit of one date](identifiers-judged-by-table.md) in other tables.

**How it showed.** One dose of a date was stored, and the next complete export had two. One import of that export gave two events, but the
append left one. Release 0.5.0 does the same.

**Cause.** Every new row that equalled a stored one counted as its repeat.

**Fix.** A file's equal rows beyond the number of stored ones are added. Fewer equal rows remove none.

**Still open.** In an export of only changes, an equal row with another identifier looks like the stored one, numbered anew.

**Tests.** `test_an_overlapping_export_adds_a_second_equal_dose`, and the expected failure after it.
