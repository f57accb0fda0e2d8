"""Writing one task's imported labels. A label replaces the stored one of its subject and prediction time."""

from collections.abc import Sequence
from dataclasses import dataclass

import polars as pl

from mtfed.data.importing.export_order import ExportOrder
from mtfed.data.importing.history import KNOWN_REMARK, MISSED_REMARK, ImportHistory
from mtfed.data.importing.records import TaskSummary
from mtfed.data.importing.units import stage_label_unit
from mtfed.data.meds.directory import LABELS_DIRECTORY
from mtfed.data.rules.calendar import is_midnight, is_placeholder_date
from mtfed.data.rules.times import convert_local_times
from mtfed.data.rules.zones import HospitalZones
from mtfed.data.sources.label_files import EVENT_ROLE, LabelFiles
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.facts import DATE, INSTANT, LABEL_FACTS, TIME_TYPE
from mtfed.data.store.journal import Journal
from mtfed.data.store.shards import Shard, ShardSet
from mtfed.protocol.errors import DataError

_ROW_KEY = ["subject_id", "prediction_time"]
_VALUE_COLUMNS = "^(?:boolean|float|integer)_value$"
_EVENT_COLUMNS = ("boolean_value", "float_value")
_LABEL, _TIME, _KIND = pl.col("label"), pl.col("prediction_time"), pl.col("time_kind")


