"""Reading the current version of a Delta Lake table with the optional package `deltalake`."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

import pyarrow as pa

from mtfed.data.meds.partitions import find_delta_table, read_partition_values
from mtfed.protocol.errors import DataError


class DeltaSource:
    """The table at `directory`, or its partition if `directory` is one or links to one."""

    def __init__(self, directory: Path) -> None:
        try:
            import deltalake
        except ImportError as error:
            raise DataError(
                f"{directory} is a Delta Lake table; install its reader with `pip install 'mtfed[delta]'`, "
                "or export the table as plain Parquet files"
            ) from error
        self._directory, root = directory, find_delta_table(directory)
        assert root is not None
        with self._translate_errors():
            table = deltalake.DeltaTable(root)
            self._query_builder = deltalake.QueryBuilder().register("source", table)
            self.schema = pa.schema(table.schema().to_arrow())
            self.partition_columns: list[str] = table.metadata().partition_columns
        partition = read_partition_values(directory.resolve().relative_to(root))
        self._conditions = [
            f"{_quote(name)} IS NULL" if value is None else _quote(name) + " = " + _quote(value, "'")
            for name, value in partition.items()
        ]

    def count_rows(self) -> int:
        return sum(batch[0][0].as_py() for batch in self._execute("count(*)"))

    def list_values(self, column: str) -> list[str | None]:
        return [
            value for batch in self._execute(f"DISTINCT {_quote(column)}") for value in batch[0].to_pylist()
        ]

    def iterate_batches(self, columns: Sequence[str]) -> Iterator[pa.RecordBatch]:
        return self._execute(", ".join(map(_quote, columns)))

    def _execute(self, selection: str) -> Iterator[pa.RecordBatch]:
        query = f"SELECT {selection} FROM source WHERE {' AND '.join(['true', *self._conditions])}"
        with self._translate_errors():
            yield from pa.RecordBatchReader.from_stream(self._query_builder.execute(query))

    @contextlib.contextmanager
    def _translate_errors(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # `deltalake` raises `Exception` itself for some invalid logs.
            first_line = str(error).strip().partition("\n")[0]
            raise DataError(f"cannot read the Delta Lake table {self._directory}: {first_line}") from error


def _quote(text: str, mark: str = '"') -> str:
    return mark + text.replace(mark, 2 * mark) + mark
