"""Writing the labels of some definitions, in one pass over the event files that have changed."""

import dataclasses
from collections.abc import Mapping
from datetime import datetime, timedelta
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.data.labels.derived.parts import (
    LastTimes,
    PartReader,
    compute_events_fingerprint,
    compute_reading_key,
    list_parts,
)
from mtfed.data.labels.derived.predicates import CodeFilter
from mtfed.data.labels.derived.records import (
    DerivationRecord,
    PartRecord,
    has_own_labels,
    list_derived_tasks,
    read_derivation,
)
from mtfed.data.labels.derived.task_labels import TaskLabels
from mtfed.data.legacy import migrate_directory
from mtfed.data.meds import directory as layout
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.rules.records import StatedRules
from mtfed.data.store.updates import Update, stage_update
from mtfed.protocol.base import encode
from mtfed.protocol.errors import DataError
from mtfed.protocol.task_definitions.documents import hash_definition
from mtfed.runtime.progress import ProgressCallback, ignore_progress

_LOCK_TIMEOUT_SECONDS = 20.0

Results = dict[str, DerivationRecord | DataError]
"""By task. A task with an error keeps its earlier labels."""


def refresh_labels(
    directory: Path, report_progress: ProgressCallback = ignore_progress, *, policy: ReadPolicy = UNRESTRICTED
) -> Results:
    """Derive each task that has a stored definition again. It keeps its isolation and its site's rules."""
    records = {
        task: record for task in list_derived_tasks(directory) if (record := read_derivation(directory, task))
    }
    groups: dict[tuple[ReadPolicy, bytes], dict[str, str]] = {}
    for task, item in records.items():
        task_policy = ReadPolicy(
            isolates_subjects=item.isolates_subjects or policy.isolates_subjects,
            isolates_held_out=bool(item.isolates_held_out) or policy.isolates_held_out,
        )
        groups.setdefault((task_policy, encode(item.site_rules or None)), {})[task] = item.definition
    results: Results = {}
    for (task_policy, _), texts in groups.items():
        first = records[next(iter(texts))]
        results |= derive_labels(
            directory,
            texts,
            policy=task_policy,
            site_rules=first.site_rules or None,
            report_progress=report_progress,
        )
    return results


def derive_labels(
    directory: Path,
    definitions: Mapping[str, str],
    *,
    policy: ReadPolicy = UNRESTRICTED,
    site_rules: StatedRules | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> Results:
    """`definitions` has each task's canonical text. If all labels are current, it takes no lock."""
    if not definitions:
        return {}
    if own_tasks := [task for task in definitions if has_own_labels(directory, task)]:
        raise DataError(
            f"{directory} has its own labels of task {own_tasks[0]}; move labels/{own_tasks[0]} away to "
            "derive them instead"
        )
    if policy.isolates_subjects:  # That covers the held-out subjects.
        policy = dataclasses.replace(policy, isolates_held_out=False)
    tasks = _list_derivations(directory, definitions, policy, site_rules)
    if any(task.is_outdated for task in tasks):
        migrate_directory(directory)
        with stage_update(directory, timeout_seconds=_LOCK_TIMEOUT_SECONDS) as update:
            tasks = _list_derivations(directory, definitions, policy, site_rules)
            outdated = [task for task in tasks if task.is_outdated]
            reader = PartReader(update, site_rules, policy)
            _derive_tasks(update, outdated, reader, report_progress)
    return {task.name: task.error or task.record for task in tasks}


def _list_derivations(
    directory: Path, definitions: Mapping[str, str], policy: ReadPolicy, site_rules: StatedRules | None
) -> list[TaskLabels]:
    held_out_ids = MedsReader(directory, policy).isolated_ids
    fingerprint = compute_events_fingerprint(directory, layout.list_event_files(directory), held_out_ids)
    record = DerivationRecord(
        format_version=2 if site_rules or policy.isolates_held_out else 1,
        hash="",
        definition="",
        isolates_subjects=policy.isolates_subjects,
        isolates_held_out=policy.isolates_held_out or UNSET,
        reading_key=compute_reading_key(directory, site_rules),
        site_rules=site_rules or UNSET,
        events_fingerprint=fingerprint,
        data_end=None,
        parts={},
    )
    return [
        TaskLabels(directory, task, replace(record, hash=hash_definition(text), definition=text, parts={}))
        for task, text in definitions.items()
    ]


def _derive_tasks(
    update: Update, tasks: list[TaskLabels], reader: PartReader, report_progress: ProgressCallback
) -> None:
    parts, future_time = list_parts(update, reader.held_out_ids), datetime.now() + timedelta(days=1)
    last_times = dict.fromkeys(parts, LastTimes())
    if censored := [task for task in tasks if task.needs_data_end]:
        known = {
            key: LastTimes(part.last_time, part.held_out_last_time)
            for task in censored
            for key, part in task.record.parts.items()
        }
        for key, part in parts.items():
            last_times[key] = known[key] if key in known else reader.find_last_times(part.paths, future_time)
    for task in tasks:
        task.select_parts(last_times)
    codes = CodeFilter((task.definition for task in tasks), reader.mapping)
    keys = [key for key in parts if any(key not in task.record.parts for task in tasks)]
    for index, key in enumerate(keys):
        pending = [task for task in tasks if key not in task.record.parts]
        for task in pending:
            times = last_times[key] if task.needs_data_end else LastTimes()
            task.record.parts[key] = PartRecord(file_index=parts[key].file_index, **times._asdict())
        for is_held_out, events in reader.iterate_events(parts[key].paths, codes):
            for task in (task for task in pending if not task.error):
                try:
                    task.add_events(key, events, future_time, is_held_out=is_held_out)
                except DataError as error:
                    if is_held_out:
                        task.record.parts[key] = replace(task.record.parts[key], held_out_error=str(error))
                    else:
                        task.error = error
        report_progress("Deriving labels", index + 1, len(keys))
    for task in (task for task in tasks if not task.error):
        task.stage_files(update, parts, reader.zone)
