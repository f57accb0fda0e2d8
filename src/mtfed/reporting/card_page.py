"""The model card's page, for `mtfed report` and for the dashboard."""

from datetime import datetime
from importlib import resources

from mtfed.reporting.count_metrics import Estimate, OutputMetrics
from mtfed.reporting.elements import Element, create_element, create_table, format_html
from mtfed.reporting.model_card import ModelCard, TaskCard
from mtfed.reporting.plots import create_plots
from mtfed.tasks.score_counts import VALUE_LIMIT

SUMMARY_HEADINGS = (
    "Task",
    "Head",
    "Sites",
    "Rows",
    "AUROC or R²",
    "AUPRC or MAE",
    "Prevalence or mean error",
)
STYLE_SHEET = (resources.files(__package__) / "card.css").read_text(encoding="utf-8")

_SUMMARY_METRICS = (("auroc", "r2"), ("auprc", "mean_absolute_error"), ("prevalence", "mean_error"))
_LARGEST_USEFUL_MARGIN = 0.2
_OMISSION_WARNINGS = {
    "scale": "its labels are far from the task's mean and std, so the counts cannot give all of its metrics; "
    "run mtfed evaluate at a site, or add a task with the labels' mean and std",
    "equal_predictions": "its predictions are too similar for the counts to give an AUROC",
}
_HEAD_WARNINGS = {
    "stale": "its head missed its quorum, or was fitted to another encoder, definition or set of sites",
    "no_evidence": "its head predicts the mean for every patient",
    "untrained": "its head has never been trained, so it predicts nothing",
}
_METHOD = (
    "The sites scored their held_out subjects with the federation's heads, without any site's adaptation, "
    "and sent only noisy counts. Each 95% interval allows for that noise and for the sampling of subjects. "
    f"A regression's labels, predictions and errors are clipped at {VALUE_LIMIT:g} standard deviations, "
    "and an interval allows for labels twice as far. Rows of up to about 20 subjects who have far more "
    "than the others are left out. "
    "The figures describe the sites together, so a hospital should also check its own patients and their "
    "subgroups, with mtfed evaluate --by."
)
_CONTENT_POLICY = "default-src 'none'; style-src 'unsafe-inline'"


def format_estimate(estimate: Estimate | None) -> str:
    if estimate is None:
        return "-"
    digit_count = 4 if 0 < abs(estimate.value) < 0.01 else 3
    value, lower, upper = (
        f"{item:.{digit_count}f}" for item in (estimate.value, estimate.lower, estimate.upper)
    )
    return f"{value} ({lower} to {upper})"


def list_summary_rows(card: ModelCard) -> list[list[str]]:
    """Return the cells under `SUMMARY_HEADINGS`."""
    rows = []
    for name, task in card.tasks.items():
        for output, result in task.held_out.items():
            estimates = (
                result.metrics.get(first) or result.metrics.get(second) for first, second in _SUMMARY_METRICS
            )
            sites, row_count = f"{result.site_count} of {task.member_count}", f"{result.row_count:,}"
            rows.append(
                [
                    output,
                    task.state,
                    sites,
                    row_count if result.metrics or result.omission else "-",
                    *map(format_estimate, estimates),
                ]
            )
        if not task.held_out:
            rows.append([name, task.state, *["-"] * (len(SUMMARY_HEADINGS) - 2)])
    return rows


def list_warnings(card: ModelCard) -> list[str]:
    """Return what a reader must know before using the figures."""
    if card.evaluation_version is None:
        return [f"Version {card.version} has no held-out evaluation. Tag it, and run mtfed admin evaluate."]
    return [f"Task {name}: {text}." for name, task in card.tasks.items() for text in _list_problems(task)]


