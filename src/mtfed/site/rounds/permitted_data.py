"""Loading the part of a site's data that its policy admits."""

import logging
from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from mtfed.data.dataset import SiteDataset, load_site_dataset
from mtfed.data.labels.report_range import find_unreportable_tasks
from mtfed.data.labels.scale import find_conflicting_units, find_misscaled_tasks
from mtfed.data.meds.directory import compute_label_fingerprint
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.site_api import DeclineReason, ExclusionReason
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.data_access import DataAccess
from mtfed.site.erasures import read_erasure_token
from mtfed.site.privacy_ledger import (
    LedgerFile,
    PrivacyLedger,
    open_ledger,
)
from mtfed.site.rounds.admission import Admission, admit_tasks, admit_tasks_privately, count_subjects
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.state import SiteState
from mtfed.site.task_definitions import derive_site_labels

_logger = logging.getLogger(__name__)


@dataclass(frozen=True)
class PermittedData:
    dataset: SiteDataset
    admission: Admission
    secret_seed: bytes = field(repr=False)
    ledger: PrivacyLedger | None = None
    tasks: Mapping[str, TaskSettings] = field(default_factory=dict)
    erasure_token: bytes = b""
    """The result of `read_erasure_token` before the load."""

    @property
    def label_counts(self) -> dict[str, int]:
        return self.admission.label_counts

    def check_has_task(self) -> None:
        if not self.label_counts:
            message = "the policy and the data admit no task; run `mtfed site check`"
            raise DeclineError(DeclineReason.POLICY, message)


def load_permitted_data(
    state: SiteState,
    configuration: SiteConfiguration,
    definition: Definition,
    tasks: Mapping[str, TaskSettings],
    *,
    ledger_file: LedgerFile | None = None,
    is_preview: bool = False,
) -> PermittedData:
    """Load the features through the state directory's cache. Labels of other tasks are never read.

    Without `ledger_file` it spends no privacy budget, so nothing that derives from the result may be sent.
    """
    erasure_token = read_erasure_token(state)
    derivation = derive_site_labels(state, configuration, tasks)
    access = DataAccess.from_site(state, configuration)
    label_fingerprints = {
        task: compute_label_fingerprint(access.directory, task)
        for task in filter(configuration.policy.allows_task, tasks)
    }
    dataset = load_site_dataset(
        access.directory,
        features=definition.features,
        tasks={name: task for name, task in tasks.items() if name not in derivation.exclusions},
        policy=access.policy,
        cache_directory=state.cache_directory,
        rules_path=state.rules_path,
        is_preview=is_preview,
    )
    ledger_file = ledger_file or LedgerFile(state.ledger_path, is_preview=True)
    ledger = open_ledger(state, configuration.policy.privacy_budget, ledger_file)
    if ledger is not None:
        ledger.expire_outgrown_counts(
            count_subjects(configuration.policy, dataset.training),
            label_fingerprints,
            max(configuration.policy.minimum_subject_count, 1),
        )
    dataset = replace(dataset, warnings=(*dataset.warnings, *derivation.warnings))
    data = apply_policy(
        configuration.policy, dataset, tasks, secret_seed=state.load_secret_seed(), ledger=ledger
    )
    for task, (reason, explanation) in derivation.exclusions.items():
        data.admission.exclude_task(task, reason, explanation)
    return replace(data, erasure_token=erasure_token)


def _exclude_misscaled_tasks(data: PermittedData, tasks: Mapping[str, TaskSettings]) -> PermittedData:
    """Under a privacy budget only a stated unit excludes a task, since a test of the labels is a release."""
    messages = find_misscaled_tasks(data.dataset.training, tasks)
    if data.ledger is not None:
        conflicts = find_conflicting_units(data.dataset.training.label_units, tasks)
        warnings = tuple(f"task {task}: {text}" for task, text in messages.items() if task not in conflicts)
        for warning in warnings:  # No metric of this site can show the effect.
            _logger.warning("%s", warning)
        messages = conflicts
    else:
        unreportable_tasks = find_unreportable_tasks(data.dataset.training, tasks).items()
        warnings = tuple(f"task {task}: {text}" for task, text in unreportable_tasks if task not in messages)
    data = replace(data, dataset=replace(data.dataset, warnings=data.dataset.warnings + warnings))
    for task in sorted(messages.keys() & data.label_counts):
        data.admission.exclude_task(task, ExclusionReason.WRONG_LABEL_SCALE, messages[task])
    return data


def apply_policy(
    policy: Policy,
    dataset: SiteDataset,
    tasks: Mapping[str, TaskSettings],
    *,
    secret_seed: bytes,
    ledger: PrivacyLedger | None = None,
) -> PermittedData:
    if policy.privacy_budget is None:
        data = PermittedData(dataset, admit_tasks(policy, dataset.training, tasks), secret_seed)
    else:
        ledger = ledger or PrivacyLedger(policy.privacy_budget, secret_seed=secret_seed)
        data = PermittedData(
            dataset, admit_tasks_privately(policy, dataset.training, ledger), secret_seed, ledger
        )
    return _exclude_misscaled_tasks(replace(data, tasks=tasks), tasks)
