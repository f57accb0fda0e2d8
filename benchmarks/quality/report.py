"""The Markdown tables of docs/quality.md. A list in a cell has one value per seed."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from statistics import fmean

from benchmarks.quality.cohort import Scores
from benchmarks.quality.gaps import FEW_POSITIVE_COUNT, compute_gap_errors
from benchmarks.quality.results import Group, compute_drawdowns
from benchmarks.quality.runs import Evaluation
from benchmarks.quality.suite import Table
from benchmarks.quality.targets import average_results

TARGET_VERSION = 12
MAXIMUM_DRAWDOWN = 0.005
_EARLY_ROUND_COUNTS = (1, 3, 10)

Row = dict[str, str]


def format_report(groups: Sequence[Group]) -> str:
    tables: list[tuple[Table, str, Callable[[Group], Iterator[Row]]]] = [
        (
            "split",
            f"Real data: the worst values from round {TARGET_VERSION} on",
            _list_split_rows,
        ),
        ("speed", "Rounds to target", _list_speed_rows),
        ("stability", "Decrease from each task's best earlier score", _list_stability_rows),
        ("events", "Rounds from an event to the new target", _list_speed_rows),
        ("affinity", "Affinity: the mean score minus the reference's", _list_difference_rows),
        ("robustness", "Robustness: the mean score minus the reference's", _list_difference_rows),
        ("tuning", "Tuning of FedAvg", _list_speed_rows),
    ]
    sections = []
    for table, title, list_rows in tables:
        rows = [
            {"Experiment": group.experiment.name, "Cohort": group.cohort_label} | row
            for group in groups
            if table in group.experiment.tables
            for row in list_rows(group)
        ]
        if rows:
            lines = [list(rows[0]), ["---"] * len(rows[0]), *(list(row.values()) for row in rows)]
            sections.append(f"## {title}\n\n" + "\n".join(f"| {' | '.join(line)} |" for line in lines))
    return "\n\n".join(sections)


def _list_split_rows(group: Group) -> Iterator[Row]:
    margins, ratios = [], []
    for curve, target in group.list_targeted_curves():
        for evaluation in (item for item in curve if item.version >= TARGET_VERSION):
            margins.append(target.compute_margins(evaluation))
            for task, result in evaluation.tasks.items():
                ratio, pooled_ratio = (
                    result.predicted_over_observed,
                    target.pooled[task].predicted_over_observed,
                )
                if ratio is not None and pooled_ratio:
                    ratios.append(ratio / pooled_ratio)
    if margins:
        yield {
            "Rounds to target": _format_target_rounds(group),
            "Rounds run": _format_round_counts(group),
            "Smallest margin": _format_minimum(margins),
            "Predicted/observed over pooled": f"{min(ratios):.2f} to {max(ratios):.2f}",
            f"Paired standard error, under {FEW_POSITIVE_COUNT} test positives": _format_gap_errors(group),
        }


def _list_speed_rows(group: Group) -> Iterator[Row]:
    if pairs := group.list_targeted_curves():
        gaps = [
            result.score - target.pooled[task].score
            for curve, target in pairs
            for task, result in curve[-1].tasks.items()
        ]
        yield {
            "Rounds to target": _format_target_rounds(group),
            "Rounds run": _format_round_counts(group),
            "Final mean minus pooled": f"{fmean(gaps):+.4f}",
            "Smallest final margin": _format_minimum(
                target.compute_margins(curve[-1]) for curve, target in pairs
            ),
            "Peak rate": ", ".join(f"{max(item.rate for item in curve):.2f}" for curve, _ in pairs),
        }


def _list_stability_rows(group: Group) -> Iterator[Row]:
    runs = [compute_drawdowns(result.curve) for result in group.results]
    late_runs = [[scores for version, scores in run.items() if version >= TARGET_VERSION] for run in runs]
    task_counts = [
        len({task for scores in run for task, value in scores.items() if value < -MAXIMUM_DRAWDOWN})
        for run in late_runs
    ]
    yield {
        "Rounds run": _format_round_counts(group),
        "Last training round": ", ".join(
            str(max((item.version for item in result.curve if item.rate), default=""))
            for result in group.results
        ),
        "Largest": _format_minimum(scores for run in runs for scores in run.values()),
        f"From round {TARGET_VERSION}": _format_minimum(scores for run in late_runs for scores in run),
        f"Tasks over {MAXIMUM_DRAWDOWN} from round {TARGET_VERSION}": ", ".join(map(str, task_counts)),
        "At the end": _format_minimum(run[max(run)] for run in runs),
    }


def _list_difference_rows(group: Group) -> Iterator[Row]:
    """Compare equal versions. If the reference is the parent, compare with its last version."""
    experiment = group.experiment
    results = [result for result in group.results if result.reference_curve]
    pairs: dict[int, list[tuple[Evaluation, Evaluation]]] = {}
    for result in results:
        references = {item.version: item for item in result.reference_curve}
        for item in result.curve:
            version = group.start_version if experiment.reference == experiment.parent else item.version
            if version in references:
                pairs.setdefault(item.version - group.start_version, []).append((item, references[version]))
    differences = {
        count: _subtract_means(items) for count, items in pairs.items() if len(items) == len(results)
    }
    if not differences:
        return

    def format_difference(round_count: int) -> str:
        value = differences.get(round_count, {}).get(experiment.task or "")
        return "" if value is None else f"{value:+.3f}"

    last_count = max(differences)
    yield {
        "Reference": str(experiment.reference),
        "Seeds": str(len(results)),
        "Task": experiment.task or "",
        **{f"Round {count}": format_difference(count) for count in _EARLY_ROUND_COUNTS},
        "Last round": f"{format_difference(last_count)} ({last_count})",
        "Mean then": f"{fmean(differences[last_count].values()):+.4f}",
        "Worst task then": _format_minimum([differences[last_count]]),
    }


def _subtract_means(pairs: Sequence[tuple[Evaluation, Evaluation]]) -> Scores:
    first, second = (average_results([item.tasks for item in items]) for items in zip(*pairs, strict=True))
    return {task: first[task].score - second[task].score for task in first if task in second}


def _format_minimum(values: Iterable[Scores]) -> str:
    items = [(value, task) for scores in values for task, value in scores.items()]
    return "{:+.4f} ({})".format(*min(items)) if items else ""


def _format_gap_errors(group: Group) -> str:
    """Use the first seed, because the error is that of the test set."""
    errors = compute_gap_errors(group.results[0].curve_path, group.results[0].target_path)
    return ", ".join(f"{error:.3f} ({task})" for task, error in errors.items())


def _format_round_counts(group: Group) -> str:
    return ", ".join(
        f"{last.version - group.start_version}"
        + f" and {last.refused_round_count} refused" * bool(last.refused_round_count)
        for last in (result.curve[-1] for result in group.results)
    )


def _format_target_rounds(group: Group) -> str:
    versions = [target.find_first_version(curve) for curve, target in group.list_targeted_curves()]
    return ", ".join(
        "miss" if version is None else str(version - group.start_version) for version in versions
    )
