"""A version as this site uses it. `serve`, `approve`, `export`, `compare` and `monitor` all start here."""

import contextlib
import warnings
from collections.abc import Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Literal, get_args

from mtfed.data.dataset import SiteDataset, load_site_dataset, load_unlabelled_dataset, read_site_rules
from mtfed.data.labels.derived.records import find_definition_conflicts
from mtfed.data.meds import directory as layout
from mtfed.data.rules.records import RULES_FILE, MappingRecord
from mtfed.model.inference.export import SUMMARY_FILE_NAME, Export, load_export
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.errors import DataError, DataWarning, MtfedError
from mtfed.protocol.learning import TaskSettings
from mtfed.runtime.event_loops import run_in_new_loop
from mtfed.site.activity import read_activity
from mtfed.site.commands.tags import fetch_tagged_version
from mtfed.site.configuration import SiteConfiguration
from mtfed.site.data_access import DataAccess, create_read_policy
from mtfed.site.schema_history import (
    SchemaHistory,
    read_schema_history,
    record_accepted_mapping,
    record_schema,
)
from mtfed.site.state import SiteState
from mtfed.site.versions.retained import read_retained_version

Deployment = Literal["approved", "adapted", "shared"]
"""The last two follow the tag."""


@dataclass(frozen=True, kw_only=True)
class ServedModel:
    export: Export
    """The epoch, the version, the weights, the schema and the tasks, with the rules and the mapping."""
    configuration: SiteConfiguration
    access: DataAccess
    has_data: bool = True
    """Without its data directory, the site's rules are those that were stored with the export."""
    pinned_lines: tuple[MappingRecord, ...] = ()
    """Those of the mapping that replace lines of code_mapping.csv."""
    unchecked_codes: tuple[str, ...] = ()
    """The local codes whose edited conversion has not been checked against the data."""
    unusable_labels: Mapping[str, str]
    """By task, why the site's labels are not those that the version predicts."""

    def list_warnings(self) -> list[str]:
        directory, messages = self.configuration.data_directory, []
        if not self.has_data:
            messages.append(f"{directory} has no events, so the rules that were stored with the export apply")
        if self.unchecked_codes:
            messages.append(
                f"{', '.join(map(repr, self.unchecked_codes))} keep their former conversion, or are refused, "
                f"until the site's data confirms the current {layout.MAPPING_FILE}, or a version that was "
                "trained with it is served; see `mtfed site check` and docs/serving.md"
            )
        return messages

    def select_usable_tasks(self) -> dict[str, TaskSettings]:
        """Return the allowed tasks whose labels, if the site has any, are those that the version predicts."""
        tasks = self.configuration.policy.select_tasks(self.export.manifest.settings.tasks)
        return {name: task for name, task in tasks.items() if name not in self.unusable_labels}

    def has_labels(self, tasks: Mapping[str, TaskSettings]) -> bool:
        return any(layout.list_label_files(self.access.directory, name) for name in tasks)

    def load_dataset(
        self, state: SiteState, tasks: Mapping[str, TaskSettings], *, uses_cache: bool
    ) -> SiteDataset:
        """Load the training and validation rows for some of `select_usable_tasks`."""
        return load_site_dataset(
            self.access.directory,
            features=self.export.definition.features,
            tasks=tasks,
            cache_directory=state.cache_directory if uses_cache and not self.pinned_lines else None,
            rules_path=state.rules_path,
            pinned_lines=self.pinned_lines,
            policy=replace(self.access.policy, isolates_subjects=False),  # Training uses its proposed rules.
            replaces_cache=False,
        )


def get_export_directory(state: SiteState, tag: str, deployment: Deployment) -> Path:
    # A case-insensitive file system would confuse two tags, but not their hashes.
    return state.directory / "serving" / f"{deployment}-{hash_bytes(tag.encode())[:16]}"


def find_deployed_directory(state: SiteState, tag: str) -> Path | None:
    """Return the approved export of `tag`, or else the newest of those that follow it."""
    approved, *others = (
        get_export_directory(state, tag, name) / SUMMARY_FILE_NAME for name in get_args(Deployment)
    )
    paths = [approved] if approved.exists() else filter(Path.exists, others)
    path = max(paths, key=lambda path: path.stat().st_mtime, default=None)
    return path.parent if path else None


def read_shared_export(state: SiteState, *, tag: str | None, is_offline: bool = False) -> Export:
    """Return the site's version, or that of `tag`, which the coordinator confirms unless `is_offline`."""
    version = None if tag is None or is_offline else run_in_new_loop(fetch_tagged_version(state, tag))
    record, manifest, model = read_retained_version(state, tag=tag, tagged_version=version)
    definition = state.read_definition().apply_specification(model.specification)
    return Export(definition, manifest, model, manifest_hash=record.manifest_hash)


