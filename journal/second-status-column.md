# A later rule missed a row's second status column

**Found by** an independent test of the clients.

**How it showed.** A row with the statuses `completed` and `preliminary` stayed an event after `--status preliminary=exclude`. In the other
direction, including one of two excluding statuses revived the row.

**Cause.** Only one status of a row was stored. For another tool's columns, a rule was compared with all of them joined.

**Fix.** All are stored, joined by `//` as another tool's are, and a rule applies to each part.

**Wrong guesses,** which an independent test found. Any column could make a result preliminary, so an order in progress let a second result
replace a final one. Now only the first column can, and not beside `final`. That missed `Corrected` in a second column or beside `Final result`, so
a result's own words count in any column. And a row with a changed second status no longer showed that an
export overlaps, so the first one after an upgrade stopped with a question. The overlap now compares only the first.

**Cost.** A stored row with two statuses is replaced once when an export repeats it. Until then it has only one.

**Tests.** Four in `tests/data/test_stored_changes.py`, and `test_a_stated_status_excludes_rows_that_have_two_status_columns`.
