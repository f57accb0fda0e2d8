"""Applying an import's events so that the directory equals the imports of all exports in their order.

`_apply_export` is the only step from one state to the next, and takes its export for the newest. For the
subjects that an older export affects, the newer ones are rewound, and applied again from their journals.
"""

from collections.abc import Sequence

import polars as pl
from msgspec.structs import replace

from mtfed.data.importing import encounters, result_times, row_identifiers, source_records, visit_keys
from mtfed.data.importing.births import correct_births
from mtfed.data.importing.event_keys import EventDescriber
from mtfed.data.importing.event_merge import EventMerger
from mtfed.data.importing.export_order import ExportOrder
from mtfed.data.importing.exports import Export, ExportReader, read_state, subtract_rows
from mtfed.data.importing.history import KNOWN_REMARK, MISSED_REMARK, ImportHistory
from mtfed.data.importing.moved_resources import MovedResources
from mtfed.data.importing.omitted_rows import COMPLETE_TABLES_CODE, OmittedRows, select_omitted_rows
from mtfed.data.importing.result_ids import resolve_reentered_rows
from mtfed.data.meds.directory import EVENTS_DIRECTORY
from mtfed.data.rules.proposals import Survey
from mtfed.data.sources.standard.table import EMPTY_RECORD_CODE, REPORT_CODE, RESULT_KIND
from mtfed.data.store.batches import BatchRecord
from mtfed.data.store.deleted_ids import DeletedIds
from mtfed.data.store.facts import (
    HAS_STABLE_ID,
    INSTANT,
    NO_TIME,
    SOURCE_FACTS,
    add_missing_columns,
    is_birth,
)
from mtfed.data.store.journal import Journal
from mtfed.data.store.shards import Shard
from mtfed.data.store.statuses import is_correction_status
from mtfed.data.store.updates import Update

_BATCH, _SOURCE_INDEX = pl.col("batch"), pl.col("source_index")


