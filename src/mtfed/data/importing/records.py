"""The options and the summary of an import."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from mtfed.data.store.batches import ChangeCounts, OmissionAnswer, ResultAnswer, SourceFormat


@dataclass(frozen=True, kw_only=True)
class ImportOptions:
    is_append: bool = False
    """Whether the output directory may hold a dataset, to which the files are added."""
    source_format: SourceFormat = "table"
    """With a standard's name, each path of events is the directory of an export."""
    encoding: str = "utf-8"
    date_order: str | None = None
    """One of `DATE_ORDERS`. Needed only if no cell of a file settles it, like `number_format`."""
    number_format: str | None = None
    """One of `DECIMAL_MARKS`."""
    time_unit: str | None = None
    """The unit of times that are offsets, as a keyword of `timedelta`."""
    prediction_date: Literal["start", "end"] = "start"
    """Whether a `prediction_time` without a time of day is the start or the end of that day."""
    renames: Mapping[str, str] = field(default_factory=dict)
    """Maps a column name in the files to its role, or to "" for a column to ignore."""
    statuses: Mapping[str, bool] = field(default_factory=dict)
    """Whether the rows with each value of a status column count."""
    is_static: bool = False
    """Whether an event file may lack a time column."""
    is_wide: bool = False
    """Whether an event file without a `code` column has one column per code."""
    has_literal_quotes: bool = False
    """Whether a quotation mark is an ordinary character."""
    similar_identifiers: Literal["same", "distinct"] | None = None
    """Whether spellings such as 00417 and 417 are one subject. None refuses them."""
    dated_results: ResultAnswer | None = None
    """What a result with only a date does to another stored one of that date. None refuses it."""
    changed_results: ResultAnswer | None = None
    """The same for a row that may be a correction or a second result. None continues the last answer."""
    changed_visits: ResultAnswer | None = None
    """The same for an OMOP visit with the concept and start date of a stored one, but another identifier."""
    omitted_rows: OmissionAnswer | None = None
    """What a stored row becomes that an OMOP or FHIR export omits. None continues the last answer."""
    held_out_fraction: float | None = None
    """Of the new subjects. None continues that of the previous import."""
    export_order: Literal["older", "newer"] | None = None
    """Whether files that may be older than imported ones are. None refuses their corrections."""
    mapping_path: Path | None = None
    """The code mapping to store in the output directory."""


@dataclass(frozen=True)
class LabelSource:
    path: Path
    task: str | None = None
    """By default the file's `task` column or, without one, the file's name."""


@dataclass
class RowDiagnostic:
    """Rows of one file that were skipped or not read literally."""

    row_count: int
    first_line: int
    example: str


@dataclass
class FileSummary:
    path: Path
    imported_row_count: int = 0
    empty_row_count: int = 0
    diagnostics: dict[str, RowDiagnostic] = field(default_factory=dict)
    """Keyed by description."""
    column_roles: dict[str, str] = field(default_factory=dict)
    """By column, the role that its name does not spell out."""
    unused_columns: list[str] = field(default_factory=list)


@dataclass(frozen=True, kw_only=True)
class TaskSummary:
    type: str
    label_count: int
    label_count_without_events: int
    changes: ChangeCounts


@dataclass(frozen=True, kw_only=True)
class ImportSummary:
    """The counts of subjects, codes and identifiers describe the whole output directory."""

    batch_number: int
    subject_count: int
    code_count: int
    mapped_identifier_count: int
    is_converted_to_utc: bool
    files: list[FileSummary]
    tasks: dict[str, TaskSummary]
    event_changes: ChangeCounts
    warnings: list[str]
