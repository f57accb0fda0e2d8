"""`mtfed site export`: a version that the site has retained. Only a tag needs the coordinator."""

from dataclasses import replace
from pathlib import Path

from mtfed.data.dataset import SiteDataset, load_site_dataset, read_site_rules
from mtfed.data.legacy import resolve_directory
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.model.inference.adaptation import adapt_export
from mtfed.model.inference.export import Export, write_export
from mtfed.protocol.errors import DataError
from mtfed.runtime.event_loops import run_in_new_loop
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.site.commands.tags import fetch_tagged_version
from mtfed.site.configuration import SiteConfiguration
from mtfed.site.state import SiteState
from mtfed.site.versions.retained import read_retained_version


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
    export = read_shared_export(state, tag=tag, is_offline=is_offline)
    if not is_shared:
        export = adapt_site_export(state, export, report_progress)
    write_export(output_directory, export)
    return export


def adapt_site_export(state: SiteState, export: Export, report_progress: ProgressCallback) -> Export:
    """Return `export` with the site's rules, and with heads adapted to its data."""
    configuration = state.read_configuration()
    configuration.policy.check_encoder(export.definition)
    dataset = _load_adaptation_dataset(state, configuration, export)
    return adapt_export(
        replace(export, rules=dataset.rules),
        dataset,
        device=configuration.resources.device,
        report_progress=report_progress,
    )


def add_site_rules(state: SiteState, export: Export) -> Export:
    """Return `export` with the rules and the mapping by which the site reads its events."""
    directory = resolve_directory(state.read_configuration().data_directory)
    return replace(export, rules=read_site_rules(directory, state.rules_path, UNRESTRICTED))


def read_shared_export(state: SiteState, *, tag: str | None, is_offline: bool = False) -> Export:
    """Return the site's version, or that of `tag`, which the coordinator confirms unless `is_offline`."""
    version = None if tag is None or is_offline else run_in_new_loop(fetch_tagged_version(state, tag))
    record, manifest, model = read_retained_version(state, tag=tag, tagged_version=version)
    definition = state.read_definition().apply_specification(model.specification)
    return Export(definition, manifest, model, manifest_hash=record.manifest_hash)


def _load_adaptation_dataset(
    state: SiteState, configuration: SiteConfiguration, export: Export
) -> SiteDataset:
    """A large site's feature cache is used, unless it is that of another schema or policy."""
    tasks, policy = (
        export.manifest.settings.tasks,
        ReadPolicy(allowed_tasks=configuration.policy.allowed_tasks),
    )
    try:
        return load_site_dataset(
            configuration.data_directory,
            features=export.definition.features,
            tasks=tasks,
            cache_directory=state.cache_directory,
            rules_path=state.rules_path,
            policy=policy,
            replaces_cache=False,
        )
    except DataError as error:
        raise DataError(f"cannot adapt the heads: {error}. An export with --shared reads no data") from error
