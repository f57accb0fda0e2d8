"""Terminal output and option types that the commands share.

No function here interprets markup, and each escapes control characters.
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import datetime
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich import box, progress
from rich.cells import cell_len
from rich.console import Console
from rich.table import Table
from rich.text import Text

from mtfed.runtime.progress import ProgressCallback, redirect_progress
from mtfed.runtime.text import escape_control_characters

JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]
OutputDirectoryOption = Annotated[Path, typer.Option(help="The directory to create.", show_default=False)]


def create_console(*, stderr: bool = False) -> Console:
    """Return a console that prints strings literally, so that `[brackets]` in a name stay text."""
    return Console(stderr=stderr, markup=False, emoji=False, highlight=False)


def format_time(unix_time: float) -> str:
    return f"{datetime.fromtimestamp(unix_time).astimezone():%Y-%m-%d %H:%M %Z}"


def print_line(text: str = "", *, style: str | None = None) -> None:
    create_console().print(escape_control_characters(text), style=style, soft_wrap=True)


def print_warning(text: str) -> None:
    message = escape_control_characters(f"warning: {text}")
    create_console(stderr=True).print(message, style="yellow", soft_wrap=True)


def print_error(text: str) -> None:
    create_console(stderr=True).print(escape_control_characters(f"error: {text}"), soft_wrap=True)


def print_json(value: object) -> None:
    """Print structs, dataclasses and containers as UTF-8 JSON. Bytes become base64, and paths strings."""
    text = msgspec.json.format(msgspec.json.encode(value, enc_hook=str)).decode()
    typer.echo(escape_control_characters(text).encode())


def print_table(
    columns: Sequence[str], rows: Iterable[Sequence[object]], *, title: str | None = None
) -> None:
    """Print a table. A cell is a Rich `Text`, None (shown as "-") or any other value (shown by `str`)."""
    title = title and escape_control_characters(title)
    table = Table(title=title, title_justify="left", title_style="bold", box=box.SIMPLE_HEAD)
    for column in columns:
        table.add_column(escape_control_characters(column), overflow="fold")
    for row in rows:
        table.add_row(*(_create_cell(value) for value in row))
    console = create_console()
    if not console.is_terminal:
        console.width = 10_000  # A pipe or a file gets one line per row.
    console.print(table)


def print_long_table(columns: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print one unstyled line per row. Rich's table layout would take a minute for a year of versions."""
    lines = [list(map(_format_cell, row)) for row in (columns, *rows)]
    widths = [max(map(cell_len, column)) for column in zip(*lines, strict=True)]
    print()
    for line in lines:
        cells = (cell + " " * (width - cell_len(cell)) for cell, width in zip(line, widths, strict=True))
        print("  " + "   ".join(cells).rstrip())
    print()


def _format_cell(value: object) -> str:
    return escape_control_characters("-" if value is None else str(value))


def _create_cell(value: object) -> Text:
    cell = value.copy() if isinstance(value, Text) else Text()
    cell.plain = _format_cell(value)
    return cell


@contextmanager
def show_progress() -> Iterator[ProgressCallback]:
    """Yield `report_progress(description, completed, total)`, which draws one bar per description.

    The bars appear on standard error if it is a terminal.
    """
    console = create_console(stderr=True)
    columns = (
        progress.TextColumn("{task.description}", markup=False),
        progress.BarColumn(),
        progress.TaskProgressColumn(),
        progress.TimeRemainingColumn(),
    )
    task_ids: dict[str, progress.TaskID] = {}
    with progress.Progress(
        *columns, console=console, transient=True, redirect_stdout=False, disable=not console.is_terminal
    ) as bars:

        def report_progress(description: str, completed: int, total: int) -> None:
            if description not in task_ids:
                task_ids[description] = bars.add_task(escape_control_characters(description))
            bars.update(task_ids[description], completed=completed, total=total)

        with redirect_progress(report_progress):
            yield report_progress
