"""Finding a CSV file's separator and header, and streaming its rows."""

import contextlib
import csv
import gzip
import io
import itertools
import re
import zlib
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import BinaryIO

from mtfed.protocol.base import T
from mtfed.protocol.errors import ConfigurationError, DataError

SEPARATORS = ",;\t|"
MAXIMUM_HEADER_LINE = 100
MISSING_MARKERS = frozenset(
    ["", "-", "--", ".", "\\n", "na", "n/a", "#n/a", "nan", "nat", "<na>", "none", "null"]
)
"""In lower case: what spreadsheets, databases, R and pandas write for an absent number or time."""
TOTAL_PATTERN = "(?:grand )?totals?|sum|[合总]计"
"""In lower case: the first cell of a spreadsheet's total row."""

Readings = tuple[T | None, T | None]
"""A cell's value under each of two conventions, or None where the convention does not fit."""

MINIMUM_REGULAR_ROW_COUNT = 10
"""A file with fewer complete rows before a short one may have been typed."""
_BLOCK_ROW_COUNT = 512
"""More live rows would start the garbage collector."""
_LINE_BREAK = re.compile(r"\r\n|[\r\n]")
_QUOTE_ADVICE = "check the quotation marks"


def normalize_column_name(name: str) -> str:
    """Make `Subject ID`, `subjectId` and `subject_id` equal."""
    return re.sub(r"[\W_]", "", name).casefold()


class QuotingError(DataError):
    """The quotation marks of a file do not delimit its cells."""


class MissingColumnError(DataError):
    """No line of a file names all of the required columns."""

    def __init__(self, message: str, missing_columns: Sequence[str]) -> None:
        super().__init__(message)
        self.missing_columns = missing_columns


