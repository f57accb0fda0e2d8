"""What a model card states about one version. It is also the content of `metrics.json`."""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from datetime import UTC, datetime
from typing import Literal

from msgspec import UNSET, UnsetType

from mtfed.protocol.base import Struct
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.manifest import Manifest
from mtfed.reporting.count_metrics import OutputMetrics, estimate_metrics
from mtfed.tasks import create_task_type


class TaskCard(Struct, frozen=True, kw_only=True):
    settings: TaskSettings
    state: str
    """`HeadRecord.state`"""
    changed_version: int
    member_count: int | None = None
    """The sites that trained the task at the time of the evaluation."""
    pending_site_count: int = 0
    """Those that had not yet downloaded the version."""
    held_out: dict[str, OutputMetrics] = {}
    """By output. It is empty without an evaluation, and if the task missed its quorum in that round."""
    earlier_evaluation_version: int | UnsetType = UNSET
    """The version whose manifest has the task's counts, if the last evaluation got none."""


class ModelCard(Struct, frozen=True, kw_only=True):
    format_version: Literal[1, 2] = 2
    """Version 2 has the optional keys `omission` and `earlier_evaluation_version`."""
    federation: str
    version: int
    tags: tuple[str, ...]
    model_hash: str
    committed_at: datetime | None
    encoder: str
    parameter_count: int
    code_count: int
    evaluation_version: int | None
    """The version whose manifest has the counts. None if the version has not been evaluated."""
    evaluated_at: datetime | None
    tasks: dict[str, TaskCard]


async def find_evaluation_version(
    latest: Manifest, version: int, get_manifest: Callable[[int], Awaitable[Manifest]]
) -> int | None:
    """Return the version whose manifest has the last evaluation of `version`.

    An index has only the last entries. The manifest of its oldest one has the index of those before.
    """
    manifest = latest
    while version not in (versions := manifest.evaluation_index.manifest_versions):
        if not version < (oldest := min(versions.values(), default=0)) < manifest.version:
            return None
        manifest = await get_manifest(oldest)
    return versions[version]


async def list_evaluation_manifests(
    latest: Manifest, manifest: Manifest, get_manifest: Callable[[int], Awaitable[Manifest]]
) -> list[Manifest]:
    """Return those that evaluate the version of `manifest`, newest first, until each task has counts."""
    manifests: list[Manifest] = []
    tasks = {name for name, head in manifest.heads.items() if head.changed_version}
    while (version := await find_evaluation_version(latest, manifest.version, get_manifest)) is not None:
        manifests.append(await get_manifest(version))
        if not (tasks := {name for name in tasks if not _has_counts(manifests[-1], name)}):
            break
        latest = await get_manifest(version - 1)
    return manifests


def _has_counts(manifest: Manifest, task: str) -> bool:
    outputs = manifest.evaluation.tasks.get(task, ()) if manifest.evaluation else ()
    return any(output.site_count for output in outputs)


def create_model_card(
    definition: Definition,
    manifest: Manifest,
    evaluation_manifests: Sequence[Manifest],
    *,
    tags: Mapping[str, int],
    commit_times: Mapping[int, float | None],
) -> ModelCard:
    """`commit_times` has the Unix time of `manifest` and of the last evaluation, by version."""
    times = {version: datetime.fromtimestamp(time, UTC) for version, time in commit_times.items() if time}
    evaluation_manifest = next(iter(evaluation_manifests), None)
    tasks = {}
    for name, settings in sorted(manifest.settings.tasks.items()):
        head, task_type = manifest.heads[name], create_task_type(settings)
        source = next((item for item in evaluation_manifests if _has_counts(item, name)), evaluation_manifest)
        evaluation = source and (source.evaluation or None)
        outputs = evaluation.tasks.get(name, ()) if evaluation and head.changed_version else ()
        output_type = create_task_type(task_type.output_settings)
        titles = [f"{name}: {text}" for text in task_type.output_titles] or [name]
        tasks[name] = TaskCard(
            settings=settings,
            state=head.state if head.changed_version else "untrained",
            changed_version=head.changed_version,
            member_count=evaluation.member_counts.get(name, 0) if evaluation else None,
            pending_site_count=outputs[0].pending_site_count if outputs else 0,
            held_out={
                title: estimate_metrics(counts, output_type.settings, is_continuous=output_type.is_continuous)
                for title, counts in zip(titles, outputs, strict=False)
            },
            earlier_evaluation_version=source.version
            if source and source is not evaluation_manifest
            else UNSET,
        )
    return ModelCard(
        federation=definition.name,
        version=manifest.version,
        tags=tuple(sorted(tag for tag, version in tags.items() if version == manifest.version)),
        model_hash=manifest.model_hash,
        committed_at=times.get(manifest.version),
        encoder=definition.encoder,
        parameter_count=definition.layout.parameter_count,
        code_count=len(definition.features),
        evaluation_version=evaluation_manifest.version if evaluation_manifest else None,
        evaluated_at=times.get(evaluation_manifest.version) if evaluation_manifest else None,
        tasks=tasks,
    )
