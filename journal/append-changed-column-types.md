# An append changed the zone and the types of stored times

**Found by** an independent test of the data commands. After one appended heart rate, 98 of 300 other predictions changed,
and the AUROC on random labels rose from 0.52 to 1.00. In `timestamp[ms]` labels, a correction was stored beside the old
label.

**Cause.** A rewritten shard got the zone UTC, and DATE became 00:00, so the reader no longer recognized dates. The relaxed
concatenation also chose the coarser time unit, after the keys had been compared in microseconds. The same code truncated
nanoseconds, and let a row without a value erase one in `numerical_value`.

**Fix.** Rows are merged in a type that holds both, with a DATE at the end of its day as the reader has it. Each column is
then written in its stored type if the cast back is exact, and always in its stored zone. New shards get the directory's
zone. A shard that 0.3.1 turned into UTC is read correctly again, because the offset in `import.json` now also applies to UTC
columns. A DATE column that 0.3.1 turned into 00:00 is covered by
[dates-without-any-time-of-day](dates-without-any-time-of-day.md).

**Test.** `test_an_append_changes_no_stored_date`, `test_a_dated_label_is_corrected_among_millisecond_times`,
`test_nanoseconds_and_an_early_value_column_survive_an_append`.

An independent check also saw copies of MIMIC rows whose stored code ends in a space. Stored codes are now compared stripped,
as imported ones are: `test_a_stored_code_with_a_trailing_space_is_corrected`.