class EventImporter:
    def __init__(
        self,
        update: Update,
        describer: EventDescriber,
        history: ImportHistory,
        order: ExportOrder,
        survey: Survey,
        deleted_ids: Sequence[str],
        moved: MovedResources,
    ) -> None:
        self._update, self._describer, self._history, self._order = update, describer, history, order
        self._batch, self._survey, self._deleted_ids = history.batch, survey, deleted_ids
        self._journal, self._moved = Journal(update, self._batch.number), moved
        self._hashed_ids = DeletedIds.from_ids(deleted_ids) if deleted_ids else None
        if self._hashed_ids:
            self._journal.write_deleted_ids(self._hashed_ids)

    def merge_rows(self, shards: Sequence[Shard], rows: pl.DataFrame) -> tuple[pl.Series, pl.DataFrame]:
        """It is a `Merger`."""
        stored = read_state(self._describer, shards)
        rows = correct_births(shards, rows, self._describer.mapping, self._history).drop("has_century")
        rows = self._prepare_rows(stored, rows)
        omitted, answer = None, self._batch.omitted_rows
        if self._batch.source_format != "table" and (answer == "remove" or (stored.height and not answer)):
            omitted = OmittedRows(stored, rows, self._describer.rules.stated, self._history)
            if answer == "remove":
                rows = pl.concat([rows, omitted.create_markers()], how="diagonal_relaxed")
        is_own = _SOURCE_INDEX.is_in(self._batch.list_own_indexes())
        own, known = (
            (rows.filter(is_own), rows.remove(is_own)) if self._has_known_files() else (rows, rows[:0])
        )
        is_stated_older = self._order.stated == "older"
        history = (
            self._create_history(self._batch, asks=False, reports=True) if is_stated_older else self._history
        )
        replaced_indexes, added = self._apply_export(stored, own, history, self._survey)
        subject_ids = self._list_affected_subjects(stored, own, known, replaced_indexes, added)
        if omitted and not answer and own.height and self._order.next_batch is None:
            omitted.raise_question(replaced_indexes)
        if subject_ids.len():
            is_affected = _is_in(subject_ids)
            if is_stated_older and self._moved.matches.height:
                rows, own = map(self._remove_former_versions, (rows, own))
            indexes, replayed = self._replay_subjects(
                stored.with_row_index().filter(is_affected),
                rows.filter(is_affected),
                added.filter(is_affected),
            )
            is_kept = ~stored["subject_id"].gather(replaced_indexes).is_in(subject_ids.implode())
            replaced_indexes = pl.concat([replaced_indexes.filter(is_kept), indexes])
            added = pl.concat([added.remove(is_affected), replayed], how="diagonal_relaxed")
        is_plain = not stored.height and added.height == rows.height == own.height
        if not (is_plain and self._batch.source_format == "table"):
            self._write_journal(stored, replaced_indexes, added, own, known)
        added = added.with_columns(
            pl.when(name).then(True).alias(name) for name in ("has_end_time", "has_retraction_column")
        )
        return replaced_indexes, added.drop(name for name in SOURCE_FACTS if not added[name].count())

    def _remove_former_versions(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Remove the resources of a missed export that a newer one has for another patient."""
        rank = self._order.get_rank(self._batch, self._batch.list_own_indexes()[0])
        numbers = [
            item.number
            for item in self._history.batches
            if max(self._order.list_ranks(item), default=rank) > rank
        ]
        is_former = _is_in(self._moved.matches.filter(_BATCH.is_in(numbers))["result_id"])
        code = pl.when(is_former).then(pl.lit(EMPTY_RECORD_CODE)).otherwise("code")
        return rows.with_columns(code=code)

    def _has_known_files(self) -> bool:
        return len(self._batch.list_own_indexes()) < len(self._batch.sources)

    def _prepare_rows(self, stored: pl.DataFrame, rows: pl.DataFrame) -> pl.DataFrame:
        """Decide all that the journal does not repeat."""
        rows = add_missing_columns(rows, SOURCE_FACTS)
        if self._batch.source_format == "table":
            return self._resolve_reentered_rows(rows)
        is_omop = self._batch.source_format == "omop"
        rows = result_times.delay_results(rows) if is_omop else result_times.apply_report_times(rows)
        rows = encounters.prepare_rows(rows.drop(RESULT_KIND)).remove(
            pl.col("result_id").is_in(self._deleted_ids)
        )
        rows = source_records.select_last_versions(rows, self._describer.rules.stated)
        rows = row_identifiers.assess_identifiers(stored, rows)
        # The stored visits may have their identifiers from a known file itself, which confirms none.
        is_known_visit = encounters.IS_ENCOUNTER_EVENT & ~_SOURCE_INDEX.is_in(self._batch.list_own_indexes())
        is_unconfirmed = is_known_visit & pl.col(HAS_STABLE_ID).eq_missing(True)
        return rows.with_columns(pl.when(~is_unconfirmed).then(HAS_STABLE_ID))

    def _resolve_reentered_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        advice = (
            "Pass --changed-results replace if a retraction replaces such a row, or --changed-results add if "
            "it was entered again. The answer is stored"
        )
        stated, answer = self._describer.rules.stated, self._batch.changed_results
        return resolve_reentered_rows(rows, stated, answer, self._history.locate_row, advice)

    def _create_history(self, batch: BatchRecord, *, asks: bool, reports: bool = False) -> ImportHistory:
        """A batch that needed no answer gets this import's. Unless it `asks`, an open question replaces."""
        default = None if asks else "replace"
        # A batch with `add` has added its visits, whatever a later one answers. The default removes none.
        visit_answer = "add" if batch.changed_results == "add" else self._batch.changed_visits
        visit_answer = visit_answer or (None if asks else "add")
        batch = replace(
            batch,
            dated_results=batch.dated_results or self._batch.dated_results or default,
            changed_results=batch.changed_results or self._batch.changed_results or default,
            changed_visits=batch.changed_visits or visit_answer,
        )
        return ImportHistory(
            [*self._history.batches, self._batch], batch, self._history.files if reports else ()
        )

    def _apply_export(
        self, stored: pl.DataFrame, rows: pl.DataFrame, history: ImportHistory, survey: Survey | None = None
    ) -> tuple[pl.Series, pl.DataFrame]:
        """Return the indexes of the replaced `stored` rows, and the rows to add."""
        stated, markers = self._describer.rules.stated, rows.filter(code=COMPLETE_TABLES_CODE)
        rows = rows.remove(code=COMPLETE_TABLES_CODE) if markers.height else rows
        reports = rows.filter(code=REPORT_CODE)
        if history.batch.source_format == "fhir":
            rows = result_times.repeat_reported_results(stored, rows)
        kept, rows = visit_keys.add_suffixes(stored.with_row_index("stored_index"), rows, history)
        removed = kept.clear()
        if history.batch.source_format != "table":
            removed, new_rows = source_records.replace_records(kept, rows, stated, history)
            if markers.height:
                others = kept.join(removed, "stored_index", "anti")
                removed = pl.concat([removed, select_omitted_rows(others, rows, markers, stated, history)])
            kept, rows = kept.join(removed, "stored_index", "anti", maintain_order="left"), new_rows
        kept, moved_indexes, rows = encounters.apply_encounter_times(kept, removed, rows, history)
        if reports.height or history.batch.source_format == "omop":
            kept, delayed_indexes = (
                result_times.delay_reported_results(kept, reports, history)
                if reports.height
                else result_times.delay_stored_results(kept, rows)
            )
            moved_indexes = pl.concat([moved_indexes, delayed_indexes])
        if survey and rows.height:
            survey.observe_events(rows)
        indexes, added = EventMerger(self._describer, history).merge_rows(kept.drop("stored_index"), rows)
        indexes = kept["stored_index"].gather(indexes)
        if moved_indexes.len():
            moved = kept.filter(_is_in(moved_indexes)).remove(_is_in(indexes)).drop("stored_index")
            added = pl.concat([added, _adopt_rows(moved, history.batch.number)], how="diagonal_relaxed")
        added = visit_keys.remove_suffixes(added)
        return pl.concat([removed["stored_index"], moved_indexes, indexes]).unique().sort(), added

    def _list_affected_subjects(
        self,
        stored: pl.DataFrame,
        own: pl.DataFrame,
        known: pl.DataFrame,
        replaced_indexes: pl.Series,
        added: pl.DataFrame,
    ) -> pl.Series:
        """List the subjects for which the position of this import's files may matter."""
        tables, replaced = [stored.clear()], encounters.restore_exported_rows(stored[replaced_indexes])
        if self._history.batches and not self._order.has_other_events:
            self._observe_changes(own, replaced)
        if self._order.next_batch is not None:
            # A newer table that has a key has left a row of it. A newer record may have left none.
            tables += [replaced] if self._batch.source_format == "table" else [replaced, added]
        if known.height:
            indexes, changes = self._apply_export(
                stored, known, self._create_history(self._batch, asks=False)
            )
            tables += [stored[indexes], changes]
        return pl.concat(table["subject_id"] for table in tables).unique()

    def _observe_changes(self, rows: pl.DataFrame, replaced: pl.DataFrame) -> None:
        """Tell the order whether `rows` are only corrections, and whose corrections they change."""
        key = ["subject_id", "code", "time"]
        others = rows.select(*key, "result_id", "record_id").drop_nulls("time")
        for name in ("time", "result_id", "record_id"):
            others = others.join(replaced, ["subject_id", name], "anti")
        others = others.remove(is_birth(pl.col("code")))
        if not others.height:  # A result that was known before the stored one is no correction either.
            pairs = rows.drop_nulls("numeric_value").remove("has_end_time").join(replaced, key)
            others = pairs.filter(pl.col("known_time") < pl.col("known_time_right"))
        self._order.has_other_events = bool(others.height)
        if self._order.has_other_events or self._order.stated == "newer":
            return
        numbers = [batch.number for batch in self._history.batches if batch.number]
        results = replaced.drop_nulls("numeric_value").filter(_BATCH.is_in(numbers))
        for (number,), part in results.group_by("batch"):
            previous = read_state(
                self._describer,
                Journal(self._update, number).read_replaced_rows(EVENTS_DIRECTORY, part["subject_id"]),
            )
            pairs = part.join(previous, key, nulls_equal=True)
            has_status = part.select(is_correction_status(pl.col("status")).any()).item()
            if has_status or (pairs["numeric_value"] != pairs["numeric_value_right"]).any():
                self._order.observe_correction(number)

    def _replay_subjects(
        self, stored: pl.DataFrame, rows: pl.DataFrame, added: pl.DataFrame
    ) -> tuple[pl.Series, pl.DataFrame]:
        """Return like `_apply_export`. `stored` has `index`. `added` is what the newest export would add."""
        reader = ExportReader(self._update, self._describer, self._order, rows["subject_id"].unique())
        own_exports = reader.split_exports(self._batch, rows, self._hashed_ids)
        base, exports = reader.rewind_batches(self._history.batches, stored.drop("index"), own_exports)
        is_undecided = self._order.stated is None and self._order.next_batch is not None
        state = self._apply_exports(base, sorted(exports, key=lambda item: item.rank), asks=not is_undecided)
        own_indexes = self._batch.list_own_indexes()
        if is_undecided:

            def is_own(export: Export) -> bool:
                return export.batch is self._batch and export.rank == self._order.get_rank(
                    self._batch, own_indexes[0]
                )

            exports.sort(key=lambda item: (is_own(item), item.rank))
            newest = self._apply_exports(base, exports, asks=False)
            differences = pl.concat(
                [subtract_rows(newest, state), subtract_rows(state, newest)], how="diagonal"
            )
            if differences.height:
                candidates = [
                    differences.filter(self._batch.number == _BATCH, _SOURCE_INDEX.is_not_null()),
                    rows.join(differences, "subject_id", "semi"),
                ]
                location = next(filter(len, candidates)).sort("source_index", "source_line")
                self._order.raise_question(self._history.locate_row(location))
        facts = ["subject_id", "code", "time", "numeric_value", "text_value"]
        exported = encounters.restore_exported_rows(state)
        for remark, table in (
            (MISSED_REMARK, added.drop_nulls("source_index")),
            (KNOWN_REMARK, rows.remove(_SOURCE_INDEX.is_in(own_indexes))),
        ):
            skipped = encounters.restore_exported_rows(table).join(exported, facts, "anti", nulls_equal=True)
            self._history.record_remark(
                remark,
                skipped.remove(pl.col("code").is_in([EMPTY_RECORD_CODE, REPORT_CODE, COMPLETE_TABLES_CODE])),
            )
        return subtract_rows(stored, state)["index"], _adopt_rows(
            subtract_rows(state, stored), self._batch.number
        )

    def _apply_exports(self, state: pl.DataFrame, exports: Sequence[Export], *, asks: bool) -> pl.DataFrame:
        for export in exports:
            if export.deleted_ids:
                state = export.deleted_ids.remove_rows(state)
            if export.replaced_rows is not None:
                state = subtract_rows(state, export.replaced_rows)
            if export.rows.height:
                indexes, added = self._apply_export(
                    state, export.rows, self._create_history(export.batch, asks=asks)
                )
                state = _update_state(state, indexes, added)
        return state

    def _write_journal(
        self,
        stored: pl.DataFrame,
        replaced_indexes: pl.Series,
        added: pl.DataFrame,
        own: pl.DataFrame,
        known: pl.DataFrame,
    ) -> None:
        state = encounters.restore_exported_rows(_update_state(stored, replaced_indexes, added))
        # The journal of a known file's first import has its rows, unless their subject was erased since.
        first_batch = min((item.first_batch for item in self._batch.sources if item.first_batch), default=0)
        journaled = stored.filter(_BATCH.fill_null(0) <= first_batch).remove(_is_in(added["subject_id"]))
        self._journal.write_events(
            state, own, known.join(journaled, "subject_id", "anti", maintain_order="left")
        )


def _is_in(values: pl.Series) -> pl.Expr:
    return pl.col(values.name).is_in(values.implode())


def _update_state(state: pl.DataFrame, replaced_indexes: pl.Series, added: pl.DataFrame) -> pl.DataFrame:
    kept = state.remove(pl.int_range(pl.len(), dtype=pl.get_index_type()).is_in(replaced_indexes.implode()))
    return pl.concat([kept, added], how="diagonal_relaxed")


def _adopt_rows(rows: pl.DataFrame, number: int) -> pl.DataFrame:
    """Make `rows` those of the batch `number`, so that undoing it removes them."""
    kind = pl.when(pl.col("time").is_null()).then(pl.lit(NO_TIME)).otherwise(pl.lit(INSTANT))
    local_time = pl.col("time") + pl.duration(seconds=pl.col("utc_offset_seconds").fill_null(0))
    return rows.with_columns(
        pl.when(number == _BATCH).then(pl.col("source_index", "source_line")),
        pl.coalesce("time_kind", kind),
        pl.coalesce("local_time", local_time),
        batch=pl.lit(number, pl.Int32),
    )