class CsvTable:
    """The rows below the first line that names all of `required_columns`."""

    def __init__(
        self,
        path: Path,
        lines: Iterator[str],
        required_columns: Sequence[str],
        rename_columns: Callable[[Sequence[str]], list[str]],
        has_literal_quotes: bool,
    ) -> None:
        self.path = path
        self._rename_columns = rename_columns
        self._header_line, self.separator, self.header = self._find_header(lines, required_columns)
        self.column_names = self._rename_columns(self.header)
        self._last_line, self._lines, self._taken_line_count = "", lines, 0
        self._returned_lines = deque[str]()
        self.has_literal_quotes = has_literal_quotes
        self._reader = csv.reader(
            self._record_lines(),
            delimiter=self.separator,
            skipinitialspace=True,
            strict=True,
            quoting=csv.QUOTE_NONE if has_literal_quotes else csv.QUOTE_MINIMAL,
        )
        self._first_lines_by_cell_count: dict[int, int] = {}
        self.width = max(index for index, name in enumerate(self.header) if name.strip()) + 1

    @property
    def line_count(self) -> int:
        """The number of lines that have been read, with the header and any title."""
        return self._header_line + self._reader.line_num + self._taken_line_count

    def take_lines(self, count: int, parse_lines: Callable[[list[str], int], T | None]) -> T | None:
        """Let a faster parser read the next lines. It also gets the number of the first.

        It must accept only rows of `width` cells on one line each. If it returns None, `iterate_blocks` reads
        them, and this method gives it no others until then.
        """
        if self._returned_lines or self.width not in self._first_lines_by_cell_count:
            return None
        if not (lines := list(itertools.islice(self._lines, count))):
            return None
        if (result := parse_lines(lines, self.line_count + 1)) is None:
            self._returned_lines.extend(lines)
        else:
            self._last_line, self._taken_line_count = lines[-1], self._taken_line_count + len(lines)
        return result

    def find_column(self, name: str) -> int | None:
        indexes = [
            index
            for index, column_name in enumerate(self.column_names)
            if normalize_column_name(column_name) == normalize_column_name(name)
        ]
        if len(indexes) > 1:
            raise DataError(
                f"{self.path}, line {self._header_line}: column {name} appears {len(indexes)} times"
            )
        return indexes[0] if indexes else None

    def iterate_rows(self, columns: Sequence[str]) -> Iterator[tuple[int, list[str]]]:
        """Yield each row's line number and its stripped cells in `columns`, which must exist."""
        return self.iterate_cells(
            [index for name in columns if (index := self.find_column(name)) is not None]
        )

    def iterate_cells(self, indexes: Sequence[int]) -> Iterator[tuple[int, list[str]]]:
        """Yield each row's line number and its stripped cells at `indexes`."""
        for line_numbers, rows in self.iterate_blocks(indexes):
            for line_number, row in zip(line_numbers, rows, strict=True):
                if self._is_data_row(cells := [row[index].strip() for index in indexes], indexes):
                    yield line_number, cells

    def iterate_blocks(self, indexes: Sequence[int]) -> Iterator[tuple[Sequence[int], list[list[str]]]]:
        """Yield line numbers and rows of `width` cells, among which may be empty rows and repeated headers.

        Only a block with an irregular row is checked row by row. `indexes` are the columns that are read.
        """
        while True:
            start, rows = self.line_count + 1, list[list[str]]()
            try:
                rows.extend(itertools.islice(self._reader, _BLOCK_ROW_COUNT))
            except csv.Error as error:
                line_number = self._check_rows(start, rows, indexes)[-1]
                raise QuotingError(f"{self.path}, line {line_number}: {error}; {_QUOTE_ADVICE}") from error
            if not rows:
                return
            line_numbers = range(start, self.line_count + 1)
            is_regular = len(line_numbers) == len(rows) and set(map(len, rows)) == {self.width}
            if is_regular and self.width in self._first_lines_by_cell_count:
                yield line_numbers, rows
            else:
                yield self._check_rows(start, rows, indexes)[:-1], rows

    def _check_rows(self, start: int, rows: list[list[str]], indexes: Sequence[int]) -> list[int]:
        """Give each row `width` cells. Return their line numbers from `start`, and then the next one."""
        line_numbers = [start]
        for row in rows:
            line_number, cell_count = line_numbers[-1], len(row)
            break_count = len(_LINE_BREAK.findall(" ".join(row)))
            line_numbers.append(line_number + 1 + break_count)
            row += [""] * (self.width - cell_count)
            if break_count:
                self._check_quoted_lines(line_number, row, indexes)
            is_new_count = cell_count > self.width or cell_count not in self._first_lines_by_cell_count
            if is_new_count and self._is_data_row([row[index].strip() for index in indexes], indexes):
                self._check_cell_count(line_number, row[:cell_count], indexes)
            del row[self.width :]
        return line_numbers

    def _is_data_row(self, cells: list[str], indexes: Sequence[int]) -> bool:
        """A concatenated export repeats the header, and may repeat the byte-order mark before it."""
        pairs = zip(cells, indexes, strict=True)
        return any(cells) and any(
            cell.lstrip("\ufeff") != self.header[index].strip() for cell, index in pairs
        )

    def check_complete_row(self, line_number: int) -> None:
        """Refuse the row at `line_number` if it is the only short one, and no line terminator follows it."""
        first_lines, line_count = self._first_lines_by_cell_count, self.line_count - self._header_line
        if (
            len(first_lines) == 2
            and first_lines[min(first_lines)] == line_number == self._header_line + line_count
            and line_count > MINIMUM_REGULAR_ROW_COUNT
            and not self._last_line.endswith(("\n", "\r"))
        ):
            raise DataError(
                f"{self.path}, line {line_number} ends after {min(first_lines)} of {max(first_lines)} cells, "
                "so the file looks truncated; export it again, or end that line with a line break"
            )

    def get_unterminated_cell(self) -> tuple[int, str] | None:
        """Return the line number and the cell in the last column, if the file has ended within that cell."""
        line = self._last_line
        if line.endswith(("\n", "\r", '"')) or line.count(self.separator) + 1 < self.width:
            return None
        return self.line_count, line.rpartition(self.separator)[2].strip()

    def _record_lines(self) -> Iterator[str]:
        while line := self._returned_lines.popleft() if self._returned_lines else next(self._lines, ""):
            self._last_line = line
            yield line

    def _check_quoted_lines(self, line_number: int, row: list[str], indexes: Sequence[int]) -> None:
        """Refuse a cell whose lines look like `row` itself, because two stray quotes enclose whole rows."""
        shapes = {index: shape for index in indexes if "0" in (shape := _mask_numbers(row[index]))}
        for line in (line for cell in row for line in cell.splitlines()[1:]):
            cells = line.split(self.separator)
            if len(cells) >= min(len(indexes), 3) and (
                (len(cells) >= self.width and self.separator != ",")
                or any(_mask_numbers(cell) == shapes.get(index) for index, cell in enumerate(cells))
            ):
                raise QuotingError(
                    f"{self.path}, line {line_number} has a quoted cell that contains whole rows, "
                    f"such as {line[:100]!r}; {_QUOTE_ADVICE}"
                )

    def _check_cell_count(self, line_number: int, row: list[str], indexes: Sequence[int]) -> None:
        """Refuse a row that an unquoted separator shifted. Every row may end with the same empty cells."""
        first_lines = self._first_lines_by_cell_count
        first_lines.setdefault(len(row), line_number)
        cell_count = len(row)
        if len(first_lines) > 1 and max(first_lines) > len(self.header):
            cell_count = max(first_lines)
            line_number = first_lines[cell_count]
        elif cell_count <= self.width or not (
            "".join(row[len(self.header) :]).strip() or self._has_split_number(row, max(indexes))
        ):
            return
        raise DataError(
            f"{self.path}, line {line_number} has {cell_count} cells, but the header has {self.width}; "
            f"quote each cell that contains {self.separator!r}, such as a name or a number"
        )

    def _has_split_number(self, row: list[str], index: int) -> bool:
        has_surplus_cell = len(row) > len(self.header) or index + 1 == self.width
        return (
            self.separator == "," and has_surplus_cell and row[index].isdigit() and row[index + 1].isdigit()
        )

    def _find_header(
        self, lines: Iterator[str], required_columns: Sequence[str]
    ) -> tuple[int, str, list[str]]:
        closest: tuple[list[str], list[str]] = (list(required_columns), [])
        for line_number, line in enumerate(itertools.islice(lines, MAXIMUM_HEADER_LINE), 1):
            for separator in SEPARATORS:
                cells = next(
                    csv.reader([line.lstrip("\ufeff")], delimiter=separator, skipinitialspace=True), []
                )
                keys = set(map(normalize_column_name, self._rename_columns(cells)))
                missing = [name for name in required_columns if normalize_column_name(name) not in keys]
                if not missing:
                    return line_number, separator, cells
                closest = min(closest, (missing, cells), key=lambda entry: (len(entry[0]), -len(entry[1])))
        missing, cells = closest
        raise MissingColumnError(
            f"{self.path} has no header with column {', '.join(missing)} "
            f"in its first {MAXIMUM_HEADER_LINE} lines; the closest line has {str(cells)[:200]}",
            missing,
        )


