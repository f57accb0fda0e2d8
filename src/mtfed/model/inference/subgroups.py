"""`mtfed evaluate --by CODE`: metrics for the rows that have each value of a code. They stay at the site."""

import itertools
from collections.abc import Mapping

import numpy as np
import polars as pl

from mtfed.codec import Vector
from mtfed.data.dataset import Dataset
from mtfed.data.features import BIRTH_CODE
from mtfed.data.rules.result_words import select_word_number
from mtfed.data.rules.text_results import SECOND_VALUE_SUFFIX
from mtfed.model.comparison.confidence_intervals import Estimate, estimate_metrics
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import ConfigurationError, DataError
from mtfed.protocol.learning import TaskSettings
from mtfed.runtime.progress import ProgressCallback
from mtfed.tasks import create_task_type

UNKNOWN_GROUP = "unknown"
_MAXIMUM_GROUP_COUNT = 30
_MAXIMUM_DISCRETE_COUNT = 8
"""A code with more distinct numbers is divided at its quartiles."""
_MICROSECONDS_PER_YEAR = 365.25 * 86_400e6


class SubgroupMetrics(Struct, frozen=True, kw_only=True):
    subject_count: int
    row_count: int
    metrics: dict[str, Estimate]


class Grouping:
    """Observes a dataset's events, and then gives each row the code's last value at its prediction time.

    `text` is `CODE`, or `CODE=50,75` with the numbers at which the groups start. A code's value is its
    number, the rest of a code such as `CODE//F`, or the age in years for `MEDS_BIRTH`.
    """

    def __init__(self, text: str) -> None:
        self.text, self._code, self._bounds = text, text, list[float]()
        code, separator, numbers = text.rpartition("=")
        if separator:
            try:
                self._code, self._bounds = code, sorted({float(item) for item in numbers.split(",")})
            except ValueError:
                raise ConfigurationError(f"{text!r} is not of the form CODE or CODE=50,75") from None
        self._tables: list[pl.DataFrame] = []

    def observe_events(self, events: pl.DataFrame) -> None:
        name, code = self._code.strip().upper(), pl.col("code").str.to_uppercase()
        codes = events["code"].unique().to_frame().filter((code == name) | code.str.starts_with(f"{name}//"))
        self._tables.append(
            events.filter(pl.col("code").is_in(codes["code"].implode()), pl.col("defect").is_null()).select(
                "subject_id",
                pl.col("time").fill_null(pl.datetime(1, 1, 1)),
                "numeric_value",
                category=pl.when(code != name).then(pl.col("code").str.slice(len(name) + 2)),
            )
        )

    def list_groups(self, dataset: Dataset) -> dict[str, np.typing.NDArray[np.bool_]]:
        """Return the rows of each group."""
        if not (events := pl.concat(self._tables)).height:
            raise DataError(f"no subject has an event of code {self._code!r}, by which the rows are grouped")
        rows = pl.DataFrame({"subject_id": dataset.subject_ids, "prediction_time": dataset.prediction_times})
        rows = rows.with_row_index().sort("prediction_time")
        if self._code.strip().upper() == BIRTH_CODE:
            last = _find_last_events(rows, events)
            age = (last["prediction_time"] - last["time"]).dt.total_microseconds() / _MICROSECONDS_PER_YEAR
            names = self._divide_numbers(
                age.floor().zip_with(last["time"].dt.year() > 1, last["numeric_value"])
            )
        elif events["category"].count() or events["numeric_value"].count():
            names = self._name_results(rows, events)
        else:
            is_present = _find_last_events(rows, events)["time"].is_not_null()
            names = is_present.replace_strict({True: "present", False: "absent"})
        if len(distinct := names.drop_nulls().unique().sort()) > _MAXIMUM_GROUP_COUNT:
            raise DataError(
                f"code {self._code!r} has {len(distinct)} categories, over {_MAXIMUM_GROUP_COUNT}"
            )
        groups = {name: names.eq_missing(name).to_numpy() for name in distinct}
        return groups | ({UNKNOWN_GROUP: names.is_null().to_numpy()} if names.has_nulls() else {})

    def _name_results(self, rows: pl.DataFrame, events: pl.DataFrame) -> pl.Series:
        """Group by the more frequent kind of result, and the rows without one by the other kind."""
        number, category = pl.col("numeric_value"), pl.col("category")
        events = events.remove(("//" + category).str.ends_with(SECOND_VALUE_SUFFIX).fill_null(False))
        numbers = events["numeric_value"].drop_nulls()
        if len(numbers) and numbers.is_in([0.0, 1.0]).all():  # A flag may also be written as a word.
            events = events.with_columns(number.fill_null(select_word_number(category)))
        prefers_numbers = bool(self._bounds) or events["numeric_value"].count() >= events["category"].count()
        parts = [
            self._divide_numbers(
                _find_last_events(rows, events.drop_nulls("numeric_value"))["numeric_value"]
            ),
            _find_last_events(rows, events.drop_nulls("category"))["category"],
        ]
        first, second = parts if prefers_numbers else parts[::-1]
        names = [
            part.drop_nulls().unique().sort().cast(pl.String)
            for part in (first, second.filter(first.is_null()))
        ]
        if len(distinct := pl.concat(names).unique(maintain_order=True)) > _MAXIMUM_GROUP_COUNT:
            return first
        return first.cast(pl.String).fill_null(second.cast(pl.String)).cast(pl.Enum(distinct))

    def _divide_numbers(self, numbers: pl.Series) -> pl.Series:
        """Return an Enum, whose order is that of the numbers."""
        values = numbers.drop_nulls().to_numpy()
        if not self._bounds and len(distinct := np.unique(values)) <= _MAXIMUM_DISCRETE_COUNT:
            bounds, names = distinct[1:].tolist(), [f"{value:g}" for value in distinct] or [UNKNOWN_GROUP]
        else:
            bounds = self._bounds or sorted(
                {float(f"{item:.3g}") for item in np.quantile(values, [0.25, 0.5, 0.75])}
            )
            ranges = (f"{low:g} to under {high:g}" for low, high in itertools.pairwise(bounds))
            names = [f"under {bounds[0]:g}", *ranges, f"from {bounds[-1]:g}"]
        indexes = np.searchsorted(np.array(bounds, values.dtype), numbers.to_numpy(), "right")
        return pl.select(
            pl.when(numbers.is_not_null()).then(pl.Series(names, dtype=pl.Enum(names))[indexes])
        ).to_series()


