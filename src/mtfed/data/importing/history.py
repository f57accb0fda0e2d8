"""Relating an import's files to those of the earlier batches."""

from collections.abc import Sequence

import polars as pl

from mtfed.data.sources.cells import record_remark
from mtfed.data.sources.files import SourceFile
from mtfed.data.store.batches import BatchRecord


class ImportHistory:
    """Its methods take rows that have `source_index` and `source_line`."""

    def __init__(self, batches: Sequence[BatchRecord], files: Sequence[SourceFile]) -> None:
        self._files, self.sources = files, [file.create_record() for file in files]
        earlier = [source for batch in batches for source in batch.sources]
        digests = {(source.digest, source.options_digest) for source in earlier if source.digest}
        self._known_indexes = [
            index
            for index, source in enumerate(self.sources)
            if {(source.digest, source.options_digest), (source.digest, None)} & digests
        ]
        self._latest_time_ns = max((source.modification_time_ns or 0 for source in earlier), default=0)
        self.warnings: dict[int, str] = {}

    def is_known(self) -> pl.Expr:
        """Select the rows of a file that an earlier batch has read in the same way."""
        return pl.col("source_index").is_in(self._known_indexes)

    def locate_row(self, rows: pl.DataFrame, index: int = 0) -> str:
        return f"{self._files[rows['source_index'][index]].path}, line {rows['source_line'][index]}"

    def record_remark(self, description: str, rows: pl.DataFrame, example_field: str = "code") -> None:
        for (index,), group in rows.group_by("source_index"):
            examples = group.select(pl.col(example_field).cast(pl.String), line="source_line")
            record_remark(self._files[index].summary, description, examples, example_field)

    def check_corrections(self, corrections: pl.DataFrame) -> None:
        """Each row of `corrections` changes a stored result, whose number is `stored_number`."""
        for (index,), group in corrections.group_by("source_index"):
            self._files[index].truncation.check_corrections(group)
            if (self.sources[index].modification_time_ns or self._latest_time_ns) < self._latest_time_ns:
                self.warnings.setdefault(
                    index,
                    f"{self.locate_row(group.sort('source_line'))} replaces a stored row, but the file is "
                    "older than one that was imported already. If it is a missed export, run `mtfed data "
                    "undo` for it and for the newer ones, and import them in order",
                )