@dataclass(frozen=True)
class LabelWriter:
    writer: BatchWriter
    files: LabelFiles
    history: ImportHistory
    order: ExportOrder
    journal: Journal
    zones: HospitalZones
    event_subjects: pl.DataFrame
    """The `subject_id` and an `identifier` of each subject with events."""
    is_midnight_time: bool
    """Whether the rules state that another tool's 00:00 UTC is no date."""

    def write_task(self, task: str, event_zone: str | None) -> TaskSummary:
        shards = ShardSet(self.writer.update, f"{LABELS_DIRECTORY}/{task}")
        shards.zone = shards.zone or event_zone
        has_events = pl.col("subject_id").is_in(self.event_subjects["subject_id"].implode())
        is_binary_label = _LABEL.is_in([0.0, 1.0])
        kind = pl.struct("unit", "is_numeric", EVENT_ROLE, is_binary=is_binary_label, has_events=has_events)
        tables, label_count, unmatched_count = [], 0, 0
        for frame in self.files.iterate_labels(task):
            tables.append(frame.filter(kind.is_first_distinct()))
            label_count, unmatched_count = (
                label_count + frame.height,
                unmatched_count + frame.remove(has_events).height,
            )
        examples = pl.concat(tables)
        non_binary = examples.remove(is_binary_label)
        is_duration = bool(examples[EVENT_ROLE].count())
        is_binary = not (examples["is_numeric"].any() or non_binary.height or is_duration)
        if shards.index.height:
            stored = shards.read_shard(shards.index["name"][0]).rows
            has_flags, has_floats = (name in stored and bool(stored[name].count()) for name in _EVENT_COLUMNS)
            is_binary, is_duration = has_flags and not has_floats, has_flags and has_floats
        elif unmatched_count == label_count:
            raise DataError(
                f"no subject with a {task} label has events: {self.history.locate_row(examples)} has "
                f"subject_id {examples['identifier'][0]!r}, and the events have identifiers like "
                f"{self.event_subjects['identifier'].min()!r}"
            )
        if (others := examples.filter(pl.col(EVENT_ROLE).is_null() == is_duration)).height:
            raise DataError(
                f"{self.history.locate_row(others)} has {'no' if is_duration else 'an'} {EVENT_ROLE}, unlike "
                f"other {task} labels. To change the type, delete labels/{task} and import all of its labels"
            )
        if is_binary and non_binary.height:
            raise DataError(
                f"{self.history.locate_row(non_binary)} has the label {non_binary['label'][0]:g}, but the "
                f"stored {task} labels are binary. To change the type, delete labels/{task} and import all "
                "of its labels. For classes, name the column integer_value"
            )
        if not is_binary:
            units = examples.unique("unit", keep="first", maintain_order=True)
            locations = {
                unit: self.history.locate_row(units, index) for index, unit in enumerate(units["unit"])
            }
            stage_label_unit(self.writer, task, locations)
        value = _LABEL.cast(pl.Boolean).alias("boolean_value") if is_binary else _LABEL.alias("float_value")
        values = [value, *[pl.col(EVENT_ROLE).alias("boolean_value")] * is_duration]
        frames = (frame.select(*LABEL_FACTS, *values) for frame in self.files.iterate_labels(task))
        changes = self.writer.write_rows(
            shards, frames, lambda stored, rows: self._merge_rows(task, stored, rows)
        )
        return TaskSummary(
            type="binary" if is_binary else "time_to_event" if is_duration else "regression",
            label_count=label_count,
            label_count_without_events=unmatched_count,
            changes=changes,
        )

    def _merge_rows(
        self, task: str, stored: Sequence[Shard], rows: pl.DataFrame
    ) -> tuple[pl.Series, pl.DataFrame]:
        # In local time, the start of a date is the instant 00:00.
        key = [*_ROW_KEY, "time_kind"] if self.zones.names else _ROW_KEY
        rows = rows.with_columns(label=_select_label(rows)).unique(
            [*key, "label"], keep="first", maintain_order=True
        )
        is_conflict = pl.struct(key).is_duplicated()
        if (conflicts := rows.filter(is_conflict, ~is_placeholder_date(_TIME))).height:
            conflicts = conflicts.sort(key, maintain_order=True)
            raise DataError(
                f"{self.history.locate_row(conflicts, 0)} and {self.history.locate_row(conflicts, 1)} give "
                f"different {task} labels for one subject and prediction_time"
            )
        self.history.record_remark("skipped: placeholder date", rows.filter(is_conflict), "prediction_time")
        rows = rows.remove(is_conflict).with_row_index()
        tables = [
            shard.rows.select("subject_id", _TIME.cast(TIME_TYPE), _KIND, label=_select_label(shard.rows))
            for shard in stored
            if shard.rows.height
        ]
        if not tables:
            return pl.Series(dtype=pl.get_index_type()), rows.drop("index", "label")
        old = pl.concat(tables).with_row_index()
        pairs = pl.concat(
            self._pair_rows(old, rows.with_columns(prediction_time=time), is_converted=index > 0)
            for index, time in enumerate(self._list_times(rows, stored))
        )
        is_equal = _LABEL.eq_missing(pl.col("stored_number"))
        outdated = pairs.filter(self.history.is_migrated(), ~is_equal, pl.col("stored_number").is_not_null())
        self.history.record_remark(KNOWN_REMARK, outdated, "label")
        # A repeat records the time kind of another tool's label, which its local day depends on.
        repeats = pairs.filter(is_equal, _KIND.eq_missing(pl.col("stored_kind")) | (not self.zones.names))
        changes = pairs.filter(~self.history.is_migrated(), ~is_equal)
        if changes.height >= rows.height and not self.order.last_event_time:
            self._observe_corrections(task, changes)
        kept = pl.concat([outdated, repeats, self._select_missed_labels(task, changes)])
        self.journal.write_labels(f"{LABELS_DIRECTORY}/{task}", rows.join(kept, "index", "semi"))
        replaced = pairs.join(kept, "stored_index", "anti")
        self.history.check_corrections(replaced.remove(is_equal))
        return replaced["stored_index"].unique(), rows.join(
            kept, "index", "anti", maintain_order="left"
        ).drop("index", "label")

    def _observe_corrections(self, task: str, changes: pl.DataFrame) -> None:
        """Tell the order which batches have corrected the labels that `changes` replace."""
        for batch in (batch for batch in self.history.batches if batch.number):
            journal = Journal(self.writer.update, batch.number)
            for shard in journal.read_replaced_rows(f"{LABELS_DIRECTORY}/{task}", changes["subject_id"]):
                previous = shard.rows.select(
                    "subject_id", _TIME.cast(TIME_TYPE), previous=_select_label(shard.rows)
                )
                pairs = changes.join(previous, _ROW_KEY)
                if (pairs["previous"] != pairs["stored_number"]).any():
                    self.order.observe_correction(batch.number)

    def _select_missed_labels(self, task: str, changes: pl.DataFrame) -> pl.DataFrame:
        """Select those `changes` whose label a newer export has stated."""
        tables = [changes.clear()]
        for (index,), rows in changes.sort("source_index", "source_line").group_by(
            "source_index", maintain_order=True
        ):
            rank, keys = self.order.get_rank(self.history.batch, index), [rows.select(_ROW_KEY).clear()]
            for batch in self.history.batches:
                if indexes := [
                    index for index, other in enumerate(self.order.list_ranks(batch)) if other > rank
                ]:
                    journal = Journal(self.writer.update, batch.number)
                    labels = journal.read_labels(f"{LABELS_DIRECTORY}/{task}", rows["subject_id"].unique())
                    keys.append(labels.filter(pl.col("source_index").is_in(indexes)).select(_ROW_KEY))
            tables.append(missed := rows.join(pl.concat(keys), _ROW_KEY, "semi", maintain_order="left"))
            is_known = index not in self.history.batch.list_own_indexes()
            if missed.height and not (is_known or self.order.stated):
                self.order.raise_question(self.history.locate_row(missed))
            self.history.record_remark(KNOWN_REMARK if is_known else MISSED_REMARK, missed, "label")
        return pl.concat(tables)

    def _list_times(self, rows: pl.DataFrame, stored: Sequence[Shard]) -> list[pl.Series]:
        """List `prediction_time`, and the instants at which another tool may have stored each date."""
        dates = rows.select(pl.when(_KIND == DATE).then(_TIME)).to_series()
        column_zones = tuple({shard.zone for shard in stored if shard.zone} - {"UTC"})
        names = (column_zones or self.zones.names) if dates.count() else ()
        instants = (convert_local_times(dates, HospitalZones((name,)), is_latest=False) for name in names)
        return [rows["prediction_time"], *instants]

    def _pair_rows(self, old: pl.DataFrame, rows: pl.DataFrame, *, is_converted: bool) -> pl.DataFrame:
        old = old.rename({"index": "stored_index", "label": "stored_number", "time_kind": "stored_kind"})
        stored_kind = pl.col("stored_kind")
        if self.zones.names and self.is_midnight_time and not is_converted:
            stored_kind = stored_kind.fill_null(pl.when(is_midnight(_TIME)).then(pl.lit(INSTANT)))
        has_one_kind = ((stored_kind == DATE) == (_KIND == DATE)) | (not self.zones.names)
        return rows.join(old, _ROW_KEY).filter(stored_kind.is_null() | (has_one_kind & (not is_converted)))


def _select_label(rows: pl.DataFrame) -> pl.Expr:
    """Return one number that is equal for equal labels. That of a censored duration is negative."""
    label = pl.coalesce(pl.col(_VALUE_COLUMNS).cast(pl.Float32), pl.lit(None, pl.Float32))
    if not set(_EVENT_COLUMNS).issubset(rows.columns):
        return label
    days, is_event = pl.col("float_value").cast(pl.Float32), pl.col("boolean_value").cast(pl.Boolean)
    return pl.coalesce(pl.when(is_event).then(days).when(~is_event).then(-1 - days), label)