def read_served_model(
    state: SiteState, tag: str | None, *, is_offline: bool, prefers_deployed: bool = False
) -> ServedModel:
    """Resolve the version that has `tag`, or with `prefers_deployed` the export that is served for it."""
    directory = None if tag is None else find_deployed_directory(state, tag)
    if directory and prefers_deployed:
        export = load_export(directory)
    else:
        export = read_shared_export(state, tag=tag, is_offline=is_offline)
        with contextlib.suppress(MtfedError):  # Its mapping can be older than the site's `SchemaHistory`.
            if directory and (deployed := load_export(directory)).definition == export.definition:
                export = replace(export, site_mapping=deployed.site_mapping)
    served = resolve_served_model(state, export, checks_mapping=True)
    for message in served.list_warnings():
        warnings.warn(message, DataWarning, stacklevel=2)
    return served


def resolve_served_model(state: SiteState, export: Export, *, checks_mapping: bool = False) -> ServedModel:
    """Return `export` with the site's current rules, and the mapping and the labels that fit its version.

    With `checks_mapping`, an edited conversion is first checked against the site's data, which reads it all.
    """
    configuration = state.read_configuration()
    if not (configuration.data_directory / layout.EVENTS_DIRECTORY).exists():
        if export.rules is None:
            raise DataError(
                f"cannot read the site's rules and mapping, because {configuration.data_directory} has no "
                f"directory {layout.EVENTS_DIRECTORY}/. An export with --shared reads no data"
            )
        access = DataAccess(configuration.data_directory, create_read_policy(configuration.policy))
        return ServedModel(
            export=export, configuration=configuration, access=access, has_data=False, unusable_labels={}
        )
    access, features = DataAccess.from_site(state, configuration), export.definition.features
    rules = read_site_rules(access.directory, state.rules_path, access.local_policy)
    history = _read_history(state)
    history = history or SchemaHistory(features=features, tasks=dict(export.manifest.settings.tasks))
    pinned = history.pin_lines(export.manifest, features, rules.mapping, export.site_mapping)
    if pinned.unchecked_codes and checks_mapping:
        check_mapping(state.directory)
        return resolve_served_model(state, export)
    tasks = configuration.policy.select_tasks(export.manifest.settings.tasks)
    wrong_labels = {name: text for name, text in read_activity(state).wrong_labels.items() if name in tasks}
    former_heads = {
        name: "the version's head was still fitted to the task's former definition"
        for name, head in export.manifest.heads.items()
        if name in tasks and "definition" in (head.mismatches or ())
    }
    return ServedModel(
        export=replace(export, rules=pinned.apply_lines(rules)),
        configuration=configuration,
        access=access,
        pinned_lines=tuple(pinned.lines),
        unchecked_codes=tuple(pinned.unchecked_codes),
        unusable_labels=wrong_labels
        | former_heads
        | find_definition_conflicts(access.directory, tasks, history.tasks),
    )


def list_source_paths(state: SiteState, data_directory: Path) -> list[Path]:
    """List the files on which the inputs of a result of `resolve_served_model` depend."""
    paths = [state.configuration_path, state.rules_path, state.schema_history_path]
    return paths + list_reading_paths(data_directory)


def list_reading_paths(data_directory: Path) -> list[Path]:
    names = (
        layout.MAPPING_FILE,
        RULES_FILE,
        layout.IMPORT_FILE,
        layout.METADATA_FILE,
        layout.EVENTS_DIRECTORY,
    )
    return [data_directory / name for name in names]


def _read_history(state: SiteState) -> SchemaHistory | None:
    """Until the running site has written the file, its installed version has the latest schema and tasks."""
    if history := read_schema_history(state):
        return history
    try:
        export = read_shared_export(state, tag=None)
    except MtfedError:
        return None
    return SchemaHistory(features=export.definition.features, tasks=dict(export.manifest.settings.tasks))


def check_mapping(state_directory: Path) -> None:
    """Accept the mapping if the data fits the latest schema with it, as the running site does."""
    state = SiteState(state_directory)
    if (history := _read_history(state)) is None:
        return
    configuration = state.read_configuration()
    with contextlib.suppress(DataError):
        access = DataAccess.from_site(state, configuration)
        dataset = load_site_dataset(
            access.directory,
            features=history.features,
            tasks=history.tasks,
            cache_directory=state.cache_directory,
            rules_path=state.rules_path,
            policy=access.policy,
            replaces_cache=False,
        )
        if not dataset.training.row_count:
            rows = load_unlabelled_dataset(
                access.directory, features=history.features, policy=access.local_policy, rules=dataset.rules
            )
            dataset = replace(dataset, training=rows)
        if read_schema_history(state) is None:
            record_schema(state, history.features, history.tasks)
        record_accepted_mapping(state, history.features, dataset)
