"""`mtfed site export | compare`."""

from typing import TYPE_CHECKING, Annotated

import typer

from mtfed.cli.model import METRIC_TITLES, TasksOption, format_estimate, print_warnings
from mtfed.cli.output import (
    JsonOption,
    OutputDirectoryOption,
    print_json,
    print_line,
    print_table,
    print_warning,
    show_progress,
)
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, limit_threads
from mtfed.site.state import SiteState

if TYPE_CHECKING:
    from mtfed.model.inference.export import Export

TagOption = Annotated[
    str | None, typer.Option(help="Use the version that has this tag.", show_default="the site's version")
]
SharedOption = Annotated[
    bool,
    typer.Option("--shared", help="Use the federation's heads, without adapting them to this site's data."),
]
OfflineOption = Annotated[
    bool,
    typer.Option(
        "--offline", help="Use the version that --tag last named here, without asking the coordinator."
    ),
]

_VERDICT_TEXTS = {
    "better": "the federation's model is better",
    "worse": "the model of this site alone is better",
    "inconclusive": "no clear difference",
    "too_few_subjects": "too few subjects, in all or with each outcome, for a verdict",
}


def export_version(
    output_directory: OutputDirectoryOption,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    tag: TagOption = None,
    is_shared: SharedOption = False,
    is_offline: OfflineOption = False,
) -> None:
    """Write the site's version, with heads adapted to its data. Only --tag needs the network."""
    limit_threads(state_directory)
    from mtfed.site.commands.export import export_site_version
    from mtfed.site.versions.store import read_installed_version

    state = SiteState(state_directory)
    installed = read_installed_version(state, state.read_epoch())
    with print_warnings(), show_progress() as report_progress:
        export = export_site_version(
            state_directory,
            output_directory,
            tag=tag,
            is_shared=is_shared,
            is_offline=is_offline,
            report_progress=report_progress,
        )
    manifest = export.manifest
    print_line(f"Wrote version {manifest.version} (model hash {export.model_hash}) to {output_directory}.")
    if export.recalibrations:
        print_line(
            f"These heads are adapted to this site's data: {', '.join(export.recalibrated_tasks)}. "
            "Keep this export in the hospital; to pass the model on, export it with --shared."
        )
    warn_of_unconfirmed_tag(tag, is_offline=is_offline)
    if tag is None and installed and installed.record.version > manifest.version:
        print_warning(
            f"the site has installed version {installed.record.version}, but lacks its manifest so far"
        )
    warn_of_heads(export)


def warn_of_heads(export: "Export") -> None:
    if stale_tasks := export.manifest.marked_tasks:
        print_warning(f"these heads are stale in version {export.manifest.version}: {', '.join(stale_tasks)}")
    if export.no_evidence_tasks:
        print_warning(f"these heads lack evidence: {', '.join(export.no_evidence_tasks)}")


def warn_of_unconfirmed_tag(tag: str | None, *, is_offline: bool) -> None:
    if tag is not None and is_offline:
        print_warning(f"tag {tag!r} is not confirmed, and may have moved since the site's last poll")


def show_comparison(
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    tag: TagOption = None,
    tasks: TasksOption = None,
    is_shared: SharedOption = False,
    is_offline: OfflineOption = False,
    as_json: JsonOption = False,
) -> None:
    """Show whether joining helped: the federation's model against one trained here alone, locally."""
    limit_threads(state_directory)
    from mtfed.site.commands.comparison import compare_models

    with print_warnings(), show_progress() as report_progress:
        comparison = compare_models(
            state_directory,
            tag=tag,
            task_names=tasks or (),
            is_shared=is_shared,
            is_offline=is_offline,
            report_progress=report_progress,
        )
    warn_of_unconfirmed_tag(tag, is_offline=is_offline)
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
                format_estimate(metric.federation),
                format_estimate(metric.local),
                format_estimate(metric.difference, "+.3f"),
            ]
            for name, task in comparison.tasks.items()
            for key, metric in task.metrics.items()
        ),
        title=f"Version {comparison.version} on this site's {comparison.split} subjects, with 95% intervals",
    )
    for name, task in comparison.tasks.items():
        print_line(f"{name} ({task.subject_count:,} subjects): {_VERDICT_TEXTS[task.verdict]}.")
