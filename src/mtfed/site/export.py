"""`mtfed site export`: a version that the site has retained, without any request to the coordinator."""

from pathlib import Path

from mtfed.model.export import export_model
from mtfed.protocol.manifest import Manifest
from mtfed.site.retained import read_retained_version
from mtfed.site.state import SiteState


def export_site_version(state_directory: Path, output_directory: Path, *, tag: str | None = None) -> Manifest:
    """Write the version that has `tag` (default: the site's version) as `mtfed export` does."""
    state = SiteState(state_directory)
    manifest, model = read_retained_version(state, tag=tag)
    export_model(output_directory, definition=state.read_definition(), manifest=manifest, model=model)
    return manifest
