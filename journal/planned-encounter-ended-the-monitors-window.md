# A planned Encounter made the monitor report a stopped feed

**Found by** an independent test of the clients.

**How it showed.** One `planned` Encounter after the export's end moved the last window there. `site monitor` compared nothing, and exited with 3.

**Cause.** The window ended at the last stored row, whatever its status.

**Fix.** Excluded rows and deaths do not count, as for `_DATA_END`.

**Test.** `test_neither_an_excluded_row_nor_a_death_ends_the_last_window`.