def _list_problems(task: TaskCard) -> list[str]:
    problems = [_HEAD_WARNINGS[task.state]] if task.state in _HEAD_WARNINGS else []
    if task.earlier_evaluation_version:
        problems.append(
            f"the last evaluation got no counts, so the figures are those of the earlier one "
            f"in the manifest of version {task.earlier_evaluation_version}"
        )
    if task.pending_site_count:
        problems.append(
            f"{task.pending_site_count} of its sites still lacked the version or the time to score it; "
            "they continue with --refresh"
        )
    omissions = {result.omission for result in task.held_out.values()}
    problems += [text for omission, text in _OMISSION_WARNINGS.items() if omission in omissions]
    if not task.held_out and task.changed_version:
        problems.append("it missed its quorum in the round of the evaluation; repeat with --refresh")
    elif task.held_out and not any(result.site_count for result in task.held_out.values()):
        problems.append(
            "no site has sent counts, which needs the site's consent and held_out labels of the version's "
            "definition; a site that applies minimum_subject_count itself also needs that many held_out "
            "subjects in each class"
        )
    elif not all(result.metrics or result.omission for result in task.held_out.values()):
        problems.append(
            "the held-out subjects, those of a class, or those with the most rows are too few to tell from "
            "the noise"
        )
    elif any(
        max(item.upper - item.value, item.value - item.lower) > _LARGEST_USEFUL_MARGIN
        for result in task.held_out.values()
        for name, item in result.metrics.items()
        if name in ("auroc", "r2")
    ):
        cause = "it has so few held-out subjects that its score is mostly noise"
        if any(result.has_long_tail for result in task.held_out.values()):
            cause = f"the counts do not show the errors of its labels beyond {VALUE_LIMIT:g} std"
        problems.append(f"{cause}; read only the interval")
    return problems


def create_card_page(card: ModelCard) -> Element:
    facts = {
        "Federation": card.federation,
        "Version": f"{card.version}, committed {_format_time(card.committed_at)}",
        "Tags": ", ".join(card.tags) or "none",
        "Model hash": card.model_hash,
        "Encoder": f"{card.encoder}, with {card.parameter_count:,} parameters on {card.code_count:,} codes",
    }
    if card.evaluation_version is not None:
        facts["Evaluation"] = (
            f"{_format_time(card.evaluated_at)}, in the manifest of version {card.evaluation_version}"
        )
    terms = (
        create_element(tag, text)
        for item in facts.items()
        for tag, text in zip(("dt", "dd"), item, strict=True)
    )
    return create_element(
        "article",
        create_element("dl", *terms),
        *(create_element("p", text, class_="notice") for text in list_warnings(card)),
        create_table(SUMMARY_HEADINGS, list_summary_rows(card)),
        create_element("p", _METHOD, class_="method") if card.evaluation_version else None,
        *(
            _create_section(output, result)
            for task in card.tasks.values()
            for output, result in task.held_out.items()
            if "auroc" in result.metrics
        ),
        class_="model-card",
    )


def _create_section(name: str, result: OutputMetrics) -> Element:
    rows = (
        [
            f"{item.threshold:g}",
            *map(format_estimate, (item.sensitivity, item.specificity, item.ppv, item.alert_rate)),
        ]
        for item in result.thresholds
    )
    table = create_table(("Threshold", "Sensitivity", "Specificity", "PPV", "Alert rate"), rows)
    details = create_element("details", create_element("summary", "Sensitivity and PPV by threshold"), table)
    return create_element("section", create_element("h3", name), create_plots(result), details)


def _format_time(time: datetime | None) -> str:
    return "at the start" if time is None else f"{time:%Y-%m-%d %H:%M} UTC"


def format_card_document(card: ModelCard) -> str:
    """Return one HTML file that loads nothing else and runs no script."""
    title = f"Model card: {card.federation}, version {card.version}"
    body = create_element("body", create_element("h1", title), create_card_page(card), class_="card-document")
    return (
        '<!doctype html>\n<html lang="en"><head><meta charset="utf-8">'
        '<meta name="viewport" content="width=device-width, initial-scale=1">'
        f'<meta http-equiv="Content-Security-Policy" content="{_CONTENT_POLICY}">'
        f"{format_html(create_element('title', title))}<style>{STYLE_SHEET}</style></head>"
        f"{format_html(body)}</html>\n"
    )
