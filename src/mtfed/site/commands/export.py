"""`mtfed site export`: a version that the site has retained. Only a tag needs the coordinator."""

import warnings
from dataclasses import replace
from pathlib import Path

from mtfed.model.inference.adaptation import adapt_export
from mtfed.model.inference.export import Export, write_export
from mtfed.protocol.errors import DataError
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.site.commands.served_model import ServedModel, read_served_model, read_shared_export
from mtfed.site.state import SiteState


def export_site_version(
    state_directory: Path,
    output_directory: Path,
    *,
    tag: str | None = None,
    is_shared: bool = False,
    is_offline: bool = False,
    report_progress: ProgressCallback = ignore_progress,
) -> Export:
    """Write the version that has `tag` (default: the site's version), with heads adapted to the site's data.

    With `is_shared`, write the same files as `mtfed export`, and read no data. With `is_offline`, `tag`
    names the version that the coordinator last announced to the site.
    """
    state = SiteState(state_directory)
    if is_shared:
        export = read_shared_export(state, tag=tag, is_offline=is_offline)
    else:
        export = adapt_served_model(
            state, read_served_model(state, tag, is_offline=is_offline), report_progress
        )
    write_export(output_directory, export)
    return export


def adapt_served_model(state: SiteState, served: ServedModel, report_progress: ProgressCallback) -> Export:
    """Return the export of `served`, with heads adapted to the site's usable labels."""
    export, configuration = served.export, served.configuration
    configuration.policy.check_encoder(export.definition)
    for name, reason in served.unusable_labels.items():
        warnings.warn(f"task {name} is not adapted: {reason}", stacklevel=2)
    tasks = served.select_usable_tasks()
    if served.unusable_labels and not served.has_labels(tasks):
        return export
    try:
        dataset = served.load_dataset(state, tasks, uses_cache=True)
    except DataError as error:
        raise DataError(f"cannot adapt the heads: {error}. An export with --shared reads no data") from error
    return adapt_export(
        replace(export, rules=dataset.rules),
        dataset,
        device=configuration.resources.device,
        report_progress=report_progress,
    )
