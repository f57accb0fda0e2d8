"""The order in which the imported exports were made. It may differ from the order of their imports."""

import functools
from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import Literal, NoReturn

import polars as pl

from mtfed.data.importing.history import has_unrecorded_options
from mtfed.data.rules.calendar import is_offset_range, is_placeholder_date
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER, BatchRecord
from mtfed.data.store.facts import OFFSET, TIME_TYPE, select_period_end
from mtfed.protocol.errors import DataError

Rank = tuple[float, int]
"""The position of a file's export, and the number of the batch that has imported the file."""

_COPY_DURATION_NS = 600 * 10**9
"""Files that were copied together have modification times in any order."""
_END_TOLERANCE = timedelta(hours=12)
"""Within it, a few later events show that an export is not older."""
_OUTLIER_LIMIT = 1000


class ExportOrder:
    """It positions `batch`, which is being imported, among the stored `batches`."""

    def __init__(
        self, batches: Sequence[BatchRecord], batch: BatchRecord, stated: Literal["older", "newer"] | None
    ) -> None:
        self._batch, self.stated = batch, stated
        self._ordered: list[BatchRecord] = []
        for item in (item for item in batches if item.number > MIGRATED_BATCH_NUMBER):
            index = len(self._ordered)
            if item.next_batch is not None:  # That batch's record may be lost.
                numbers = [other.number for other in self._ordered]
                later = [number for number in numbers if number >= item.next_batch]
                index = numbers.index(min(later)) if later else index
            self._ordered.insert(index, item)
        self._positions = {item.number: index for index, item in enumerate(self._ordered)}
        self._last_times, self._event_count = pl.Series("local_time", dtype=TIME_TYPE), 0
        self._end_time = datetime.min
        self._corrections: list[tuple[int, str]] = []
        self.has_other_events = False
        """Whether the import has more than corrections, which are of earlier times by their nature."""

    def observe_events(self, events: pl.DataFrame) -> None:
        """Call it for all events before the first merge. A relative or future time dates no export."""
        time, limit = pl.col("local_time"), datetime.now() + timedelta(days=1)
        is_own = pl.col("source_index").is_in(self._batch.list_own_indexes())
        rows = events.select(time, "time_kind", "source_index").filter(
            is_own, time <= limit, pl.col("time_kind") != OFFSET
        )
        times, end_time = (
            rows["local_time"],
            rows.select(select_period_end(time, pl.col("time_kind")).max()).item(),
        )
        self._end_time = max(self._end_time, end_time or datetime.min)
        self._event_count += len(times)
        self._last_times = pl.concat([self._last_times, times]).top_k(_OUTLIER_LIMIT + 1)

    def observe_correction(self, number: int) -> None:
        """The import has only corrections, and changes one that the batch `number` has made."""
        batch = self._ordered[self._positions[number]]
        time, stored_time = self.last_event_time, batch.last_event_time
        # A missed export that is copied afterwards gets a modification time after that batch's import.
        time_ns = min(_list_modification_times(self._batch), default=0)
        start_ns = max(_list_modification_times(batch), default=time_ns) + _COPY_DURATION_NS
        was_written_later = start_ns < time_ns < batch.created_at.timestamp() * 1e9
        if not (was_written_later or (time and stored_time and time > stored_time)):
            self._corrections.append((number, "it has only corrections, so nothing shows that it is newer"))

    @functools.cached_property
    def last_event_time(self) -> datetime | None:
        """The last time of all events, apart from a few that may be planned or mistyped."""
        times = self._last_times.sort(descending=True).slice(min(self._event_count // 100, _OUTLIER_LIMIT), 1)
        time = pl.col("local_time")
        return next(
            iter(times.to_frame().remove(is_offset_range(time) | is_placeholder_date(time))["local_time"]),
            None,
        )

    @property
    def next_batch(self) -> int | None:
        """The first batch with a newer export, if any. Later observations do not change it."""
        return self._successor[0] if self._successor else None

    def get_rank(self, batch: BatchRecord, source_index: int) -> Rank:
        """A known file has the position of its first import.

        A table of events directly precedes that import, in which another file may have corrected it. One
        that only completes the rows of that import follows it.
        """
        source = batch.sources[source_index]
        if (number := source.first_batch or batch.number) != self._batch.number:
            position = self._positions.get(number, self._positions.get(batch.number, -1))
            is_before = number != batch.number and source.has_events and batch.source_format == "table"
            is_before = is_before and not has_unrecorded_options(source, self._ordered)
            return position - 0.25 * is_before, batch.number
        return self._positions.get(self.next_batch or 0, len(self._ordered)) - 0.5, batch.number

    def list_ranks(self, batch: BatchRecord) -> list[Rank]:
        return [self.get_rank(batch, index) for index in range(len(batch.sources))]

    def raise_question(self, location: str) -> NoReturn:
        """The row at `location` has one effect if its export is the newest, and another if it is not."""
        number, reason = self._successor or (self._ordered[-1].number, "")
        raise DataError(
            f"{location} changes a result of import {number}, but {reason}. Pass --export-order older if it "
            "is a missed export, which then changes no result of a newer one, or --export-order newer if it "
            "has the current results"
        )

    @functools.cached_property
    def _successor(self) -> tuple[int, str] | None:
        """Return the first batch of those at the end that seem newer, and the reason."""
        own = [self._batch.sources[index] for index in self._batch.list_own_indexes()]
        if self.stated == "newer" or not own:
            return None
        successors = [successor] if (successor := self._compare_times()) else list(self._corrections)
        for has_events in {source.has_events for source in own} if self.stated == "older" else ():
            numbers = [
                batch.number
                for batch in self._ordered
                if any(batch.sources[index].has_events == has_events for index in batch.list_own_indexes())
            ]
            successors += [(number, "it is stated to be older") for number in numbers[-1:]]
        return min(successors, key=lambda item: self._positions[item[0]], default=None)

    def _compare_times(self) -> tuple[int, str] | None:
        time, own_times = self.last_event_time, _list_modification_times(self._batch)
        # An export of a standard may have tables that were not written again.
        time_ns = (min if self._batch.source_format == "table" else max)(own_times, default=None)
        successor, limit_ns, has_own_time = None, float("inf"), False
        for index, batch in reversed(list(enumerate(self._ordered))):
            stored_ns, stored_time = max(_list_modification_times(batch), default=None), batch.last_event_time
            if time_ns and stored_ns and stored_ns <= limit_ns:  # A later one is the time of a copy.
                limit_ns = min(limit_ns, stored_ns + _COPY_DURATION_NS)
                if time_ns + _COPY_DURATION_NS < stored_ns:
                    successor = batch.number, "its modification time is earlier than that of that one's file"
                    has_own_time = True
                    continue
                if has_own_time and stored_ns + _COPY_DURATION_NS < time_ns:
                    break
            if not (time and stored_time):
                continue
            previous_time = self._ordered[index - 1].last_event_time if index else None
            if time > stored_time >= (previous_time or stored_time):
                break
            is_earlier = time < stored_time - _END_TOLERANCE or self._end_time < stored_time
            if self.has_other_events and is_earlier:
                reason = f"the events of this import end at {time}, and that one's at {stored_time}"
                successor = batch.number, reason
        return successor


def _list_modification_times(batch: BatchRecord) -> list[int]:
    times = (batch.sources[index].modification_time_ns for index in batch.list_own_indexes())
    return list(filter(None, times))
