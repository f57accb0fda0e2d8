"""Which tasks a site's policy admits, and why it excludes the others."""

from dataclasses import dataclass

import numpy as np

from mtfed.data.classes import split_classes
from mtfed.data.dataset import Dataset
from mtfed.protocol.site_api import ExclusionReason, RegisterTasksRequest
from mtfed.site.configuration import Policy


@dataclass(frozen=True)
class Admission:
    label_counts: dict[str, int]
    """The number of labelled training subjects of each admitted task."""
    explanations: dict[str, str]
    """Why each other task is excluded. They hold small counts, and must stay at the site."""
    reason: ExclusionReason = ExclusionReason.TOO_FEW_SUBJECTS

    @property
    def registration(self) -> RegisterTasksRequest:
        return RegisterTasksRequest(
            label_counts=self.label_counts, excluded_tasks=dict.fromkeys(self.explanations, self.reason)
        )


def admit_tasks(policy: Policy, training: Dataset) -> Admission:
    """Admit each allowed task that has `minimum_subject_count` subjects in each of its classes."""
    admission = Admission({}, {})
    for task in filter(policy.allows_task, sorted(training.labels)):
        labels = training.labels[task]
        counts = [len(np.unique(training.subject_ids[rows])) for rows in split_classes(labels)]
        subject_count = len(np.unique(training.subject_ids[~np.isnan(labels)]))
        if subject_count and min(counts) >= policy.minimum_subject_count:
            admission.label_counts[task] = subject_count
        else:
            class_detail = f", of which {min(counts)} are in its smaller class" * (len(counts) > 1)
            admission.explanations[task] = (
                f"it has {subject_count} training subjects{class_detail}, "
                f"and minimum_subject_count is {policy.minimum_subject_count}"
            )
    return admission
