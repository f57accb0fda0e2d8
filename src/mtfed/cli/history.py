"""`mtfed export` and `mtfed audit`, which read a running cluster or a backup."""

from pathlib import Path
from typing import Annotated

import typer

from mtfed.cli.access import (
    DEFAULT_ADMIN_DIRECTORY,
    AdminDirectoryOption,
    BackupOption,
    make_synchronous,
    open_archive,
)
from mtfed.cli.output import JsonOption, print_json, print_line, print_warning, show_progress
from mtfed.protocol.errors import ConfigurationError, UnavailableError, VerificationError


@make_synchronous
async def export_version(
    version: Annotated[int | None, typer.Option(min=0, show_default="the latest")] = None,
    tag: Annotated[str | None, typer.Option(help="Export the version that `mtfed admin tag` named.")] = None,
    output_directory: Annotated[
        Path | None, typer.Option(help="Write safetensors, the manifest and the schema here.")
    ] = None,
    snapshot_path: Annotated[
        Path | None, typer.Option("--snapshot", help="Write the file for `mtfed site import-snapshot`.")
    ] = None,
    backup_directory: BackupOption = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Rebuild and verify a version, and write it for `evaluate` and `predict` or for a new site."""
    from mtfed.admin import export

    if output_directory is None and snapshot_path is None:
        raise ConfigurationError("give --output-directory, --snapshot or both")
    async with open_archive(admin_directory, backup_directory) as archive:
        with show_progress() as archive.report_progress:
            record = await export.export_version(
                archive, version, tag=tag, output_directory=output_directory, snapshot_path=snapshot_path
            )
    destinations = " and ".join(str(path) for path in (output_directory, snapshot_path) if path is not None)
    print_line(f"Wrote version {record.version} (model hash {record.model_hash}) to {destinations}.")
    if record.marked_tasks:
        print_warning(f"these heads are stale in version {record.version}: {', '.join(record.marked_tasks)}")


@make_synchronous
async def audit_history(
    first_version: Annotated[int, typer.Option(min=0, help="The first version to audit.")] = 0,
    last_version: Annotated[
        int | None, typer.Option(min=0, help="The last version to audit.", show_default="the latest")
    ] = None,
    as_json: JsonOption = False,
    backup_directory: BackupOption = None,
    admin_directory: AdminDirectoryOption = DEFAULT_ADMIN_DIRECTORY,
) -> None:
    """Verify the manifest chain and the signatures, rebuild each version and recompute the retained ones.

    The exit status is 1 if anything does not match, or if a retained version could not be recomputed.
    """
    from mtfed.admin.audit import audit_federation

    async with open_archive(admin_directory, backup_directory) as archive:
        with show_progress() as archive.report_progress:
            report = await audit_federation(archive, first_version=first_version, last_version=last_version)
    if as_json:
        print_json(report)
    else:
        recomputed = ", ".join(map(str, report.recomputed_versions))
        print_line(f"Versions {report.first_version} to {report.last_version}", style="bold")
        print_line(f"  Refused rounds: {report.refused_round_count}")
        print_line(f"  Update signatures checked: {report.update_count}")
        print_line(f"  Versions rebuilt bit for bit: {report.rebuilt_version_count}")
        print_line(f"  Versions recomputed from their retained updates: {recomputed or 'none'}")
        for violation in report.violations:
            print_line(f"Violation: {violation}", style="red")
        if not report.violations and not report.skipped_versions:
            print_line("The audit passed.", style="green")
    if report.violations:
        raise VerificationError(f"the audit failed; violations: {len(report.violations)}")
    if report.skipped_versions:
        raise UnavailableError(
            f"the audit is incomplete: the updates of version {', '.join(map(str, report.skipped_versions))} "
            "were gone before it could recompute them. At a fast pace, run `mtfed admin pause` first"
        )
