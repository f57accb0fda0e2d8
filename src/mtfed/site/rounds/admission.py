"""Which tasks a site's policy admits, and why it excludes the others."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field

import numpy as np

from mtfed.data.dataset import Dataset
from mtfed.data.labels.classes import split_classes
from mtfed.data.labels.outputs import list_shared_labels
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.masking import MAXIMUM_CLASS_COUNT, ClassCounts, NoiseScope
from mtfed.protocol.site_api import ExclusionReason, RegisterTasksRequest
from mtfed.site.configuration import Policy
from mtfed.site.privacy_ledger import BudgetSpentError, PrivacyLedger

_NOISE_SUBJECT_COUNT = 100
"""Noise of variance 1 in a gradient sum is about the sampling noise of this many subjects."""


@dataclass(frozen=True)
class Admission:
    label_counts: dict[str, int]
    """The number of labelled training subjects of each admitted task."""
    explanations: dict[str, str]
    """Why each other task is excluded. They hold small counts, and stay at the site."""
    reasons: dict[str, ExclusionReason] = field(default_factory=dict)
    """The code of each exclusion, which is sent to the coordinator."""
    noisy_counts: dict[str, float] = field(default_factory=dict)
    """Under a privacy budget, the divisor of each task's gradient. It is at least its own standard error."""
    masked_only_tasks: dict[str, str] = field(default_factory=dict)
    """The admitted tasks that have too few subjects in a class for a round without verified masks, each with
    its explanation."""
    classes: ClassCounts = field(default_factory=ClassCounts)
    """For the key holders. A privacy budget needs no minimum and permits no count, so it is empty then."""
    noise_scope: NoiseScope = "all"
    allows_reduced_encoder_noise: bool = False

    @property
    def registration(self) -> RegisterTasksRequest:
        return RegisterTasksRequest(
            label_counts=self.label_counts,
            excluded_tasks=self.reasons,
            masked_only_tasks=tuple(sorted(self.masked_only_tasks)),
            noise_scope=self.noise_scope,
            allows_reduced_encoder_noise=self.allows_reduced_encoder_noise,
            noisy_counts={
                task: round(count)
                for task, count in self.noisy_counts.items()
                if task in self.label_counts or self.reasons[task] is ExclusionReason.PRIVACY_BUDGET_SPENT
            },
        )

    def exclude_task(self, task: str, reason: ExclusionReason, explanation: str) -> None:
        self.label_counts.pop(task, None)
        self.masked_only_tasks.pop(task, None)
        self.reasons[task], self.explanations[task] = reason, explanation


def admit_tasks(policy: Policy, training: Dataset, tasks: Mapping[str, TaskSettings]) -> Admission:
    """Admit each allowed task. With under `minimum_subject_count` subjects in a class of any of its outputs,
    it needs masks.
    """
    minimum = policy.minimum_subject_count
    classes = ClassCounts(
        minimum=min(minimum, MAXIMUM_CLASS_COUNT), allows_single_site=policy.allows_unmasked_updates
    )
    noise_scope: NoiseScope = "all" if policy.reports_metrics else "training"
    admission = Admission(
        {},
        {},
        classes=classes,
        noise_scope=noise_scope if minimum else "none",
        allows_reduced_encoder_noise=policy.allows_reduced_encoder_noise,
    )
    for task, subject_count in count_subjects(policy, training).items():
        columns = (
            list_shared_labels(training, task, tasks[task], {}) if task in tasks else [training.labels[task]]
        )
        counts = [training.count_subjects(rows) for part in columns for rows in split_classes(part)]
        if subject_count and any(np.isnan(part).all() for part in columns):
            explanation = "no training subject is followed into each interval of its horizons_days"
            admission.exclude_task(task, ExclusionReason.TOO_FEW_SUBJECTS, explanation)
            continue
        class_detail = f", of which {min(counts)} are in its smaller class" * (len(counts) > 1)
        explanation = (
            f"it has {subject_count} training subjects{class_detail}, and minimum_subject_count is {minimum}"
        )
        if not subject_count or (min(counts) < minimum and not policy.shares_class_minimum):
            admission.exclude_task(task, ExclusionReason.TOO_FEW_SUBJECTS, explanation)
            continue
        admission.label_counts[task] = subject_count
        admission.classes.counts[task] = min(*counts, MAXIMUM_CLASS_COUNT)
        if len(columns) > 1:  # The sites can each lack another class.
            masks = (part == label for part in columns for label in (0, 1))
            admission.classes.counts[task] = tuple(
                min(training.count_subjects(rows), MAXIMUM_CLASS_COUNT) for rows in masks
            )
        if min(counts) < minimum:
            admission.masked_only_tasks[task] = explanation
    return admission


def admit_tasks_privately(policy: Policy, training: Dataset, ledger: PrivacyLedger) -> Admission:
    """Decide by noisy subject counts alone, because an exact test of the classes would reveal a subject.

    A task registers the count of a site without noise whose update is as precise. That is its right weight.
    """
    classes = ClassCounts(allows_single_site=policy.allows_unmasked_updates)
    admission = Admission({}, {}, classes=classes, noise_scope="budget")
    subject_counts = count_subjects(policy, training)
    try:
        noisy_counts = ledger.release_counts(subject_counts)
    except BudgetSpentError as error:
        for task in subject_counts:
            admission.exclude_task(task, ExclusionReason.PRIVACY_BUDGET_SPENT, str(error))
            if (count := ledger.get_released_counts().get(task, 0)) >= max(policy.minimum_subject_count, 1):
                admission.noisy_counts[task] = max(count, ledger.compute_count_error())
        return admission
    for task, count in noisy_counts.items():
        if count >= max(policy.minimum_subject_count, 1):
            noise_count = _NOISE_SUBJECT_COUNT / ledger.budget.round_cost
            admission.label_counts[task] = math.ceil(count * count / (count + noise_count))
            admission.noisy_counts[task] = max(count, ledger.compute_count_error())
        else:
            admission.exclude_task(
                task,
                ExclusionReason.TOO_FEW_SUBJECTS,
                f"its last count of training subjects was {count:.0f} with noise, "
                f"and minimum_subject_count is {policy.minimum_subject_count}",
            )
    return admission


def count_subjects(policy: Policy, training: Dataset) -> dict[str, int]:
    return {
        task: training.count_subjects(~np.isnan(training.labels[task]))
        for task in filter(policy.allows_task, sorted(training.labels))
    }
