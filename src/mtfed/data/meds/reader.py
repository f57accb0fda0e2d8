"""Reading the events, labels and splits of a MEDS directory by its stored rules."""

import copy
import functools
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from mtfed.data.labels.rows import (
    DATE_FLAG_COLUMN,
    IS_REPEATED_ROW,
    ROW_IDENTITY,
    ROW_KEY,
    ROW_SCHEMA,
    select_date_flag,
    sort_rows,
)
from mtfed.data.meds import directory as layout
from mtfed.data.meds.events import (
    TimeZoneCheck,
    group_subjects,
    iterate_file_events,
    read_modifier_columns,
)
from mtfed.data.meds.file_index import Selection
from mtfed.data.meds.parquet import BATCH_ROW_COUNT, ParquetReader, read_table, translate_errors
from mtfed.data.meds.partitions import DELTA_LOG_DIRECTORY
from mtfed.data.pipeline import iterate_ahead, map_ahead
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.rules import calendar
from mtfed.data.rules.mapping import CodeMapping, read_directory_mapping
from mtfed.data.rules.normalization import STORED_SCHEMA
from mtfed.data.rules.records import DataRules, Proposal
from mtfed.data.rules.selection import read_directory_rules
from mtfed.data.rules.times import summarize_subjects
from mtfed.data.rules.zones import EXTREME_ZONES, HospitalZones
from mtfed.data.store.batches import list_batch_numbers, read_batch_record
from mtfed.data.store.facts import INSTANT, add_missing_columns, is_birth
from mtfed.data.store.label_kinds import read_label_kinds
from mtfed.protocol.errors import DataError
from mtfed.runtime.progress import track_progress
from mtfed.tasks import TASK_TYPES
from mtfed.tasks.time_to_event import EVENT_COLUMN, TimeToEventTask, encode_labels

_LABEL_VALUE_COLUMNS = list(
    dict.fromkeys(name for kind in TASK_TYPES.values() for name in kind.label_columns)
)
MAXIMUM_EVENT_COUNT = 2_000_000_000
MAXIMUM_LABEL_COUNT = 250_000_000
"""Of one task."""
_RETAINED_EVENT_COUNT = 2_000_000
_SPLIT_SCHEMA = pl.Schema({"subject_id": pl.Int64, "split": pl.String})


