# An export of 0.4.3 changed its scores without a word

**Found by** an independent test of the operator's tools, on release 0.5.0. Such an export must keep its scores or refuse the directory.

| How it showed | Cause |
|---|---|
| After an import with a `storetime` column, 600 of 630 risks changed by up to .83 | The search for result times and statuses read only another tool's rows |
| The same for another tool's directory that 0.4.3 had appended to | A directory with only its migrated batch returned before that search |
| After appends to a directory in UTC, a code's dates were known a day early | The codes were classified again, by a record of the time zone that the migration had deleted |

**Fix** (`data/legacy/site_rules.py`). The search comes first, and reads every row. A migrated directory keeps the readings that its migration has stored, whatever is appended.

**Cost.** Each use of such an export reads the events once more.

**Tests.** `tests/formats/test_earlier_export_*.py`.
