"""Judging P4 from the sites' assignments and the rebuilt models. The quorum rule is restated here."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from mtfed.codec import Vector
from mtfed.codec.linear_paths import BIAS_INDEX, FILTER_COUNT, WEIGHT_INDEXES
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.site_api import REGISTER_TASKS
from mtfed.simulation.history.events import Event, Request, Response
from mtfed.simulation.history.observer import Observation, RebuiltVersion


def list_head_sites(manifest: Manifest, task: str) -> list[str]:
    return [update.receipt.site_id for update in manifest.updates if task in update.receipt.summary.tasks]


def _list_member_tasks(events: Sequence[Event]) -> dict[int, dict[str, set[str]]]:
    """Return the assigned tasks by round and site. An exclusion counts from the site's next round."""
    assigned: dict[int, dict[str, set[str]]] = defaultdict(dict)
    last_rounds: dict[str, int] = {}
    excluded_tasks: dict[str, set[str]] = defaultdict(set)
    for event in events:
        site_id = event.client
        if isinstance(event, Response) and event.assignment:
            last_rounds[site_id] = event.assignment.round_number
            assigned[last_rounds[site_id]][site_id] = set(event.assignment.tasks)
        elif isinstance(event, Request) and event.path == REGISTER_TASKS.path:
            excluded_tasks[site_id] = set(event.excluded_tasks)
        else:
            continue
        if last_round := last_rounds.get(site_id):
            assigned[last_round + 1][site_id] = assigned[last_round][site_id] - excluded_tasks[site_id]
    return assigned


def check_quorums(events: Sequence[Event], observation: Observation) -> Iterator[str]:
    """A head changes only at its quorum, and a round is either committed or refused."""
    assigned = _list_member_tasks(events)
    # The sites that were assigned a task so far are a lower bound of those that registered it.
    members: dict[str, set[str]] = {}
    previous_round = 0
    lagging_tasks: set[str] = set()  # Their heads have missed a version that changed the model.
    for parent, version in itertools.pairwise(observation.versions):
        manifest = version.manifest
        for round_number in range(previous_round + 1, manifest.round_number + 1):
            members |= assigned[round_number]
        members = {site_id: tasks for site_id, tasks in members.items() if tasks}
        previous_round = manifest.round_number
        site_counts = Counter(task for tasks in members.values() for task in tasks)
        encoder_quorum = manifest.settings.encoder_quorum or math.ceil(len(members) / 2)
        if manifest.updates if manifest.is_migration else len(manifest.updates) < encoder_quorum:
            yield f"version {manifest.version} has {len(manifest.updates)} updates of {len(members)} sites"
        has_model_changed = version.model_hash != parent.model_hash
        yield from _check_challenger(parent, version)
        for task, head in manifest.heads.items():
            if has_model_changed and (head.is_stale or manifest.is_migration):
                lagging_tasks.add(task)
            if manifest.is_migration and not head.changed_version and not head.is_stale:
                continue  # A new encoder starts with untrained heads, as version 0 does.
            subject = f"the {task} head of version {manifest.version}"
            default_quorum = max(2, min(math.ceil(2 * site_counts[task] / 3), 30))
            quorum = max(head.quorum, manifest.settings.tasks[task].quorum or default_quorum)
            update_count = len(list_head_sites(manifest, task))
            before, after = (
                item.vector_hashes if manifest.is_migration else item.head_hashes
                for item in (parent, version)
            )
            is_changed = after[task] != before.get(task, after[task])
            if manifest.is_migration and not _is_path_migrated(parent, version, task):
                yield f"the migration changes the linear path of {subject}"
            is_withheld = any(task not in answer.summary.tasks for answer in manifest.answers or ())
            is_outdated = bool(head.is_outdated) and not has_model_changed and task in lagging_tasks
            is_outdated &= not version.has_challenger  # The updates are then the challenger's.
            is_below_minimum = is_withheld and bool(head.is_below_minimum)
            if head.is_stale != (update_count < quorum or is_below_minimum or is_outdated):
                yield f"{subject} has {update_count} updates, quorum {quorum} and is_stale={head.is_stale}"
            if (head.is_stale or update_count < quorum) and (is_changed or head.site_weights):
                yield f"{subject} changed with {update_count} updates, below its quorum of {quorum}"
            if head.is_stale and version.has_challenger and not _is_kept_in_challenger(parent, version, task):
                yield f"{subject} is stale, but changed in the challenger"
            if head.is_stale != (task in version.record.stale_tasks):
                yield f"{subject} has different stale marks in its manifest and its record"
    for result in observation.rounds:
        if (result.version is None) == (result.refusal_hash is None):
            yield f"round {result.round_number} is not exactly one of committed and refused"


def _check_challenger(parent: RebuiltVersion, version: RebuiltVersion) -> Iterator[str]:
    """The served model does not change while a challenger trains."""
    if version.has_challenger and (
        version.encoder_hash != parent.encoder_hash
        or any(parent.head_hashes.get(task, digest) != digest for task, digest in version.head_hashes.items())
    ):
        yield f"version {version.manifest.version} changes the served model beside its challenger"
    may_start = version.starts_challenger or version.manifest.is_migration
    if version.has_challenger and not parent.has_challenger and not may_start:
        yield f"version {version.manifest.version} starts a challenger outside of a cycle's first round"


def _is_kept_in_challenger(parent: RebuiltVersion, version: RebuiltVersion, task: str) -> bool:
    """A challenger starts without heads, or as a copy of the served model. A migration maps them."""
    hashes = version.challenger_head_hashes
    if version.manifest.is_migration:
        return True
    if version.starts_challenger:
        return hashes.get(task) in (None, version.head_hashes[task])
    return hashes.get(task) == parent.challenger_head_hashes.get(task)


def _is_path_migrated(parent: RebuiltVersion, version: RebuiltVersion, task: str) -> bool:
    """A code keeps its weights. A new one has zeros or, if it was renamed, those of a removed one."""
    before, after = parent.path_rows.get(task), version.path_rows.get(task)
    if before is None or after is None:
        return before is after
    old_weights, new_weights = _split_weights(parent, before), _split_weights(version, after)
    unused = Counter(weights for code, weights in old_weights.items() if code not in new_weights)
    added = Counter(weights for code, weights in new_weights.items() if code not in old_weights)
    return (
        before[BIAS_INDEX:].tobytes() == after[BIAS_INDEX:].tobytes()
        and all(old_weights.get(code, weights) == weights for code, weights in new_weights.items())
        and not any(map(any, added - unused))
    )


def _split_weights(version: RebuiltVersion, row: Vector) -> dict[str, bytes]:
    weights = row[WEIGHT_INDEXES].reshape(-1, FILTER_COUNT)
    return {code: values.tobytes() for code, values in zip(version.codes, weights, strict=True)}