class MedsReader:
    """Reads one MEDS directory. Times with a time zone are converted to UTC."""

    def __init__(
        self,
        directory: Path,
        policy: ReadPolicy = UNRESTRICTED,
        rules: DataRules | None = None,
        temporary_directory: Path | None = None,
    ) -> None:
        """`rules` replace those of `directory`."""
        self.directory, self.policy = directory, policy
        self._rules, self.temporary_directory = rules, temporary_directory
        self.warnings: list[str] = []
        self.thins_labels = False
        """Whether only the last of a subject's consecutive equal labels is read, which keeps its classes."""
        self.skipped_ids = pl.Series("subject_id", dtype=pl.Int64)
        """The subjects of the rows that `remove_placeholder_rows` has removed."""
        self._zone_check = TimeZoneCheck()
        self.selection: Selection | None = None

    def copy(self, selection: Selection | None = None) -> "MedsReader":
        """Return a reader that yields the events of only `selection`, and has its own warnings."""
        reader = copy.copy(self)
        reader.selection, reader.warnings = selection or self.selection, list(self.warnings)
        return reader

    def replace_rules(self, rules: DataRules) -> None:
        self._rules = rules
        for name in ("stored_rules", "rules", "zones", "modifier_columns", "_last_times"):
            vars(self).pop(name, None)

    @functools.cached_property
    def event_files(self) -> list[ParquetReader]:
        files = list(map(ParquetReader, layout.list_event_files(self.directory)))
        if (count := sum(file.row_count for file in files)) > MAXIMUM_EVENT_COUNT:
            raise DataError(f"{self.directory} has {count:,} events; the limit is {MAXIMUM_EVENT_COUNT:,}")
        return files

    @functools.cached_property
    def stored_rules(self) -> DataRules:
        return self._rules or read_directory_rules(self.directory)

    @functools.cached_property
    def mapping(self) -> CodeMapping:
        return read_directory_mapping(self.directory, self._rules)

    @functools.cached_property
    def rules(self) -> DataRules:
        """The rules in force under the policy, with what the files' types state about their zone."""
        files = self.event_files
        column_zones = sorted(set(filter(None, (file.get_zone("time") for file in files))))
        has_offsets = any(_count_facts(file, "utc_offset_seconds") for file in files)
        has_offsets = has_offsets or has_imported_offsets(self.directory)
        return add_zone_facts(self.stored_rules, column_zones, has_offsets=has_offsets, policy=self.policy)

    @functools.cached_property
    def zones(self) -> HospitalZones:
        return HospitalZones.from_rules(self.rules) if self.rules.stated.times_in_utc else HospitalZones()

    @functools.cached_property
    def modifier_columns(self) -> list[str]:
        ignored_names = self.rules.stated.ignored_columns
        return [name for name in read_modifier_columns(self.directory) if name not in ignored_names]

    def count_events(self) -> int:
        return sum(file.row_count for file in self.event_files)

    def has_foreign_events(self) -> bool:
        """Decide whether another tool wrote some of the events."""
        return any(_count_facts(file, "batch") < file.row_count for file in self.event_files)

    def has_complete_rules(self) -> bool:
        """Decide whether the proposals in force were made from these events, as an import's are."""
        if self.policy.isolates_subjects:
            return False
        own_proposals = read_directory_rules(self.directory).proposed
        has_own_rules = own_proposals and all(item in self.rules.proposed for item in own_proposals)
        return bool(has_own_rules and not self.has_foreign_events())

    def iterate_stored_events(self) -> Iterator[pl.DataFrame]:
        """Yield the input of `normalize_events`, in frames that have all rows of their subjects."""
        frames = self._iterate_selected_events()
        return filter(len, map(self._remove_isolated_rows, frames)) if len(self.isolated_ids) else frames

    @functools.cached_property
    def isolated_ids(self) -> pl.Series:
        """The held-out subjects whose events and labels the policy hides from every user of the reader."""
        splits = self.read_splits() if self.policy.isolates_held_out else _SPLIT_SCHEMA.to_frame()
        return splits.filter(split=layout.HELD_OUT_SPLIT)["subject_id"].sort()

    def _remove_isolated_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        return rows.remove(pl.col("subject_id").is_in(self.isolated_ids.implode()))

    def _iterate_selected_events(self) -> Iterator[pl.DataFrame]:
        files, selection = self.event_files, self.selection
        if selection:
            files = [
                file.select_subjects(ids)
                for file in files
                if (ids := selection.subject_ids_by_path.get(file.path)) is not None
            ]
        columns = self.modifier_columns, self.rules.stated.ignored_columns

        def read_batches(file: ParquetReader) -> Iterable[pl.DataFrame]:
            batches = iterate_file_events(file, self._zone_check, *columns)
            return list(batches) if file.row_count <= BATCH_ROW_COUNT else batches

        batches = (batch for batches in map_ahead(read_batches, files) for batch in batches)
        if selection and selection.event_count <= _RETAINED_EVENT_COUNT:
            if not selection.frames and (tables := list(batches)):
                selection.frames.append(pl.concat(tables, how="diagonal", rechunk=True))
            return iter(selection.frames)
        frames = group_subjects(files, batches, self.temporary_directory)
        total = selection.event_count if selection else self.count_events()
        return track_progress("Reading events", iterate_ahead(frames), total, count_items=len)

    def remove_placeholder_rows(self, rows: pl.DataFrame, description: str) -> pl.DataFrame:
        """Remove the `rows` whose prediction time is unknown, and record a warning."""
        time = pl.col("prediction_time")
        if not rows.select(calendar.is_placeholder_date(time).any()).item():
            return rows
        is_placeholder = calendar.is_maximum_date(time)
        if self.rules.stated.times != "relative":
            last_times = rows.select("subject_id").join(
                self._last_times, "subject_id", "left", maintain_order="left"
            )
            is_placeholder |= calendar.is_past_placeholder(time, pl.lit(last_times["last_time"]))
        if (skipped := rows.filter(is_placeholder)).height:
            self.skipped_ids = pl.concat([self.skipped_ids, skipped["subject_id"].unique()])
            message = (
                f"{skipped.height} {description} are skipped: their prediction_time is a placeholder date"
            )
            self.warnings.append(f"{message}, such as {skipped['prediction_time'].dt.date().min()!s}")
        return rows.remove(is_placeholder)

    @functools.cached_property
    def _last_times(self) -> pl.DataFrame:
        """Each subject's `last_time`. There are none if a rule says that no subject has relative times."""
        tables = [ROW_SCHEMA.to_frame().rename({"prediction_time": "last_time"})]
        if not (self.rules.stated.times or any(item.times for item in self.rules.proposed)):
            for events in self.iterate_stored_events():
                events = add_missing_columns(events, STORED_SCHEMA)
                tables.append(summarize_subjects(events, is_birth(pl.col("code"))).select(tables[0].columns))
        return pl.concat(tables)

    def read_label_rows(self, paths: Sequence[Path], selection: Selection | None = None) -> pl.DataFrame:
        """Read `ROW_IDENTITY` and the numeric and Boolean value columns of one task's files at `paths`."""

        def read_rows(file: ParquetReader) -> pl.DataFrame:
            rows = self.read_label_file(file)
            if self.thins_labels:
                columns = pl.exclude("prediction_time")
                rows = rows.filter(pl.any_horizontal(columns.ne_missing(columns.shift(-1))))
            if selection and selection.is_partial:
                return rows.filter(
                    pl.col("subject_id").is_in(selection.subject_ids_by_path[file.path].implode())
                )
            return rows

        files = open_label_files(paths)
        tables = track_progress("Reading labels", map_ahead(read_rows, files), len(files))
        rows = pl.concat([self.mark_timed_rows(ROW_SCHEMA.to_frame()), *tables], how="diagonal_relaxed")
        return self._remove_isolated_rows(rows) if len(self.isolated_ids) else rows

    def read_label_file(self, file: ParquetReader) -> pl.DataFrame:
        stored = pl.concat(file.iterate_batches(ROW_KEY, _LABEL_VALUE_COLUMNS))
        checked = self._remove_isolated_rows(stored) if len(self.isolated_ids) else stored
        for column in ROW_KEY:
            if null_count := checked[column].null_count():
                raise DataError(f"{file.path}: column {column} is null in {null_count} rows")
        rows = stored.with_columns(self._zone_check.convert_times(file, stored["prediction_time"]))
        if not self._has_local_days:
            return rows
        kinds = read_label_kinds(file, stored)
        kinds = kinds if file.get_zone("prediction_time") in (None, "UTC") else kinds.fill_null(INSTANT)
        return rows.with_columns(select_date_flag(rows, kinds, self.zones, self.rules.stated.label_midnight))

    @property
    def _has_local_days(self) -> bool:
        return self.zones.names not in ((), ("UTC",))

    def mark_timed_rows(self, rows: pl.DataFrame) -> pl.DataFrame:
        """Complete `ROW_IDENTITY` for `rows` whose prediction times are no dates."""
        return rows.with_columns(pl.lit(False).alias(DATE_FLAG_COLUMN)) if self._has_local_days else rows

    def infer_task_type(self, task: str) -> str | None:
        """Return the type that the values of `task` suggest, or None if none is Boolean or numeric."""
        table = self.read_label_rows(layout.list_label_files(self.directory, task))
        if not (
            columns := [
                column for column in table.select(pl.exclude(*ROW_KEY, DATE_FLAG_COLUMN)) if column.count()
            ]
        ):
            return None
        with translate_errors(self.directory / layout.LABELS_DIRECTORY / task):
            is_binary = all(column.cast(pl.Float64).drop_nans().is_in([0.0, 1.0]).all() for column in columns)
        return "binary" if is_binary else "regression"

    def read_labels(self, task: str, task_type: str, selection: Selection | None = None) -> pl.DataFrame:
        """Read the distinct labels of `task` as `ROW_IDENTITY` and `label`, without null and NaN labels."""
        path = self.directory / layout.LABELS_DIRECTORY / task
        paths = (
            sorted(selection.subject_ids_by_path)
            if selection
            else layout.list_label_files(self.directory, task)
        )
        table = self.read_label_rows(paths, selection)
        label_columns = TASK_TYPES[task_type].label_columns
        columns = [name for name in label_columns if name in table and table[name].count()]
        if not columns and table.height and not (selection and selection.is_partial):
            expected = " or ".join(label_columns)
            raise DataError(f"{path}: a {task_type} task needs values in column {expected}")
        with translate_errors(path):
            label = pl.coalesce(
                *(pl.col(name).cast(pl.Float32) for name in columns), pl.lit(None, pl.Float32)
            )
            has_events = issubclass(TASK_TYPES[task_type], TimeToEventTask) and table.height > 0
            if has_events and EVENT_COLUMN not in table:
                raise DataError(f"{path}: a {task_type} task needs values in column {EVENT_COLUMN}")
            events = {EVENT_COLUMN: pl.col(EVENT_COLUMN).cast(pl.Boolean)} if has_events else {}
            table = table.select(*ROW_IDENTITY, label=label, **events).drop_nulls("label").drop_nans()
            table = sort_rows(table)
        table = self.remove_placeholder_rows(table, f"rows of task {task}")
        values = table["label"].to_numpy()
        if len(invalid_values := values[~TASK_TYPES[task_type].find_valid_values(values)]):
            raise DataError(f"{path}: {invalid_values[0]:g} is not a {task_type} label")
        if has_events:
            if count := table[EVENT_COLUMN].null_count():
                raise DataError(f"{path}: {count} durations lack {EVENT_COLUMN}; set it to false if censored")
            labels = encode_labels(values, table[EVENT_COLUMN].to_numpy())
            table = table.drop(EVENT_COLUMN).with_columns(label=labels)
        if (conflicts := table.filter(IS_REPEATED_ROW, pl.col("label").diff() != 0)).height:
            subject_id, time = conflicts.select(ROW_KEY).row(0)
            raise DataError(f"{path}: subject_id {subject_id} has different labels at prediction_time {time}")
        return table.filter(~IS_REPEATED_ROW)

    def read_splits(self, literal_name: str = "") -> pl.DataFrame:
        """Read `subject_id` and `split`.

        A subject that the split file does not list has the split of its directory, such as data/held_out/.
        A synonym such as `test` becomes the MEDS name, unless it is `literal_name`.
        """
        listed = _SPLIT_SCHEMA.to_frame()
        if (path := self.directory / layout.SPLITS_FILE).exists():
            names = layout.SPLITS_BY_NAME | {literal_name: literal_name}
            split = pl.col("split").str.strip_chars().str.to_lowercase().replace(names)
            listed = read_table(path, _SPLIT_SCHEMA).with_columns(split)
        splits = listed.drop_nulls().unique()
        if (conflicts := splits.filter(pl.col("subject_id").is_duplicated())).height:
            raise DataError(f"{path}: subject_id {conflicts['subject_id'].min()!s} is in more than one split")
        unlisted = (
            batch.unique().with_columns(split=pl.lit(name))
            for name, shard_path in layout.list_split_files(self.directory, self.policy)
            for batch in ParquetReader(shard_path).iterate_batches(["subject_id"])
        )
        return pl.concat([splits, *unlisted, *self._iterate_delta_splits()]).unique(
            "subject_id", keep="first", maintain_order=True
        )

    def _iterate_delta_splits(self) -> Iterator[pl.DataFrame]:
        """Only the log of a Delta Lake table has its partition values."""
        paths = layout.list_event_files(self.directory) + layout.list_all_label_files(
            self.directory, self.policy
        )
        for file in (ParquetReader(path) for path in paths if path.name == DELTA_LOG_DIRECTORY):
            for column in file.delta.partition_columns if file.delta else ():
                if layout.SPLIT_PARTITION.match(f"{column.lower()}="):
                    name = pl.col(column).cast(pl.String).str.to_lowercase()
                    split = name.replace_strict(layout.SPLITS_BY_NAME, default=None)
                    for batch in file.iterate_batches(["subject_id", column]):
                        yield batch.unique().select("subject_id", split=split).drop_nulls()


