"""Recovering some subjects' earlier states, and the exports that followed, from the batches' journals."""

import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import polars as pl
from msgspec.structs import replace

from mtfed.data.importing.encounters import complete_earlier_rows, restore_exported_rows
from mtfed.data.importing.event_keys import STATE_SCHEMA, EventDescriber, hash_facts
from mtfed.data.importing.export_order import ExportOrder, Rank
from mtfed.data.meds.directory import EVENTS_DIRECTORY
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER, BatchRecord
from mtfed.data.store.deleted_ids import DeletedIds
from mtfed.data.store.journal import Journal
from mtfed.data.store.shards import Shard
from mtfed.data.store.updates import Update
from mtfed.data.store.versions import VERSIONS_COLUMN

_BATCH, _SOURCE_INDEX = pl.col("batch"), pl.col("source_index")
_STATE_KEY = ["subject_id", "hash", "occurrence"]


@dataclass(frozen=True)
class Export:
    """Those rows of `batch` that have one rank."""

    rank: Rank
    batch: BatchRecord
    rows: pl.DataFrame
    deleted_ids: DeletedIds | None = None
    replaced_rows: pl.DataFrame | None = None
    """What a batch of release 0.5.0 has replaced. It stands for its answers, which are not recorded."""


def read_state(describer: EventDescriber, shards: Sequence[Shard]) -> pl.DataFrame:
    return complete_earlier_rows(describer.convert_shards(shards))


def subtract_rows(rows: pl.DataFrame, others: pl.DataFrame) -> pl.DataFrame:
    """Return those `rows` that `others` lack, whichever import has stored them."""
    occurrence = pl.int_range(pl.len()).over("subject_id", "hash")
    rows, others = (
        table.with_columns(hash=hash_facts(table)).with_columns(occurrence=occurrence)
        for table in (rows, others)
    )
    return rows.join(others, _STATE_KEY, "anti", maintain_order="left").drop("hash", "occurrence")


@dataclass(frozen=True)
class ExportReader:
    update: Update
    describer: EventDescriber
    order: ExportOrder
    subject_ids: pl.Series

    def rewind_batches(
        self, batches: Sequence[BatchRecord], state: pl.DataFrame, exports: Sequence[Export]
    ) -> tuple[pl.DataFrame, list[Export]]:
        """Return the last earlier state that has no newer export than the others, and all that follow it."""
        batches, exports = [batch for batch in batches if batch.number > MIGRATED_BATCH_NUMBER], list(exports)
        ranks = itertools.accumulate(
            (max(self.order.list_ranks(batch), default=(-1, 0)) for batch in batches), max
        )
        for batch, highest_rank in reversed(list(zip(batches, ranks, strict=True))):
            if highest_rank < min(export.rank for export in exports):
                break
            journal = Journal(self.update, batch.number)
            stated = journal.select_stated_rows(restore_exported_rows(state), self.subject_ids)
            tables = [_restore_export(stated, batch), *journal.read_events(self.subject_ids)]
            rows = pl.concat(tables, how="diagonal_relaxed")
            replaced = read_state(
                self.describer, journal.read_replaced_rows(EVENTS_DIRECTORY, self.subject_ids)
            )
            if batch.format_version > 1:
                exports += self.split_exports(batch, rows, journal.read_deleted_ids())
            elif rows.height:
                answered = replace(
                    batch, dated_results="add", changed_results="replace", changed_visits="replace"
                )
                exports.append(
                    Export(self.order.get_rank(batch, 0), answered, _fill_flags(rows), None, replaced)
                )
            state = pl.concat([state.remove(batch=batch.number), replaced], how="diagonal_relaxed")
        return state, exports

    def split_exports(
        self, batch: BatchRecord, rows: pl.DataFrame, deleted_ids: DeletedIds | None
    ) -> list[Export]:
        ranks, exports = self.order.list_ranks(batch), []
        event_indexes = [index for index, source in enumerate(batch.sources) if source.has_events]
        for rank in sorted({ranks[index] for index in event_indexes}):
            part = rows.filter(
                _SOURCE_INDEX.is_in([index for index in event_indexes if ranks[index] == rank])
            )
            if part.height or deleted_ids:
                exports.append(Export(rank, batch, _fill_flags(part), deleted_ids))
        return exports


def _fill_flags(rows: pl.DataFrame) -> pl.DataFrame:
    return rows.with_columns(pl.col("has_end_time", "has_retraction_column").fill_null(False))


def _restore_export(rows: pl.DataFrame, batch: BatchRecord) -> pl.DataFrame:
    """Turn stored `rows` into those of the export of `batch`. Without a journal, they keep their versions."""
    indexes = [index for index in batch.list_own_indexes() if batch.sources[index].has_events]
    is_original = (batch.number == _BATCH) & _SOURCE_INDEX.is_in(indexes)
    rows = rows.with_columns(
        pl.when(is_original).then(_SOURCE_INDEX).otherwise(max(indexes, default=None)),
        pl.when(is_original).then("source_line"),
        batch=pl.lit(batch.number, pl.Int32),
    )
    has_versions = batch.format_version == 1 and VERSIONS_COLUMN in rows
    return rows.select(*STATE_SCHEMA, *[VERSIONS_COLUMN] * has_versions)
