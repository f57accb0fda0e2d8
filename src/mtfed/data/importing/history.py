"""Relating an import's files to those of the earlier batches: which are known, and which may be older."""

import functools
from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import Literal

import polars as pl

from mtfed.data.rules.calendar import is_offset_range, is_placeholder_date
from mtfed.data.sources.cells import record_remark
from mtfed.data.sources.files import ImportedFile
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER, BatchRecord, SourceRecord
from mtfed.data.store.facts import OFFSET, TIME_TYPE
from mtfed.protocol.errors import DataError

MISSED_REMARK = "skipped: a newer export has another result"

_COPY_DURATION_NS = 600 * 10**9
"""Files that were copied together have modification times in any order."""
_END_TOLERANCE = timedelta(hours=12)
"""The tables of one export end at different times of its last day."""
_OUTLIER_LIMIT = 1000
_ORIGIN_SCHEMA = pl.Schema({"source_index": pl.Int32, "batch": pl.Int32, "stored_source_index": pl.Int32})
_ADVICE = (
    "Pass --export-order older if it is a missed export, which then changes no result of a newer one, or "
    "--export-order newer if it has the current results"
)


class ImportHistory:
    """Its methods take rows that have `source_index` and `source_line`."""

    def __init__(
        self,
        batches: Sequence[BatchRecord],
        files: Sequence[ImportedFile],
        export_order: Literal["older", "newer"] | None,
    ) -> None:
        self._files, self.sources = files, [file.create_record() for file in files]
        self._batches = {batch.number: batch for batch in batches if batch.number > MIGRATED_BATCH_NUMBER}
        self._export_order = export_order
        earlier = [source for batch in batches for source in batch.sources]
        digests = {(source.digest, source.options_digest) for source in earlier if source.digest}
        self._known_indexes = [
            index
            for index, source in enumerate(self.sources)
            if {(source.digest, source.options_digest), (source.digest, None)} & digests
            and export_order != "newer"
        ]
        self._last_times, self._event_count = pl.Series("local_time", dtype=TIME_TYPE), 0
        self._question: str | None = None
        self._has_other_rows = False

    def observe_events(self, events: pl.DataFrame) -> None:
        """Call it for all events before the first merge. A relative or future time dates no export."""
        time, limit = pl.col("local_time"), datetime.now() + timedelta(days=1)
        times = (
            events.select(time, "time_kind").filter(time <= limit, pl.col("time_kind") != OFFSET).to_series()
        )
        self._event_count += len(times)
        self._last_times = pl.concat([self._last_times, times]).top_k(_OUTLIER_LIMIT + 1)

    @functools.cached_property
    def last_event_time(self) -> datetime | None:
        """The last time of all events, apart from a few that may be planned or mistyped."""
        times = self._last_times.sort(descending=True).slice(min(self._event_count // 100, _OUTLIER_LIMIT), 1)
        time = pl.col("local_time")
        return next(
            iter(times.to_frame().remove(is_offset_range(time) | is_placeholder_date(time))["local_time"]),
            None,
        )

    def is_known(self) -> pl.Expr:
        """Select the rows of a file that an earlier batch has read in the same way."""
        return pl.col("source_index").is_in(self._known_indexes)

    def has_same_columns(self, pairs: pl.DataFrame) -> pl.Series:
        """Mark the `pairs` of `_ORIGIN_SCHEMA` whose two files were read with the same column roles."""
        origins = pairs.select(_ORIGIN_SCHEMA.names()).unique()
        marks = [
            any(
                item.options_digest == self.sources[index].options_digest for item in self._list_sources(*key)
            )
            for index, *key in origins.rows()
        ]
        origins = origins.with_columns(mark=pl.Series(marks, dtype=pl.Boolean))
        return pairs.join(origins, _ORIGIN_SCHEMA.names(), "left", nulls_equal=True, maintain_order="left")[
            "mark"
        ]

    def list_newer_batches(self) -> list[int]:
        """List the batches that may have a newer export than one of this import's files."""
        indexes = range(len(self.sources))
        return [
            number
            for number in self._batches
            if any(self._find_evidence(index, number, None) for index in indexes)
        ]

    def select_outdated_rows(self, changes: pl.DataFrame) -> pl.DataFrame:
        """Select those `changes` to skip. Each would replace a row of `batch` and `stored_source_index`."""
        parts = [changes.clear()]
        for origin, group in changes.sort("source_line").group_by(
            _ORIGIN_SCHEMA.names(), maintain_order=True
        ):
            if not (evidence := self._find_evidence(*origin)):
                continue
            if self._export_order == "older":
                parts.append(group)
                continue
            reason, is_certain = evidence
            message = (
                f"{self.locate_row(group)} changes a result of import {origin[1]}, but {reason}. {_ADVICE}"
            )
            if is_certain:
                raise DataError(message)
            self._question = self._question or message
        return pl.concat(parts)

    def observe_other_rows(self) -> None:
        """Record that the import has more than corrections, which are of earlier times by their nature."""
        self._has_other_rows = True

    def raise_question(self) -> None:
        if self._question and self._has_other_rows:
            raise DataError(self._question)

    def _list_sources(self, number: int | None, index: int | None) -> Sequence[SourceRecord]:
        sources = batch.sources if (batch := self._batches.get(number or 0)) else ()
        return sources if index is None else sources[index : index + 1]

    def _find_evidence(
        self, index: int, number: int | None, stored_index: int | None
    ) -> tuple[str, bool] | None:
        """Return why the file at `index` may be older than a stored one, and whether that alone suffices."""
        if self._export_order == "newer" or not (batch := self._batches.get(number or 0)):
            return None
        time, stored_time = self.last_event_time, batch.last_event_time
        if self._export_order == "older" and number == max(self._batches):
            return "it is stated to be older", True
        if time and stored_time and time > stored_time:
            return None
        stored_times = [item.modification_time_ns or 0 for item in self._list_sources(number, stored_index)]
        time_ns = self.sources[index].modification_time_ns
        if time_ns and time_ns + _COPY_DURATION_NS < max(stored_times, default=0):
            return "its modification time is earlier than that of the stored one's file", not batch.is_initial
        if time and stored_time and time < stored_time - _END_TOLERANCE:
            return f"the events of this import end at {time}, and that one's at {stored_time}", False
        return None

    def locate_row(self, rows: pl.DataFrame, index: int = 0) -> str:
        return f"{self._files[rows['source_index'][index]].path}, line {rows['source_line'][index]}"

    def record_remark(self, description: str, rows: pl.DataFrame, example_field: str = "code") -> None:
        for (index,), group in rows.group_by("source_index"):
            examples = group.select(pl.col(example_field).cast(pl.String), line="source_line")
            record_remark(self._files[index].summary, description, examples, example_field)

    def check_corrections(self, corrections: pl.DataFrame) -> None:
        """Each row of `corrections` changes a stored result, whose number is `stored_number`."""
        for (index,), group in corrections.group_by("source_index"):
            self._files[index].check_corrections(group)