def _find_last_events(rows: pl.DataFrame, events: pl.DataFrame) -> pl.DataFrame:
    """Return each row's last one of `events`, in the order of `index`. `rows` are sorted by their time."""
    return rows.join_asof(
        events.sort("time", "category", "numeric_value"),
        left_on="prediction_time",
        right_on="time",
        by="subject_id",
        check_sortedness=False,
    ).sort("index")


def score_subgroups(
    grouping: Grouping,
    dataset: Dataset,
    outputs: Mapping[str, Vector],
    tasks: Mapping[str, TaskSettings],
    report_progress: ProgressCallback,
) -> dict[str, dict[str, SubgroupMetrics]]:
    """Return the metrics by task and group."""
    results: dict[str, dict[str, SubgroupMetrics]] = {}
    for group, is_member in grouping.list_groups(dataset).items():
        for name, labels in dataset.labels.items():
            if (rows := is_member & ~np.isnan(labels)).any():
                subject_ids = dataset.subject_ids[rows]
                results.setdefault(name, {})[group] = SubgroupMetrics(
                    subject_count=len(np.unique(subject_ids)),
                    row_count=len(subject_ids),
                    metrics=estimate_metrics(
                        create_task_type(tasks[name]),
                        outputs[name][rows],
                        labels[rows],
                        subject_ids,
                        report_progress,
                    ),
                )
    return results
