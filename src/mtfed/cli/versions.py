"""`mtfed versions`, which reads a running cluster or a backup."""

from collections.abc import Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace
from rich import filesize
from rich.cells import cell_len

from mtfed.cli.access import (
    DEFAULT_ADMIN_DIRECTORY,
    AdminDirectoryOption,
    BackupOption,
    make_synchronous,
    open_archive,
)
from mtfed.cli.output import (
    JsonOption,
    create_console,
    format_time,
    print_json,
    print_line,
    print_long_table,
    print_table,
    show_progress,
)
from mtfed.protocol.base import T
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.listings import SiteContribution
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.validation import BestVersion, ValidationSummary

if TYPE_CHECKING:
    from mtfed.admin.archive import Archive
    from mtfed.admin.listings import ListedVersion

_HASH_LENGTH = 12
_DEFAULT_ROW_COUNT = 1000
_SCORE_WIDTH = 7
_METRIC_COLUMNS = ("Score", "Loss", "Predicted/observed", "Sites")


@make_synchronous
async def show_versions(
    version: Annotated[int | None, typer.Argument(min=0, help="Show the contents of this version.")] = None,
    site_id: Annotated[
        str | None, typer.Option("--site", help="List the versions that contain this site's updates.")
    ] = None,
    task: Annotated[str | None, typer.Option(help="List every validation metric of this task.")] = None,
    limit: Annotated[int | None, typer.Option(min=1, help="List only this many of the newest.")] = None,
    as_json: JsonOption = False,
    backup_directory: BackupOption = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """List the versions with their validation scores and tags, or show which updates one contains."""
    from mtfed.admin import listings

    if sum(selection is not None for selection in (version, site_id, task)) > 1:
        raise ConfigurationError("give only one of a version, --site and --task")
    async with open_archive(admin_directory, backup_directory) as archive:
        if version is not None and as_json:
            print_json(await archive.get_manifest(version))
        elif version is not None:
            await _print_version(archive, version)
        elif site_id is not None:
            with show_progress() as archive.report_progress:
                contributions = await listings.list_site_contributions(archive, site_id)
            (print_json if as_json else _print_contributions)(contributions[-(limit or 0) :])
        else:
            await _print_listing(archive, task=task, limit=limit, as_json=as_json)


async def _print_listing(archive: "Archive", *, task: str | None, limit: int | None, as_json: bool) -> None:
    from mtfed.admin import listings

    latest = await archive.get_latest()
    version_count = limit or (latest.version + 1 if as_json else _DEFAULT_ROW_COUNT)
    best_versions = await archive.find_best_versions()
    with show_progress() as archive.report_progress:
        versions = await listings.list_versions(
            archive, range(latest.version + 1)[-version_count:], best_versions=best_versions
        )
    if task is not None:
        known_tasks = sorted({*(await archive.read_manifest(latest)).settings.tasks, *best_versions})
        if task not in known_tasks:
            raise ConfigurationError(f"there is no task {task}; the tasks are {', '.join(known_tasks)}")
        best_versions = _select_task(best_versions, task)
        versions = [replace(item, validation=_select_task(item.validation, task)) for item in versions]
    if as_json:
        print_json(versions)
        return
    if task is None:
        _print_versions(versions)
    else:
        rows = [
            [item.version, *_format_metrics(item.validation.get(task)), ", ".join(item.tags)]
            for item in versions
        ]
        print_long_table(["Version", *_METRIC_COLUMNS, "Tags"], rows)
    if versions[0].version > 0:
        print_line(f"Versions below {versions[0].version} are omitted; raise --limit to list them.")
    print_line(f"The sites score version {latest.version} in the next round.")
    if migration_version := (await archive.read_manifest(latest)).specification_version:
        print_line(
            f"The features or the encoder last changed in the migration of version {migration_version}."
        )
    _print_best_versions(best_versions)
    _explain_clipping(summary for item in versions for summary in item.validation.values())
    for tag, version in (await archive.get_tags()).items():
        print_line(f"Tag {tag}: version {version}")


def _select_task(values: Mapping[str, T], task: str) -> dict[str, T]:
    return {task: values[task]} if task in values else {}


def _print_versions(versions: "Sequence[ListedVersion]") -> None:
    rows = [
        [
            item.version,
            item.round_number,
            item.epoch,
            item.model_hash[:_HASH_LENGTH],
            filesize.decimal(item.step_size),
            ", ".join(item.stale_tasks),
            ", ".join(item.tags),
            item.committed_at and format_time(item.committed_at),
        ]
        for item in versions
    ]
    print_long_table(
        ["Version", "Round", "Epoch", "Model hash", "Step", "Stale heads", "Tags", "Committed"], rows
    )
    widths: dict[str, int] = {}
    for item in versions:
        for task, summary in item.validation.items():
            widths[task] = max(
                widths.get(task, cell_len(task)), _SCORE_WIDTH + len(_format_clipping(summary))
            )
    for tasks in _group_columns(widths):
        print_line("Validation AUROC or R² (* marks the best)", style="bold")
        scores = ([item.version, *(_format_score(item, task) for task in tasks)] for item in versions)
        print_long_table(["Version", *tasks], scores)


def _group_columns(widths: Mapping[str, int]) -> list[list[str]]:
    """Split the tasks' score columns into tables that fit the terminal. A pipe or a file gets one table."""
    console = create_console()
    groups: list[list[str]] = []
    for task in sorted(widths):
        columns = [*groups[-1], task] if groups else []
        width = len("Version") + 3 + sum(widths[column] + 3 for column in columns)
        if not groups or (console.is_terminal and width > console.width):
            groups.append([])
        groups[-1].append(task)
    return groups


def _format_score(item: "ListedVersion", task: str) -> str | None:
    summary = item.validation.get(task)
    if summary is None or summary.score is None:
        return None
    return f"{summary.score:.3f}" + ("*" if task in item.best_tasks else "") + _format_clipping(summary)


def _format_clipping(summary: ValidationSummary) -> str:
    return " clipped" if summary.is_clipped else ""


def _explain_clipping(summaries: Iterable[ValidationSummary]) -> None:
    if any(summary.is_clipped for summary in summaries):
        print_line(
            "A clipped metric limits labels and predictions to 5 std from the task's mean, which hides the "
            "largest errors. `mtfed evaluate` has the true one."
        )


def _format_metrics(summary: ValidationSummary | None) -> list[str | None]:
    """Return the cells of `_METRIC_COLUMNS`."""
    if summary is None:
        return [None] * len(_METRIC_COLUMNS)
    ratio = summary.predicted_over_observed
    standard_error = f" ± {summary.score_standard_error:.3f}" if summary.score_standard_error else ""
    return [
        None if summary.score is None else f"{summary.score_name} {summary.score:.3f}{standard_error}",
        None if summary.loss is None else f"{summary.loss:.4g}{_format_clipping(summary)}",
        None if ratio is None else f"{ratio:.2f}{_format_clipping(summary)}",
        str(summary.site_count),
    ]


def _print_best_versions(best_versions: Mapping[str, BestVersion]) -> None:
    rows = [
        [task, best.version, *_format_metrics(best.summary)] for task, best in sorted(best_versions.items())
    ]
    if rows:
        print_table(["Task", "Best version", *_METRIC_COLUMNS], rows)
        print_line(
            "The best is the last scored version: a challenger replaces the model only by a comparison."
        )


async def _print_version(archive: "Archive", version: int) -> None:
    manifest = await archive.get_manifest(version)
    print_line(f"Version {version}: round {manifest.round_number}, epoch {manifest.epoch}", style="bold")
    (result,) = await archive.list_rounds(manifest.round_number, 1)
    if result.finished_at:
        print_line(f"Committed {format_time(result.finished_at)}")
    print_line(f"Model hash {manifest.model_hash}")
    if tags := [
        tag for tag, tagged_version in (await archive.get_tags()).items() if tagged_version == version
    ]:
        print_line(f"Tags: {', '.join(tags)}")
    if validation := await archive.list_validation(version, 1):
        rows = [[task, *_format_metrics(validation[0].tasks.get(task))] for task in manifest.heads]
        print_table(["Task", *_METRIC_COLUMNS], rows)
        _explain_clipping(validation[0].tasks.values())
    else:
        print_line("The sites score this version in the next round.")
    _print_manifest(manifest)


def _print_contributions(contributions: Sequence[SiteContribution]) -> None:
    if not contributions:
        print_line("No version contains an update of this site.")
        return
    rows = [
        [
            item.version,
            item.round_number,
            item.digest[:_HASH_LENGTH],
            f"{item.weight:.4f}",
            ", ".join(item.applied_tasks),
            ", ".join(item.withheld_tasks),
        ]
        for item in contributions
    ]
    print_long_table(
        ["Version", "Round", "Digest", "Encoder weight", "Applied to heads", "Withheld from"], rows
    )
    print_line("Each later version descends from these, so it carries their effect too.")


def _print_manifest(manifest: Manifest) -> None:
    if manifest.is_migration:
        print_line("It is a migration: it changes the features or the encoder, and has no updates.")
    else:
        print_line(f"{len(manifest.updates)} updates; the encoder quorum was {manifest.encoder_quorum}.")
    if manifest.is_optimizer_reset:
        print_line("The optimizer state was lost, so this round started with zero momentum.")
    head_rows = [
        [
            task,
            head.state,
            len(head.site_weights),
            len(head.withheld_sites),
            head.quorum,
            head.changed_version,
            ", ".join(head.lending_tasks),
        ]
        for task, head in manifest.heads.items()
    ]
    print_table(["Task", "Head", "Applied", "Withheld", "Quorum", "Changed at", "Lending tasks"], head_rows)
    update_rows = [
        [
            update.receipt.site_id,
            update.receipt.digest[:_HASH_LENGTH],
            filesize.decimal(update.receipt.size),
            f"{update.weight:.4f}",
            ", ".join(manifest.list_applied_tasks(update.receipt.site_id)),
            ", ".join(manifest.list_withheld_tasks(update.receipt.site_id)),
        ]
        for update in manifest.updates
    ]
    print_table(
        ["Site", "Digest", "Size", "Encoder weight", "Applied to heads", "Withheld from"], update_rows
    )
