"""Deriving a site's labels from the task definitions that its policy accepts."""

import contextlib
from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

from mtfed.data.labels.derived.derivation import Results, derive_labels
from mtfed.data.labels.derived.records import DerivationRecord, has_own_labels, read_derivation
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, read_rules
from mtfed.protocol.base import Digest
from mtfed.protocol.errors import ConfigurationError, DataError, StorageError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.site_api import ExclusionReason
from mtfed.protocol.task_definitions.documents import hash_definition
from mtfed.protocol.task_definitions.federation import find_type_conflict
from mtfed.site.configuration import SiteConfiguration
from mtfed.site.data_access import DataAccess
from mtfed.site.state import SiteState
from mtfed.storage.files import create_directory, write_atomically

_ADVICE = "review `mtfed site definitions`"


@dataclass(frozen=True)
class DerivationOutcome:
    exclusions: dict[str, tuple[ExclusionReason, str]] = field(default_factory=dict)
    """By task, the reason that is sent and the explanation that is not."""
    warnings: list[str] = field(default_factory=list)


def store_definition(state: SiteState, text: str) -> None:
    create_directory(state.task_definitions_directory)
    write_atomically(_get_definition_path(state, hash_definition(text)), text.encode())


def _get_definition_path(state: SiteState, key: Digest) -> Path:
    """The file also shows that the site has once accepted the definition."""
    return state.task_definitions_directory / f"{key}.json"


def _read_accepted_text(state: SiteState, key: Digest, record: DerivationRecord | None) -> str | None:
    path = _get_definition_path(state, key)
    texts = [record.definition if record else "", path.read_text("utf-8", "replace") if path.exists() else ""]
    text = next((text for text in texts if hash_definition(text) == key), None)
    if text and not path.exists():
        with contextlib.suppress(StorageError):  # The next load tries again.
            store_definition(state, text)
    return text


def _find_derivation(directory: Path, name: str, task: TaskSettings) -> DerivationRecord | None:
    try:
        return read_derivation(directory, name)
    except DataError:
        if task.definition:
            raise
        return None  # Another tool may keep a file of that name beside its labels.


def derive_site_labels(
    state: SiteState, configuration: SiteConfiguration, tasks: Mapping[str, TaskSettings]
) -> DerivationOutcome:
    """Bring the derived labels of the allowed `tasks` in line with the policy. Own label files stay."""
    access, policy = DataAccess.from_site(state, configuration), configuration.policy
    outcome, texts, local_tasks = DerivationOutcome(), dict[str, str](), set[str]()
    for name, task in policy.select_tasks(tasks).items():
        record = _find_derivation(access.directory, name, task)
        # Labels of a federation's definition need its acceptance also after the task has lost it.
        key = task.definition or (
            record and _get_definition_path(state, record.hash).exists() and record.hash
        )
        if not key:
            if record and not record.satisfies_policy(access.policy):
                texts[name] = record.definition
                local_tasks.add(name)
            continue
        text = (
            _read_accepted_text(state, key, record) if policy.accepted_definitions.get(name) == key else None
        )
        if has_own_labels(access.directory, name):
            outcome.warnings.append(f"task {name} has a definition, but the site's own labels/{name} is used")
        elif text and (conflict := find_type_conflict(task, text)):
            outcome.exclusions[name] = ExclusionReason.DEFINITION_MISMATCH, f"its definition {conflict}"
        elif text:
            texts[name] = text
        elif record and record.hash != key:
            explanation = f"its labels are those of another definition than the federation's; {_ADVICE}"
            outcome.exclusions[name] = ExclusionReason.DEFINITION_MISMATCH, explanation
        else:
            advice = _ADVICE if task.definition else f"to use its labels, add {key} to accepted_definitions"
            explanation = f"the site has not accepted its definition; {advice}"
            outcome.exclusions[name] = ExclusionReason.UNACCEPTED_DEFINITION, explanation
    for name, result in _derive_or_reuse_labels(state, access, texts, outcome).items():
        if isinstance(result, DataError):
            outcome.exclusions[name] = ExclusionReason.UNDERIVABLE_LABELS, str(result)
            continue
        outcome.warnings.extend(f"task {name}: {text}" for text in result.list_held_out_errors())
        if name not in local_tasks:
            _check_absent_codes(name, result, access.policy, outcome)
    return outcome


def _derive_or_reuse_labels(
    state: SiteState, access: DataAccess, texts: Mapping[str, str], outcome: DerivationOutcome
) -> Results:
    """If the directory cannot be written, keep the stored labels that fit the rules and the policy."""
    directory, policy = access.directory, access.policy
    stated = (read_rules(state.rules_path) or DataRules()).stated
    site_rules = None if stated == StatedRules() else stated
    try:
        return derive_labels(directory, texts, policy=policy, site_rules=site_rules)
    except (StorageError, ConfigurationError, PermissionError) as error:
        option = (
            " --isolate-subjects"
            if policy.isolates_subjects
            else " --isolate-held-out" * policy.isolates_held_out
        )
        message = (
            f"the site cannot derive labels: {error}. Run `mtfed data label{option}` as a user who may "
            f"write {directory}"
        )
    if site_rules:
        message += f", after moving the rules that {state.rules_path} states to its {RULES_FILE}"
    outcome.warnings.append(message)
    results: Results = {}
    for name, text in texts.items():
        record = read_derivation(directory, name)
        is_current = record and (record.definition, record.site_rules or None) == (text, site_rules)
        results[name] = (
            record if record and is_current and record.satisfies_policy(policy) else DataError(message)
        )
    return results


def _check_absent_codes(
    name: str, record: DerivationRecord, policy: ReadPolicy, outcome: DerivationOutcome
) -> None:
    """An absent code excludes no task if that would show an event of a subject whom `policy` isolates."""
    if not (absent := record.list_absent_predicates()):
        return
    message = f"no event has a code of {', '.join(absent)}; map the local codes to those of its definition"
    if policy.isolates_subjects:
        is_excluded = False
    elif policy.isolates_held_out:  # `label_count` includes the held-out subjects.
        is_excluded = bool(record.isolates_held_out) and record.has_impossible_outcome()
    else:
        is_excluded = record.has_impossible_outcome() or not record.label_count
    if is_excluded:
        outcome.exclusions[name] = ExclusionReason.UNDERIVABLE_LABELS, message
    else:
        outcome.warnings.append(f"task {name}: {message}")
