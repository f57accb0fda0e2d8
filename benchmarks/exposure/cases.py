"""Pairs of small sites that differ in one subject, the target."""

from dataclasses import dataclass

import numpy as np

from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.features import LOG_COUNT
from mtfed.protocol.learning import TaskSettings
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget

POLICIES = {
    "off": Policy(minimum_subject_count=0),
    "default": Policy(),
    "absent": Policy(allowed_tasks=()),
} | {f"epsilon_{epsilon}": Policy(privacy_budget=PrivacyBudget(epsilon=epsilon)) for epsilon in (1, 3, 8)}
OUTLIER_STD_COUNT = 10


@dataclass(frozen=True, kw_only=True)
class Case:
    subject_count: int = 72
    positive_count: int | None = 11
    """It includes the target. None selects the regression task, and makes the target an outlier."""
    target_row_count: int = 1
    has_unique_code: bool = False


CASES = {
    "one_positive": Case(positive_count=1),
    "eleven_positives": Case(),
    "large_site": Case(subject_count=1000, positive_count=60),
    "regression_outlier": Case(positive_count=None),
    "hourly_rows": Case(target_row_count=300),
    "unique_code": Case(has_unique_code=True),
}


@dataclass(frozen=True, kw_only=True)
class Trial:
    """Subjects are rows of the population."""

    target: int
    target_label: float
    rarest_code: int
    """It is the one of the target's codes that the fewest subjects have."""
    members: np.ndarray
    """The first is the target, or the ordinary subject that replaces it."""
    site: SiteDataset


def create_trial(
    case: Case, population: Dataset, task: str, settings: TaskSettings, *, seed: int, includes_target: bool
) -> Trial:
    """Draw a site with one task, which spares an observer the separation of the tasks."""
    labels, has_code = population.labels[task], population.features[..., LOG_COUNT] != 0
    order = np.random.default_rng(seed).permutation(population.row_count)
    target = order[0] if case.positive_count is None else order[labels[order] == 1][0]
    rarest_code = np.where(has_code[target], has_code.sum(0), np.inf).argmin()
    order = order[~has_code[order, rarest_code] if case.has_unique_code else order != target]
    if case.positive_count is None:
        members, target_label = order[: case.subject_count], settings.mean + OUTLIER_STD_COUNT * settings.std
    else:
        negatives = order[labels[order] == 0][: case.subject_count - case.positive_count]
        members, target_label = np.r_[order[labels[order] == 1][: case.positive_count], negatives], 1.0
    rows = members
    if includes_target:
        members[0] = target
        rows = np.r_[np.full(case.target_row_count - 1, target), members]
    training = Dataset(
        features=population.features[rows],
        labels={task: np.where(rows == target, np.float32(target_label), labels[rows])},
        subject_ids=rows,
        prediction_times=population.prediction_times[rows],
    )
    return Trial(
        target=target,
        target_label=target_label,
        rarest_code=rarest_code,
        members=members,
        site=SiteDataset.split_at(training, len(rows)),
    )
