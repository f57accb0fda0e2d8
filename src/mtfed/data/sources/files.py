"""What event files and label files share: their parsers, their record in a batch, and their staged rows."""

from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import polars as pl
from blake3 import blake3

from mtfed.data.importing.records import FileSummary, ImportOptions
from mtfed.data.rules.records import DataRules
from mtfed.data.sources.cells import ValueParser, record_remark
from mtfed.data.sources.csv.numbers import DECIMAL_MARKS
from mtfed.data.sources.tables import SourceTable
from mtfed.data.sources.time_columns import OffsetCheck, TimeParser
from mtfed.data.sources.truncation import TruncationCheck
from mtfed.data.store.batches import SourceRecord
from mtfed.data.store.scratch import ScratchFile
from mtfed.protocol.base import encode, hash_bytes
from mtfed.runtime.progress import ProgressCallback

_IDENTIFIER_SCHEMA = pl.Schema({"identifier": pl.String, "subject_id": pl.Int64})


@dataclass
class SourceContext:
    """The state that the files of one import share."""

    options: ImportOptions
    rules: DataRules
    scratch_directory: Path
    report_progress: ProgressCallback
    offsets: OffsetCheck = field(default_factory=OffsetCheck)
    files: list["ImportedFile"] = field(default_factory=list)
    """In the order of their `source_index`."""
    label_columns: set[str] = field(default_factory=set)
    """The names of the columns that hold the labels of the files that have been read."""
    subject_ids: pl.DataFrame = field(default_factory=_IDENTIFIER_SCHEMA.to_frame)
    """The `subject_id` of each `identifier`. It is set after the last file has been read."""
    deleted_ids: list[str] = field(default_factory=list)
    """The `result_id` of each deleted resource of which no event is stored."""


class ImportedFile:
    """A file of any format. Its rows are staged with their `identifier` until all files have been read."""

    def __init__(self, context: SourceContext, path: Path) -> None:
        self._context, self.index, self.path = context, len(context.files), path
        context.files.append(self)
        self.summary = FileSummary(path)
        self.identifiers = _IDENTIFIER_SCHEMA.to_frame()
        self._frames: list[ScratchFile] = []

    def stage_frame(self, frame: pl.DataFrame) -> None:
        self.summary.imported_row_count += frame.height
        added = frame.select(_IDENTIFIER_SCHEMA.names()).unique()
        self.identifiers = self.identifiers.vstack(added)
        if self.identifiers.n_chunks() > 64:  # Deduplicating after each frame would take quadratic time.
            self.identifiers = self.identifiers.unique().rechunk()
        path = self._context.scratch_directory / f"source_{self.index}_{len(self._frames)}.parquet"
        self._frames.append(ScratchFile(path, frame.drop("subject_id")))

    def iterate_frames(self) -> Iterator[pl.DataFrame]:
        """Yield the staged frames with their final `subject_id`, and without the erased subjects."""
        subject_ids = self._context.subject_ids
        for frame in map(ScratchFile.read_rows, self._frames):
            used = subject_ids.join(frame.select(pl.col("identifier").unique()), "identifier", "semi")
            ids = frame.select("identifier").join(used, "identifier", "left", maintain_order="left")[
                "subject_id"
            ]
            frame = frame.with_columns(ids)
            yield frame.drop_nulls("subject_id") if ids.has_nulls() else frame

    def skip_erased_subjects(self) -> None:
        """Count the rows of the subjects that have no final `subject_id`."""
        erased = self.identifiers.join(self._context.subject_ids, "identifier", "anti")
        for file in self._frames if erased.height else ():
            rows = file.scan_rows().select("identifier", "line").collect()
            rows = rows.join(erased, "identifier", "semi").with_columns(example=pl.lit(""))
            record_remark(self.summary, "skipped: the patient was erased", rows, "example")
            self.summary.imported_row_count = max(self.summary.imported_row_count - rows.height, 0)

    def check_corrections(self, corrections: pl.DataFrame) -> None:
        """Each row of `corrections` changes the `stored_number`. Raise `DataError` if one is suspect."""

    def create_record(self) -> SourceRecord:
        if not self.path.is_file():  # A pipe can be read only once.
            return SourceRecord(path=format_path(self.path))
        return SourceRecord(
            path=format_path(self.path),
            digest=_hash_file(self.path),
            options_digest=hash_bytes(encode(self._list_choices())),
            modification_time_ns=self.path.stat().st_mtime_ns,
        )

    def _list_choices(self) -> list[object]:
        """List what, beside the file's content, decides its rows."""
        return []


class SourceFile(ImportedFile):
    """A table whose columns have roles."""

    def __init__(
        self, context: SourceContext, table: SourceTable, value_indexes: list[int], *, task: str = ""
    ) -> None:
        super().__init__(context, table.path)
        self._table, self._task, self.header_rules = table, task, table.rules
        self.times = TimeParser(table.path, context.options, context.offsets)
        is_typed = bool(value_indexes) and not all(map(table.has_text_type, value_indexes))
        number_format = DECIMAL_MARKS[0] if is_typed else context.options.number_format
        separator = table.csv.separator if table.csv else ","
        self.values = ValueParser(table.path, separator, number_format, "pass --number-format")
        self.truncation = TruncationCheck(table)
        roles = table.rules.proposed | table.rules.stated
        self.summary.column_roles = {name: role for name, role in roles.items() if role}

    def stage_frame(self, frame: pl.DataFrame) -> None:
        super().stage_frame(frame)
        if progress := self._table.measure_progress():
            self._context.report_progress(f"Reading {self.path.name}", *progress)

    def finish_reading(self) -> None:
        self.summary.empty_row_count = self._table.empty_row_count
        self.truncation.check_last_row()

    def check_corrections(self, corrections: pl.DataFrame) -> None:
        self.truncation.check_corrections(corrections)

    def _list_choices(self) -> list[object]:
        options = self._context.options
        choices = [options.date_order, options.number_format, options.time_unit, options.has_literal_quotes]
        return [
            self._table.column_names,
            choices,
            [self._task, options.prediction_date] if self._task else [],
        ]


def format_path(path: Path) -> str:
    """Escape the bytes of a name that is not UTF-8, which neither JSON nor Polars can hold."""
    return str(path).encode(errors="backslashreplace").decode()


def _hash_file(path: Path) -> str:
    """A memory map would count the whole file as resident memory."""
    hasher = blake3()
    with path.open("rb") as file:
        while block := file.read(1 << 20):
            hasher.update(block)
    return hasher.hexdigest()
