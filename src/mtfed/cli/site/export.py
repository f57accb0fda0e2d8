"""`mtfed site export`."""

from mtfed.cli.model import print_warnings
from mtfed.cli.output import OutputDirectoryOption, print_line, print_warning, show_progress
from mtfed.cli.site.options import (
    DEFAULT_STATE_DIRECTORY,
    SharedOption,
    StateDirectoryOption,
    TagOption,
    limit_threads,
)
from mtfed.site.state import SiteState


def export_version(
    output_directory: OutputDirectoryOption,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    tag: TagOption = None,
    is_shared: SharedOption = False,
) -> None:
    """Write the site's version, with heads adapted to its data. It needs no network, and the site may run."""
    limit_threads(state_directory)
    from mtfed.site.commands.export import export_site_version
    from mtfed.site.versions.store import read_installed_version

    state = SiteState(state_directory)
    installed = read_installed_version(state, state.read_epoch())
    with print_warnings(), show_progress() as report_progress:
        export = export_site_version(
            state_directory, output_directory, tag=tag, is_shared=is_shared, report_progress=report_progress
        )
    manifest = export.manifest
    print_line(f"Wrote version {manifest.version} (model hash {manifest.model_hash}) to {output_directory}.")
    if export.recalibrations:
        print_line(
            f"These heads are adapted to this site's data: {', '.join(export.recalibrations)}. "
            "Keep this export in the hospital; to pass the model on, export it with --shared."
        )
    if tag is None and installed and installed.record.version > manifest.version:
        print_warning(
            f"the site has installed version {installed.record.version}, but lacks its manifest so far"
        )
    if manifest.stale_tasks:
        print_warning(
            f"these heads are stale in version {manifest.version}: {', '.join(manifest.stale_tasks)}"
        )
