"""`mtfed site export`."""

from mtfed.cli.output import OutputDirectoryOption, print_line, print_warning
from mtfed.cli.site.options import DEFAULT_STATE_DIRECTORY, StateDirectoryOption, TagOption, limit_threads
from mtfed.site.state import SiteState


def export_version(
    output_directory: OutputDirectoryOption,
    state_directory: StateDirectoryOption = DEFAULT_STATE_DIRECTORY,
    tag: TagOption = None,
) -> None:
    """Write the site's version as `mtfed export` does. It needs no network, and the site may be running."""
    limit_threads(state_directory)
    from mtfed.site.export import export_site_version
    from mtfed.site.versions import read_installed_version

    state = SiteState(state_directory)
    installed = read_installed_version(state, state.read_epoch())
    manifest = export_site_version(state_directory, output_directory, tag=tag)
    print_line(f"Wrote version {manifest.version} (model hash {manifest.model_hash}) to {output_directory}.")
    if tag is None and installed and installed.record.version > manifest.version:
        print_warning(
            f"the site has installed version {installed.record.version}, but lacks its manifest so far"
        )
    if manifest.stale_tasks:
        print_warning(
            f"these heads are stale in version {manifest.version}: {', '.join(manifest.stale_tasks)}"
        )
