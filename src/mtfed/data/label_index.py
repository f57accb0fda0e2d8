"""Which subjects' labels or splits have changed since a large site's last load, and reading only those."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

import polars as pl

from mtfed.data.assembly import SiteRows, assign_parts, read_labelled_rows
from mtfed.data.meds.directory import list_label_files
from mtfed.data.meds.file_index import FileIndex, find_changed_subjects
from mtfed.data.meds.reader import MedsReader, open_label_files

_TASK_PREFIX = "label_files/"


@dataclass(frozen=True)
class LabelIndex:
    task_types: Mapping[str, str]
    indexes: Mapping[str, FileIndex]
    """By task."""
    parts: pl.DataFrame
    """The result of `assign_parts`."""

    @classmethod
    def read_files(
        cls, reader: MedsReader, task_types: Mapping[str, str], previous: Mapping[str, pl.DataFrame] = {}
    ) -> "LabelIndex":
        """Only the files that `previous`, a result of `get_tables`, lacks are read."""
        indexes = {
            task: FileIndex.read_files(
                reader.directory,
                open_label_files(list_label_files(reader.directory, task)),
                lambda file: [reader.read_label_file(file)],
                previous.get(_format_name(task, name)),
            )
            for task, name in task_types.items()
        }
        subject_ids = _merge_subjects([index.table["subject_id"] for index in indexes.values()])
        return cls(task_types, indexes, assign_parts(reader, reader.read_splits(), subject_ids))

    def get_tables(self, reader: MedsReader) -> dict[str, pl.DataFrame]:
        """`reader` has read the rows."""
        tables = {
            _format_name(task, name): self.indexes[task].table for task, name in self.task_types.items()
        }
        return tables | {"parts": self.parts, "skipped": reader.skipped_ids.to_frame()}

    def find_changed_subjects(
        self, previous: Mapping[str, pl.DataFrame], cached_tasks: Collection[str]
    ) -> pl.Series:
        """Return the subjects whose rows must be read again. The cache has the labels of `cached_tasks`.

        They include those with a skipped row, so that the warning has the count of a rebuild.
        """
        tables = {name: table for name, table in previous.items() if name.startswith(_TASK_PREFIX)}
        changed = [
            previous["skipped"]["subject_id"],
            find_changed_subjects(previous["parts"], self.parts, "is_validation"),
        ]
        for task in filter(cached_tasks.__contains__, self.task_types):
            table = tables.pop(_format_name(task, self.task_types[task]), None)
            changed.append(self.indexes[task].find_changed_subjects(table))
        other_tables = [index.table for task, index in self.indexes.items() if task not in cached_tasks]
        return _merge_subjects(
            [*changed, *(table["subject_id"] for table in (*tables.values(), *other_tables))]
        )

    def read_rows(self, reader: MedsReader, subject_ids: pl.Series | None = None) -> SiteRows:
        """Read the rows of `subject_ids`, or of all subjects."""
        selections = (
            {}
            if subject_ids is None
            else {task: index.select_subjects(subject_ids) for task, index in self.indexes.items()}
        )
        return SiteRows.from_parts(
            read_labelled_rows(reader, self.task_types, selections=selections), self.parts
        )


def _format_name(task: str, task_type: str) -> str:
    return f"{_TASK_PREFIX}{task}/{task_type}"


def _merge_subjects(parts: list[pl.Series]) -> pl.Series:
    return pl.concat([pl.Series("subject_id", dtype=pl.Int64), *parts]).unique()
