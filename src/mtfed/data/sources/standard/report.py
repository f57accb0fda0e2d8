"""The records of a file that give no event, and the questions about values that no standard defines.

`--status NAME=include` and `--status NAME=exclude` answer a question, and rules.toml stores that.
"""

from pathlib import Path

import polars as pl

from mtfed.data.importing.records import FileSummary, RowDiagnostic
from mtfed.data.rules.records import StatedRules
from mtfed.data.sources.cells import record_remark
from mtfed.protocol.errors import DataError

_MAXIMUM_QUESTION_COUNT = 50


class ReadReport:
    def __init__(self, path: Path, stated: StatedRules) -> None:
        self.summary, self.stated = FileSummary(path), stated
        self._answers = {
            name.strip().lower(): is_included
            for names, is_included in ((stated.included_statuses, True), (stated.excluded_statuses, False))
            for name in names
        }
        self._questions: dict[str, str] = {}

    def count_record(self, description: str, line: int, example: str = "") -> None:
        self.summary.diagnostics.setdefault(description, RowDiagnostic(0, line, example)).row_count += 1

    def count_rows(self, description: str, rows: pl.DataFrame, example: str | pl.Expr) -> None:
        rows = rows.with_columns(example=example).select("line", pl.col("example").fill_null(""))
        record_remark(self.summary, description, rows, "example")

    def get_answer(self, name: str) -> bool | None:
        return self._answers.get(name.strip().lower())

    def select_answer(self, name: pl.Expr) -> pl.Expr:
        return (
            name.str.strip_chars()
            .str.to_lowercase()
            .replace_strict(self._answers, default=None, return_dtype=pl.Boolean)
        )

    def add_question(self, name: str, line: int, condition: str) -> None:
        """`condition` states when the answer is `include`."""
        if len(self._questions) < _MAXIMUM_QUESTION_COUNT:
            question = f"line {line} has the unknown {name}. Pass --status '{name}=include' if {condition}"
            self._questions.setdefault(name, f"{question}, or else --status '{name}=exclude'")

    def add_questions(self, rows: pl.DataFrame, column: str, condition: str) -> None:
        """Ask about each name in `column` that has no answer."""
        rows = rows.drop_nulls(column).filter(self.select_answer(pl.col(column)).is_null())
        for name, line in rows.group_by(column).agg(pl.min("line")).sort("line").iter_rows():
            self.add_question(name, line, condition)

    def raise_questions(self) -> None:
        if self._questions:
            lines = "".join(f"\n- {question}" for question in self._questions.values())
            raise DataError(f"{self.summary.path}:{lines}\nThe answers are stored")
