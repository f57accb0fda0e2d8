"""One task's derived labels: which parts of them are current, and the files that replace the others."""

import operator
from collections import defaultdict
from collections.abc import Mapping
from datetime import datetime
from pathlib import Path

import polars as pl
import pyarrow as pa
from msgspec import UNSET
from msgspec.structs import replace

from mtfed.data.labels.derived.kinds import KindedEvents
from mtfed.data.labels.derived.parts import LastTimes, Part
from mtfed.data.labels.derived.records import DEFINITION_FILE, DerivationRecord, read_derivation
from mtfed.data.labels.derived.timeline import NEVER, Timeline, count_microseconds
from mtfed.data.labels.derived.windows import WindowEvaluation
from mtfed.data.meds import directory as layout
from mtfed.data.meds.reader import MAXIMUM_LABEL_COUNT
from mtfed.data.store.facts import INSTANT
from mtfed.data.store.shards import Shard, read_all_columns, write_shard
from mtfed.data.store.updates import Update
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import DataError
from mtfed.protocol.task_definitions.documents import decode_definition
from mtfed.protocol.task_definitions.records import Label

_EPOCH = datetime(1970, 1, 1)
_get_inputs = operator.attrgetter("hash", "isolates_subjects", "isolates_held_out", "reading_key")


class TaskLabels:
    def __init__(self, directory: Path, name: str, record: DerivationRecord) -> None:
        """`record` describes the new derivation, and has no parts yet."""
        self.name, self.definition = name, decode_definition(record.definition)
        self.needs_data_end = record.needs_data_end
        self.error: DataError | None = None
        self._prefix = f"{layout.LABELS_DIRECTORY}/{layout.find_task_directory(directory, name).name}"
        self._stored_names = {
            path.relative_to(directory).as_posix() for path in layout.list_label_files(directory, name)
        }
        self.record, stored = record, read_derivation(directory, name)
        self._stored_parts = stored.parts if stored else {}
        if stored and _get_inputs(stored) == _get_inputs(record):
            parts = {
                key: part
                for key, part in stored.parts.items()
                if not part.label_count or self._format_name(part.file_index) in self._stored_names
            }
            self.record = replace(
                record, data_end=stored.data_end, held_out_data_end=stored.held_out_data_end, parts=parts
            )
        derived_names = {self._format_name(part.file_index) for part in self._stored_parts.values()}
        if own_names := sorted(self._stored_names - derived_names):
            self.error = DataError(
                f"{own_names[0]} was not derived, unlike the other files of {self._prefix}; move it away, or "
                f"delete {DEFINITION_FILE} and those files to use only the site's own labels"
            )
        self.is_outdated = self.record != stored and not self.error
        self._kept_keys, self._new_count = set[str](), 0
        self._new_tables: defaultdict[int, list[pl.DataFrame]] = defaultdict(list)

    def select_parts(self, last_times: Mapping[str, LastTimes]) -> None:
        """Keep the results of the unchanged parts. `last_times` has the key of each current part."""
        times = list(last_times.values()) if self.needs_data_end else []
        data_end = max(filter(None, (item.last_time for item in times)), default=None)
        latest_time = max(filter(None, (time for item in times for time in item)), default=None)
        ends = data_end, latest_time
        stored_ends = self.record.data_end, self.record.held_out_data_end or self.record.data_end
        has_advanced = all(
            end and other and end >= other for end, other in zip(ends, stored_ends, strict=True)
        )
        parts = {
            key: part
            for key, part in self.record.parts.items()
            if key in last_times and (ends == stored_ends or (has_advanced and not part.is_open))
        }
        if len(last_times) == 1 < len(self._stored_parts):
            parts = {}  # The only part has no `subject_ids` to select its labels from those of the others.
        held_out_end = latest_time if latest_time and latest_time != data_end else UNSET
        self.record = replace(self.record, data_end=data_end, held_out_data_end=held_out_end, parts=parts)
        self._kept_keys = set(parts)

    def add_events(self, key: str, events: KindedEvents, future_time: datetime, *, is_held_out: bool) -> None:
        """`is_held_out` marks the events of the subjects that `isolates_held_out` separates."""
        timeline, part = Timeline(events, self.definition), self.record.parts[key]
        evaluation = WindowEvaluation(timeline, self.definition, count_microseconds(future_time - _EPOCH))
        data_end = (is_held_out and self.record.held_out_data_end) or self.record.data_end
        labels = evaluation.compute_labels(count_microseconds(data_end - _EPOCH) if data_end else NEVER)
        found_predicates = set() if is_held_out else timeline.found_predicates
        self._new_tables[part.file_index].append(labels)
        self._new_count += labels.height
        if self._new_count > MAXIMUM_LABEL_COUNT:
            raise DataError(f"the definition gives over {MAXIMUM_LABEL_COUNT:,} labels")
        self.record.parts[key] = replace(
            part,
            label_count=part.label_count + labels.height,
            positive_count=part.positive_count + int(labels.to_series(-1).cast(pl.Boolean).sum()),
            found_predicates=tuple(sorted(found_predicates.union(part.found_predicates))),
            is_open=part.is_open or evaluation.is_open,
        )

    def stage_files(self, update: Update, parts: Mapping[str, Part], zone: str | None) -> None:
        """Rewrite the label files that gain or lose a part."""
        lost_indexes = {
            part.file_index for key, part in self._stored_parts.items() if key not in self._kept_keys
        }
        for index in lost_indexes.union(self._new_tables):
            name, tables = self._format_name(index), self._new_tables.pop(index, [])
            kept_ids = [
                subject_ids
                for key, part in self.record.parts.items()
                if key in self._kept_keys
                and part.file_index == index
                and part.label_count
                and (subject_ids := parts[key].subject_ids) is not None
            ]
            if kept_ids:
                stored = read_all_columns(update.directory / name)
                tables.append(stored.filter(pl.col("subject_id").is_in(pl.concat(kept_ids).implode())))
            if sum(map(len, tables)):
                rows = pl.concat(tables).with_columns(time_kind=pl.lit(INSTANT))
                write_shard(
                    update.stage_file(name), Shard(rows, {"prediction_time": pa.timestamp("us", zone)})
                )
        names = {
            self._format_name(part.file_index) for part in self.record.parts.values() if part.label_count
        }
        for name in self._stored_names - names:
            update.remove_file(name)
        update.write_file(f"{self._prefix}/{DEFINITION_FILE}", format_json(self.record))
        label = self.definition.get_label_window()[1].label
        if isinstance(label, Label) and label.duration and not label.edges:
            update.write_file(f"{self._prefix}/{layout.LABEL_UNIT_FILE}", f"{label.duration}\n".encode())

    def _format_name(self, file_index: int) -> str:
        return f"{self._prefix}/{file_index}.parquet"
