# A missed export undid the next one's corrections

**Found by** an independent test of the clients. Monday's export was appended after Tuesday's, without an error. It undid 3 of 3 corrected labels,
as it would on 59 of 240 nights with PhysioNet 2012's lengths of stay. With events of 31.05. and 01.06., it undid 29 of 29 results.

**Cause.** [An older modification time](append-of-an-older-export.md) is overruled by a later row, because copying a backlog reorders those times.
But a prediction time follows the admission, not the export. And the latest row was the earlier of a date's two readings, so 01.06. was 6 January.

**Fix.** The latest row has the file's resolved date order. A label file's later row counts only if the same import has later events than all earlier
ones. The cost: of label files that were copied out of order and are appended without events, one with a correction is refused.

**Still open.** An event file with an older modification time and a later row is a newer export that was copied first, or a missed one after a file
of only corrections. Refusing both would stop every copied backlog, which
`test_a_repeated_export_undoes_no_correction_whatever_its_modification_time` covers.

**Tests.** `test_a_missed_export_with_a_later_prediction_time_undoes_no_correction`, `test_a_missed_export_with_day_first_dates_undoes_no_correction`,
`test_a_copied_export_with_later_events_corrects_a_label`, and the expected failure `test_a_missed_export_with_later_events_undoes_no_correction`.

**An independent check of the fix** found that a latest time that 0.4.1 had recorded too early let a missed export pass. `exports.json` has format 3,
which marks exact times. Beside any other, the modification time decides: `test_the_latest_time_of_an_earlier_release_lets_no_missed_export_pass`.

**A later fix** covers the usual file of corrections. If the newest file had no later row than the earlier imports, its rows do not show when it was
made, so the modification time decides until a file with later rows is the newest. The cost: after such a file, a newer export with a correction and
an older modification time is refused. Only corrections of the missed export's own rows remain [ambiguous](ambiguous-inputs.md). Tests:
`test_a_missed_export_does_not_undo_a_file_of_only_corrections`, `test_a_missed_export_does_not_undo_a_file_of_only_corrected_labels`.
