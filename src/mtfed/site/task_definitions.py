"""Deriving a site's labels from the task definitions that its policy accepts."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from mtfed.data.labels.derived.derivation import Results, derive_labels
from mtfed.data.labels.derived.records import DerivationRecord, has_own_labels, read_derivation
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, read_rules
from mtfed.protocol.base import Digest
from mtfed.protocol.errors import ConfigurationError, DataError, StorageError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.site_api import ExclusionReason
from mtfed.protocol.task_definitions.documents import hash_definition
from mtfed.protocol.task_definitions.federation import find_type_conflict
from mtfed.site.configuration import SiteConfiguration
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
    write_atomically(state.task_definitions_directory / f"{hash_definition(text)}.json", text.encode())


def _read_accepted_text(state: SiteState, key: Digest, record: DerivationRecord | None) -> str | None:
    path = state.task_definitions_directory / f"{key}.json"
    texts = [record.definition if record else "", path.read_text("utf-8", "replace") if path.exists() else ""]
    return next((text for text in texts if hash_definition(text) == key), None)


def derive_site_labels(
    state: SiteState, configuration: SiteConfiguration, tasks: Mapping[str, TaskSettings]
) -> DerivationOutcome:
    """Bring the labels of the allowed `tasks` that have a definition up to date. Own label files stay."""
    directory, policy, outcome = configuration.data_directory, configuration.policy, DerivationOutcome()
    texts, stored = dict[str, str](), dict[str, DerivationRecord | None]()
    for name, task in policy.select_tasks(tasks).items():
        if not (key := task.definition):
            continue
        record = stored[name] = read_derivation(directory, name)
        text = (
            _read_accepted_text(state, key, record) if policy.accepted_definitions.get(name) == key else None
        )
        if has_own_labels(directory, name):
            outcome.warnings.append(f"task {name} has a definition, but the site's own labels/{name} is used")
        elif text and (conflict := find_type_conflict(task, text)):
            outcome.exclusions[name] = ExclusionReason.DEFINITION_MISMATCH, f"its definition {conflict}"
        elif text:
            texts[name] = text
        elif record and record.hash != key:
            explanation = f"its labels are those of another definition than the federation's; {_ADVICE}"
            outcome.exclusions[name] = ExclusionReason.DEFINITION_MISMATCH, explanation
        else:
            explanation = f"the site has not accepted its definition; {_ADVICE}"
            outcome.exclusions[name] = ExclusionReason.UNACCEPTED_DEFINITION, explanation
    is_isolated = policy.privacy_budget is not None
    stated = (read_rules(state.rules_path) or DataRules()).stated
    site_rules = None if stated == StatedRules() else stated
    results: Results = {}
    try:
        results = derive_labels(directory, texts, isolates_subjects=is_isolated, site_rules=site_rules)
    except (StorageError, ConfigurationError, PermissionError) as error:
        command = "mtfed data label" + " --isolate-subjects" * is_isolated
        message = (
            f"the site cannot derive labels: {error}. Run `{command}` as a user who may write {directory}"
        )
        if site_rules:
            message += f", after moving the rules that {state.rules_path} states to its {RULES_FILE}"
        for name, text in texts.items():
            record = stored[name]
            record = record if record and (record.site_rules or None) == site_rules else None
            is_usable = record and record.definition == text and record.isolates_subjects >= is_isolated
            results[name] = record if record and is_usable else DataError(message)
        outcome.warnings.append(message)
    for name, result in results.items():
        _check_result(name, result, outcome, is_isolated=is_isolated)
    return outcome


def _check_result(
    name: str, result: DerivationRecord | DataError, outcome: DerivationOutcome, *, is_isolated: bool
) -> None:
    """Under a privacy budget, an absent code excludes no task, because one subject's event would show."""
    if isinstance(result, DataError):
        outcome.exclusions[name] = ExclusionReason.UNDERIVABLE_LABELS, str(result)
    elif absent := result.list_absent_predicates():
        message = (
            f"no event has a code of {', '.join(absent)}; map the local codes to those of its definition"
        )
        if not is_isolated and (result.has_impossible_outcome() or not result.label_count):
            outcome.exclusions[name] = ExclusionReason.UNDERIVABLE_LABELS, message
        else:
            outcome.warnings.append(f"task {name}: {message}")