def open_label_files(paths: Sequence[Path]) -> list[ParquetReader]:
    """Return those of one task's files that have rows, or refuse too many rows."""
    files = [file for file in map(ParquetReader, paths) if file.row_count]
    if (count := sum(file.row_count for file in files)) > MAXIMUM_LABEL_COUNT:
        raise DataError(f"{paths[0].parent} has {count:,} rows; the limit is {MAXIMUM_LABEL_COUNT:,}")
    return files


def add_zone_facts(
    rules: DataRules, column_zones: Sequence[str], *, has_offsets: bool, policy: ReadPolicy = UNRESTRICTED
) -> DataRules:
    """Add what the zones of the events' column `time`, and their UTC offsets, state."""
    zones = tuple(zone for zone in column_zones if zone != "UTC")
    if policy.isolates_subjects:  # A proposal depends on the subjects.
        rules = replace(rules, proposed=(Proposal(time_zones=zones or EXTREME_ZONES),))
    elif zones:
        rules = rules.add_proposal(Proposal(time_zones=zones))
    if column_zones or has_offsets:
        rules = replace(rules, stated=replace(rules.stated, times_in_utc=True))
    return rules


def has_imported_offsets(directory: Path) -> bool:
    """An import refuses a mixture of times with and without an offset, so the last that had any decides."""
    records = (read_batch_record(directory, number) for number in reversed(list_batch_numbers(directory)))
    return next((record.has_offsets for record in records if record.has_offsets is not None), False)


def _count_facts(file: ParquetReader, column: str) -> int:
    return file.count_values(column) if "time_kind" in file.column_types else 0
