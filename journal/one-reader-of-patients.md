# `serve` read a patient otherwise than `import` and `predict`

**Found by** independent tests of the clients, of the sources and of a user's workflow, and a design review.

**How it showed.** All had status 200 and no warning, except the last two.

| Request | `serve` | `import` and `predict` |
|---|---|---|
| A result and its `entered-in-error` row | .69 | .04 |
| Creatinine of blood and of urine | .44 for .003 | Refused |
| The status `W`, `X` or `draft` | Counted | A question |
| Yesterday's date at 06:30+08:00, at a site with local times | .07 | .87 |
| The HL7 v2 time `20240302101500+0800` | Read as 01:50: .87 | .07 |
| A birth of `1955` | 400 | A score |
| A `known_time` of 9999-12-31 among offsets | 500 | A `TypeError` too |

**Cause.** `serving/messages.py` built the stored facts by itself, with `datetime.fromisoformat` and without the import's steps for results, statuses, retractions and zones. `data/patient.py` lacked the inspection of modifiers. The last row was the year 10000 in `HospitalZones.compute_starts`.

**Fix.** `messages.py` now only decodes JSON. `data/importing/patient_import.py` takes the cells through the import's functions: `TimeParser.parse_cell`, `OffsetCheck`, `parse_results`, `list_unknown_statuses`, `resolve_reentered_rows`, `remove_superseded_rows` and `list_new_zones`. The site's stored answer to `--changed-results` and its stored units apply, as in an append. `PatientReader` still reads the stored rows, for `score` too, through `annotate_events`, and shares the finding about modifiers with `predict`.

**Decisions.**

- A real import of each request takes about half a second. The shared functions run in memory instead, and only if a row needs them.
- Without a known zone, the request's offsets propose zones as an import's do. The fixed offset of `prediction_time` would be simpler, but is an hour off for a date before a change of daylight saving time. The zones' offsets and schedules are cached for that.
- A request with a date and no offsets is refused at a site whose data has offsets, as its append would be: that date ended at 16:00 at +08:00. Without a date such a request is still read as UTC, because the rows of a MEDS file look so.
- A request is stricter than an import in one point: it refuses day-first, month-first and two-digit years, which only a whole file can settle.
- The tests that need a cohort, such as the range of a unit or the share of dummy dates, do not run on a request. `is_input_suspect` covers a single value.

**Cost.** Stays of PhysioNet 2019 with a median of 305 events and 2 tasks, "small", on a machine whose load was twice its cores. `benchmarks.serving` with 400 requests in runs 1 to 3 and 1,000 in the others, in alternation with 811df008:

| Run | Median in ms, before and after | 99th percentile | The server's CPU time |
|---|---|---|---|
| 1 | 12.1, 23.1 | 25.8, 63.3 | 10.1, 14.1 |
| 2 | 11.2, 13.4 | 22.0, 45.7 | 10.7, 11.9 |
| 3 | 13.8, 14.6 | 42.5, 28.9 | 12.7, 12.9 |
| 4 | 11.2, 12.1 | 16.3, 36.1 | 10.1, 10.9 |
| 5 | 11.5, 14.8 | 45.3, 33.9 | 10.3, 12.9 |
| 6 | 13.5, 11.4 | 80.1, 30.2 | 11.0, 10.2 |

CPU time per request in one process, median of 100, before and after: plain 10.2 and 10.6 ms; with offsets and no stated zone 10.6 and 13.9; with two text results 12.0 and 15.0; with statuses and a retraction 8.7 and 18.2; with all of these and a date 14.3 and 33.5. The cost is that of Polars' calls, not of the rows.

**Tests.** `tests/serving/test_same_reading.py`. Its 48 generated histories failed before, and 250 further seeds agreed afterwards.

**Open.** With a model of `mtfed export` and no `--data-directory`, a single patient has none of the site's proposals. A date stored as 00:00 after a result at 23:00 then has the same bytes as an hourly series, which another site does read as times. A refusal or a mark would hit every hourly patient. `test_a_single_patient_is_read_like_the_cohort_without_the_sites_rules` is an expected failure.
