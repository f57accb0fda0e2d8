"""Relating an import's files to those of the earlier batches, and reporting on their rows."""

from collections.abc import Sequence

import polars as pl
from msgspec.structs import replace

from mtfed.data.sources.cells import record_remark
from mtfed.data.sources.files import ImportedFile
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER, BatchRecord, SourceRecord

MISSED_REMARK = "skipped: a newer export has another result"
KNOWN_REMARK = "skipped: a later import has corrected this row of a known file"

_ORIGIN_SCHEMA = pl.Schema({"source_index": pl.Int32, "batch": pl.Int32, "stored_source_index": pl.Int32})


def mark_known_sources(
    sources: Sequence[SourceRecord], batches: Sequence[BatchRecord], *, is_one_export: bool
) -> list[SourceRecord]:
    """Set `first_batch` of each file that an earlier batch has read in the same way.

    With `is_one_export`, the event files are known only together: one table may return to an earlier state.
    """
    numbers: dict[tuple[str | None, str | None], int] = {}
    for batch in batches:
        for source in (item for item in batch.sources if item.digest and item.first_batch is None):
            if batch.format_version > 1 or (source.digest, source.options_digest) not in numbers:
                numbers[source.digest, source.options_digest] = batch.number
    marked = [
        replace(
            item,
            first_batch=numbers.get((item.digest, item.options_digest), numbers.get((item.digest, None))),
        )
        for item in sources
    ]
    if is_one_export:
        digests = {item.digest for item in sources if item.has_events}
        number = next(
            (
                batch.number
                for batch in reversed(batches)
                if digests <= {item.digest for item in batch.sources if item.first_batch is None}
            ),
            None,
        )
        if any(item.first_batch is None for item in marked if item.has_events):
            number = None
        marked = [replace(item, first_batch=number) if item.has_events else item for item in marked]
    return marked


def has_unrecorded_options(source: SourceRecord, batches: Sequence[BatchRecord]) -> bool:
    """Whether the first import of `source` has no `options_digest`, and so may have ignored its columns."""
    return source.first_batch == MIGRATED_BATCH_NUMBER or any(
        item.digest == source.digest and item.options_digest is None
        for batch in batches
        if batch.number == source.first_batch
        for item in batch.sources
    )


class ImportHistory:
    """Its methods take rows of `batch` that have `source_index` and `source_line`.

    Without `files`, as when a stored batch is applied again, it reports nothing.
    """

    def __init__(
        self, batches: Sequence[BatchRecord], batch: BatchRecord, files: Sequence[ImportedFile] = ()
    ) -> None:
        self.batches, self.batch, self.files = batches, batch, files

    def is_migrated(self) -> pl.Expr:
        """Select the rows of a file that a release without batches has imported. They correct nothing."""
        sources = enumerate(self.batch.sources)
        indexes = [index for index, source in sources if source.first_batch == MIGRATED_BATCH_NUMBER]
        return pl.col("source_index").is_in(indexes)

    def is_completion(self) -> pl.Expr:
        """Select the rows of files with `has_unrecorded_options`. They only complete stored rows."""
        sources = enumerate(self.batch.sources)
        indexes = [index for index, source in sources if has_unrecorded_options(source, self.batches)]
        return pl.col("source_index").is_in(indexes)

    def has_recorded_answer(self) -> bool:
        """Whether `batch` was imported with `changed_results`, and has not only got it for a replay."""
        record = next((item for item in self.batches if item.number == self.batch.number), self.batch)
        return record.changed_results is not None

    def has_same_columns(self, pairs: pl.DataFrame) -> pl.Series:
        """Mark the `pairs` of `_ORIGIN_SCHEMA` whose two files were read with the same column roles."""
        origins = pairs.select(_ORIGIN_SCHEMA.names()).unique()
        batches = {batch.number: batch for batch in (*self.batches, self.batch)}
        marks = []
        for index, number, stored_index in origins.rows():
            sources = batches[number].sources if number and number in batches else ()
            sources = sources if stored_index is None else sources[stored_index : stored_index + 1]
            marks.append(
                self.batch.sources[index].options_digest in {item.options_digest for item in sources}
            )
        origins = origins.with_columns(mark=pl.Series(marks, dtype=pl.Boolean))
        return pairs.join(origins, _ORIGIN_SCHEMA.names(), "left", nulls_equal=True, maintain_order="left")[
            "mark"
        ]

    def locate_row(self, rows: pl.DataFrame, index: int = 0) -> str:
        path, line = self.batch.sources[rows["source_index"][index]].path, rows["source_line"][index]
        return path if line is None else f"{path}, line {line}"

    def record_remark(self, description: str, rows: pl.DataFrame, example_field: str = "code") -> None:
        for (index,), group in rows.group_by("source_index") if self.files else ():
            examples = group.select(pl.col(example_field).cast(pl.String), line="source_line")
            record_remark(self.files[index].summary, description, examples, example_field)

    def check_corrections(self, corrections: pl.DataFrame) -> None:
        """Each row of `corrections` changes a stored result, whose number is `stored_number`."""
        for (index,), group in corrections.group_by("source_index") if self.files else ():
            self.files[index].check_corrections(group)