def _strip_cells(cells: Sequence[str]) -> list[str]:
    return [cell.strip() for cell in cells]


def _mask_numbers(cell: str) -> str:
    return re.sub(r"\d[\d.]*", "0", cell.strip())


@contextlib.contextmanager
def open_table(
    path: Path,
    required_columns: Sequence[str],
    *,
    encoding: str = "utf-8",
    encoding_advice: str = "save it as UTF-8",
    rename_columns: Callable[[Sequence[str]], list[str]] = _strip_cells,
    has_literal_quotes: bool = False,
) -> Iterator[tuple[CsvTable, BinaryIO]]:
    """Yield the table and the underlying file, whose position measures progress. `.gz` is decompressed."""
    try:
        with path.open("rb") as file:
            source = gzip.GzipFile(fileobj=file) if path.suffix.lower() == ".gz" else file
            try:
                text = io.TextIOWrapper(source, encoding=encoding, newline="")
            except LookupError as error:
                raise ConfigurationError(f"unknown encoding {encoding!r}") from error
            with text:
                yield CsvTable(path, text, required_columns, rename_columns, has_literal_quotes), file
    except UnicodeError as error:
        raise DataError(f"{path} is not CSV text in encoding {encoding}; {encoding_advice}") from error
    except (FileNotFoundError, IsADirectoryError) as error:
        raise DataError(f"cannot read {path}: {error.strerror}") from error
    except (csv.Error, EOFError, gzip.BadGzipFile, zlib.error) as error:
        raise DataError(f"cannot read {path}: {error}") from error
