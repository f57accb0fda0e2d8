"""`mtfed site approve | monitor`."""

import re
from datetime import datetime, timedelta
from typing import TYPE_CHECKING, Annotated

import typer

from mtfed.cli.model import IndexOption, ThresholdsOption, parse_thresholds, print_warnings
from mtfed.cli.output import JsonOption, print_json, print_line, print_table, print_warning, show_progress
from mtfed.cli.site.model import (
    OfflineOption,
    SharedOption,
    TagOption,
    warn_of_heads,
    warn_of_unconfirmed_tag,
)
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, limit_threads
from mtfed.site.state import SiteState

if TYPE_CHECKING:
    from mtfed.model.inference.prediction_drift import WindowMeans

_FINDINGS_EXIT_STATUS = 3
"""1 is an error, and 2 a wrong argument."""
_WINDOW_UNITS = {"h": "hours", "d": "days", "w": "weeks"}


def approve_tag(
    tag: Annotated[str, typer.Option(help="The tag that `mtfed serve --require-approval` serves.")],
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    version: Annotated[
        int | None,
        typer.Option(help="Refuse unless the tag names this version, such as the one you reviewed."),
    ] = None,
    reason: Annotated[str, typer.Option(help="A text for the record of approvals.", show_default=False)] = "",
    is_shared: SharedOption = False,
    is_offline: OfflineOption = False,
) -> None:
    """Let `mtfed serve --require-approval` switch to the version that has a tag."""
    limit_threads(state_directory)
    from mtfed.site.commands.deployment import approve_version

    with print_warnings(), show_progress() as report_progress:
        export = approve_version(
            state_directory,
            tag,
            version=version,
            is_shared=is_shared,
            is_offline=is_offline,
            reason=reason,
            report_progress=report_progress,
        )
    print_line(f"Approved version {export.manifest.version} (model hash {export.model_hash}) for tag {tag}.")
    warn_of_unconfirmed_tag(tag, is_offline=is_offline)
    warn_of_heads(export)


def _parse_window(text: str) -> timedelta:
    if not (match := re.fullmatch(r"([1-9][0-9]{0,3})([hdw])", text)):
        raise typer.BadParameter(f"{text!r} is not a number of hours, days or weeks, such as 12h, 30d or 4w")
    return timedelta(**{_WINDOW_UNITS[match[2]]: int(match[1])})


def show_monitoring_report(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    tag: TagOption = None,
    window: Annotated[
        timedelta, typer.Option(parser=_parse_window, metavar="DURATION", help="Such as 12h, 30d or 4w.")
    ] = "30d",  # type: ignore[assignment]
    end_time: Annotated[
        datetime | None,
        typer.Option(
            "--until",
            help="The end of the window, in local time unless it has an offset.",
            show_default="the last event",
        ),
    ] = None,
    threshold_texts: ThresholdsOption = None,
    index_path: IndexOption = None,
    is_offline: OfflineOption = False,
    as_json: JsonOption = False,
) -> None:
    """Compare the last window's inputs and predictions with the 12 before it. A finding exits with 3."""
    limit_threads(state_directory)
    from mtfed.site.commands.monitoring import monitor_model
    from mtfed.site.commands.served_model import read_served_model

    state, thresholds = SiteState(state_directory), parse_thresholds(threshold_texts)
    with print_warnings(), show_progress() as report_progress:
        # A new adaptation would be fitted to the recent labels too, and so hide a miscalibration.
        report = monitor_model(
            read_served_model(state, tag, is_offline=is_offline, prefers_deployed=True),
            window=window,
            end_time=end_time,
            thresholds=thresholds,
            index_path=index_path,
            report_progress=report_progress,
        )
    if as_json:
        print_json(report)
    else:
        print_table(
            ["Task", "Window", "Rows", "Mean prediction", "Alert rate", "Mean label", "Mean error"],
            (
                [name, title, *_format_means(means)]
                for name, task in report.tasks.items()
                for title, means in (("last", task.recent), ("earlier", task.earlier))
            ),
            title=f"Version {report.version}, {report.start_time:%F %R} to {report.end_time:%F %R}",
        )
        for finding in report.findings:
            print_warning(finding)
        print_line(
            f"{report.inputs.subject_count:,} subjects in the last window. Findings: {len(report.findings)}."
        )
    if report.findings:
        raise typer.Exit(_FINDINGS_EXIT_STATUS)


def _format_means(means: "WindowMeans") -> list[object]:
    values = (means.prediction, means.alert_rate, means.label, means.error)
    return [means.row_count, *(mean and f"{mean.value:.3g}" for mean in values)]
