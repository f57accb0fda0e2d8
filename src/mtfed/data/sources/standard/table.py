"""A file of an OMOP or FHIR export as a table of events, which is parsed like any other."""

from collections.abc import Callable, Iterable, Iterator, Sequence

import polars as pl

from mtfed.data.sources.roles import ColumnRoles
from mtfed.data.sources.standard.report import ReadReport
from mtfed.data.sources.tables import SourceTable
from mtfed.data.store.facts import ENCOUNTER_ID, ENCOUNTER_RULE, LINKED_IDS, RECORD_ID, RECORD_VERSION

EVENT_COLUMNS = (
    *("subject_id", "code", "time", "known_time", "end_time"),
    *("numeric_value", "comparator", "text_value", "unit", "status", "result_id"),
)
"""The roles of the text cells of a frame. It may lack any but the first three."""
RECORD_NUMBER = "record_number"
"""It counts the resources of a file, of which several may be in one line."""
RESULT_KIND, LABORATORY, CULTURE = "result_kind", "laboratory", "culture"
"""The column has one of the two values if the type or the source value of an OMOP row shows it."""
RECORD_COLUMNS = (
    *(ENCOUNTER_ID, ENCOUNTER_RULE, LINKED_IDS),
    *(RECORD_ID, RECORD_VERSION, RECORD_NUMBER, RESULT_KIND),
)
"""Further columns, which `mtfed.data.importing` reads. The `LINKED_IDS` of a panel are its members."""
AT_END, AFTER_START = "at_end", "after_start"
"""A row with the first rule is known when its encounter ends. So is one with the second, unless it has a
time of day after the encounter's start: coded records get the start, or only a date, as their time."""
REPORT_CODE = "\0report"
"""Such a row is no event. It gives its `known_time` to the rows with its `result_id` that have none."""
EMPTY_RECORD_CODE = "\0empty"
"""Nor is such a row. It states that the record with its `result_id` has no event."""


class StandardTable(SourceTable):
    def __init__(
        self,
        report: ReadReport,
        frames: Iterable[pl.DataFrame],
        measure_progress: Callable[[], tuple[int, int] | None],
        *,
        has_typed_numbers: bool,
    ) -> None:
        """Each of `frames` has `line`. It may also have `RECORD_COLUMNS`."""
        super().__init__(report.summary.path, EVENT_COLUMNS, ColumnRoles("events", {}))
        self.report = report
        self._frames, self._measure_progress, self._has_typed_numbers = (
            frames,
            measure_progress,
            has_typed_numbers,
        )

    def has_text_type(self, index: int) -> bool:
        return not self._has_typed_numbers

    def iterate_frames(self, indexes: Sequence[int], other_indexes: Sequence[int]) -> Iterator[pl.DataFrame]:
        def select_cell(frame: pl.DataFrame, name: str) -> pl.Expr:
            return (pl.col(name) if name in frame else pl.lit(None)).cast(pl.String).alias(name)

        for frame in filter(len, self._frames):
            yield frame.select(
                "line",
                *(select_cell(frame, name) for name in RECORD_COLUMNS),
                *(
                    select_cell(frame, name).fill_null("").alias(str(index))
                    for index, name in enumerate(EVENT_COLUMNS)
                ),
            )
        self.report.raise_questions()

    def measure_progress(self) -> tuple[int, int] | None:
        return self._measure_progress()
