"""The plots of docs/quality.md: one panel per cohort, one color per experiment and one line per seed."""

import math
from collections.abc import Callable, Sequence
from pathlib import Path

from matplotlib.figure import Figure

from benchmarks.quality.report import MAXIMUM_DRAWDOWN
from benchmarks.quality.results import Group, Result, compute_drawdowns

_MAXIMUM_COLUMN_COUNT = 3

Measure = Callable[[Result], dict[int, float]]


def plot_results(groups: Sequence[Group], output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    margin_axis = (_compute_worst_margins, "Worst task's score minus its target", (-0.1, 0.03), 0.0)
    drawdown_axis = (
        _compute_worst_drawdowns,
        "Worst task's score minus its best",
        (-0.04, 0.002),
        -MAXIMUM_DRAWDOWN,
    )
    for table, file_name, axis in (
        ("split", "physionet.png", margin_axis),
        ("speed", "learning-curves.png", margin_axis),
        ("stability", "long-runs.png", drawdown_axis),
        ("events", "events.png", margin_axis),
    ):
        if selected := [group for group in groups if table in group.experiment.tables]:
            _draw_figure(selected, *axis).savefig(output_directory / file_name, dpi=90)


def _draw_figure(
    groups: Sequence[Group], measure: Measure, label: str, limits: tuple[float, float], threshold: float
) -> Figure:
    cohort_labels = list(dict.fromkeys(group.cohort_label for group in groups))
    names = list(dict.fromkeys(group.experiment.name for group in groups))
    column_count = min(len(cohort_labels), _MAXIMUM_COLUMN_COUNT)
    row_count = math.ceil(len(cohort_labels) / column_count)
    figure = Figure(figsize=(4.2 * column_count, 3.4 * row_count), layout="constrained")
    figure.supylabel(label, fontsize="medium")
    for panel_index, cohort_label in enumerate(cohort_labels, 1):
        axes = figure.add_subplot(row_count, column_count, panel_index)
        axes.set(title=cohort_label, xlabel="Round", ylim=limits)
        axes.axhline(threshold, color="black", linestyle=":", linewidth=1)
        for group in (group for group in groups if group.cohort_label == cohort_label):
            name = group.experiment.name
            for index, values in enumerate(map(measure, group.results)):
                axes.plot(
                    list(values),
                    list(values.values()),
                    color=f"C{names.index(name)}",
                    linewidth=1,
                    label=None if index else name,
                )
        axes.legend(loc="lower right", fontsize="small")
    return figure


def _compute_worst_margins(result: Result) -> dict[int, float]:
    if result.target is None:
        return {}
    return {item.version: min(result.target.compute_margins(item).values()) for item in result.curve}


def _compute_worst_drawdowns(result: Result) -> dict[int, float]:
    return {version: min(scores.values()) for version, scores in compute_drawdowns(result.curve).items()}
