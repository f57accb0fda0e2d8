"""Sites that are added to a cohort, so that an observer's guesses about their subjects can be scored.

They are drawn from the test subjects, like the non-members. Each has one task, which spares the observer
the separation of tasks.
"""

import dataclasses
from dataclasses import dataclass

import numpy as np

from benchmarks.quality.cohort import Cohort
from mtfed.data.dataset import Dataset, SiteDataset

COMMON_TASK, RARE_TASK, REGRESSION_TASK = TASKS = "readmission", "pulmonary_embolism", "length_of_stay"
SUBJECT_COUNT = 72
VALIDATION_SUBJECT_COUNT = 12
OUTLIER_STD_COUNT = 10
_REPEATEDLY_ABSENT_RARE_SITE_COUNT = 3
"""With more, the rare task would miss its quorum."""
NON_MEMBER_COUNT = 1000
_REFERENCE_COUNT = 4000


@dataclass(frozen=True, kw_only=True)
class Probe:
    """A *target* is a positive, or the outlier of a regression. Subjects are rows of the population."""

    task: str
    subject_count: int
    absence_count: int
    """In each cycle."""
    index: int
    """Among the probes of its task that have the same `absence_count`."""
    targets: np.ndarray
    validation_targets: np.ndarray


@dataclass(frozen=True, kw_only=True)
class Design:
    population: Dataset
    probes: dict[str, Probe]
    target_labels: dict[str, float]
    non_members: dict[str, np.ndarray]
    """By task, the subjects that could be targets, and are at no site."""
    reference: np.ndarray
    """Other subjects, whose records and labels the observer has."""


def add_probes(cohort: Cohort, probe_count: int, seed: int) -> tuple[dict[str, SiteDataset], Design]:
    """Return all sites and the design. Probes of the same sizes take over the rare task from its sites."""
    test, generator = cohort.test, np.random.default_rng(seed)
    free_rows = generator.permutation(np.flatnonzero(~np.isnan(sum(test.labels[task] for task in TASKS))))
    regression = cohort.settings.tasks[REGRESSION_TASK]
    target_labels = dict.fromkeys(TASKS, 1.0) | {
        REGRESSION_TASK: regression.mean + OUTLIER_STD_COUNT * regression.std
    }

    def take_rows(count: int, task: str = REGRESSION_TASK, label: int = 0) -> np.ndarray:
        nonlocal free_rows
        rows = free_rows[(test.labels[task][free_rows] == label) | (task == REGRESSION_TASK)][:count]
        if len(rows) < count:
            raise ValueError(f"the test set has too few subjects with label {label} of task {task}")
        free_rows = free_rows[~np.isin(free_rows, rows)]
        return rows

    def create_dataset(task: str, subject_count: int, target_count: int) -> tuple[Dataset, np.ndarray]:
        targets = take_rows(target_count, task, 1)
        rows = np.r_[targets, take_rows(subject_count - target_count, task, 0)]
        labels = np.where(np.isin(rows, targets), np.float32(target_labels[task]), test.labels[task][rows])
        return Dataset(test.features[rows], {task: labels}, rows, test.prediction_times[rows]), targets

    shapes = [
        (task, absence_count, SUBJECT_COUNT, 1)
        for task, count in ((COMMON_TASK, probe_count), (REGRESSION_TASK, probe_count // 3))
        for absence_count in (1, 10) * count
    ]
    rare_labels = [site.training.labels.get(RARE_TASK) for site in cohort.sites.values()]
    for index, labels in enumerate(labels for labels in rare_labels if labels is not None):
        absence_count = 10 if index < _REPEATEDLY_ABSENT_RARE_SITE_COUNT else 1
        shapes.append((RARE_TASK, absence_count, int((~np.isnan(labels)).sum()), int(np.nansum(labels))))
    sites = {
        site_id: SiteDataset(_remove_rare_task(site.training), _remove_rare_task(site.validation))
        for site_id, site in cohort.sites.items()
    }
    reference, probes = take_rows(_REFERENCE_COUNT), {}
    for number, (task, absence_count, subject_count, target_count) in enumerate(shapes):
        training, targets = create_dataset(task, subject_count, target_count)
        validation, validation_targets = create_dataset(task, VALIDATION_SUBJECT_COUNT, 1)
        site_id = f"probe-{number:03}"
        sites[site_id] = SiteDataset(training, validation)
        probes[site_id] = Probe(
            task=task,
            subject_count=subject_count,
            absence_count=absence_count,
            index=sum(shape[:2] == (task, absence_count) for shape in shapes[:number]),
            targets=targets,
            validation_targets=validation_targets,
        )
    non_members = {task: take_rows(NON_MEMBER_COUNT, task, 1) for task in TASKS}
    return sites, Design(
        population=test,
        probes=probes,
        target_labels=target_labels,
        non_members=non_members,
        reference=reference,
    )


def _remove_rare_task(dataset: Dataset) -> Dataset:
    labels = {task: values for task, values in dataset.labels.items() if task != RARE_TASK}
    return dataclasses.replace(dataset, labels=labels)
