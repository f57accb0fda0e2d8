"""`mtfed site compare`."""

from typing import TYPE_CHECKING

from mtfed.cli.model import METRIC_TITLES, TasksOption, print_warnings
from mtfed.cli.output import JsonOption, print_json, print_line, print_table, print_warning, show_progress
from mtfed.cli.site.options import (
    DEFAULT_STATE_DIRECTORY,
    SharedOption,
    StateDirectoryOption,
    TagOption,
    limit_threads,
)

if TYPE_CHECKING:
    from mtfed.model.comparison.confidence_intervals import Estimate

_VERDICT_TEXTS = {
    "better": "the federation's model is better",
    "worse": "the model of this site alone is better",
    "inconclusive": "no clear difference",
    "too_few_subjects": "too few subjects with each outcome for a verdict",
}


def show_comparison(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    tag: TagOption = None,
    tasks: TasksOption = None,
    is_shared: SharedOption = False,
    as_json: JsonOption = False,
) -> None:
    """Show whether joining helped: the federation's model against one trained here alone. Nothing is sent."""
    limit_threads(state_directory)
    from mtfed.site.commands.comparison import compare_models

    with print_warnings(), show_progress() as report_progress:
        comparison = compare_models(
            state_directory,
            tag=tag,
            task_names=tasks or (),
            is_shared=is_shared,
            report_progress=report_progress,
        )
    for name, reason in comparison.omitted_tasks.items():
        print_warning(f"task {name} is not compared: {reason}")
    if as_json:
        print_json(comparison)
        return
    print_table(
        ["Task", "Metric", "Federation", "This site alone", "Difference"],
        (
            [
                name,
                METRIC_TITLES[key],
                _format_estimate(metric.federation),
                _format_estimate(metric.local),
                _format_estimate(metric.difference, "+.3f"),
            ]
            for name, task in comparison.tasks.items()
            for key, metric in task.metrics.items()
        ),
        title=f"Version {comparison.version} on this site's {comparison.split} subjects, with 95% intervals",
    )
    for name, task in comparison.tasks.items():
        print_line(f"{name} ({task.subject_count:,} subjects): {_VERDICT_TEXTS[task.verdict]}.")


def _format_estimate(estimate: "Estimate", number_format: str = ".3f") -> str:
    value, lower, upper = (
        format(number, number_format) for number in (estimate.value, estimate.lower, estimate.upper)
    )
    return f"{value} ({lower} to {upper})"
