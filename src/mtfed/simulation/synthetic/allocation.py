"""Which sites label which tasks, and how many of their subjects."""

import numpy as np
from numpy.typing import NDArray

from mtfed.simulation.synthetic.catalog import TASKS, Variant

MAXIMUM_SITE_TASK_COUNT = 6
RARE_SITE_COUNT = 7
MINIMUM_LABEL_COUNT = 40
"""For each task that a site labels."""

_SCARCE_SITE_COUNT = 5
_SCARCE_LABEL_COUNT = 350
# Relative to the common tasks' label count. The sum leaves the common tasks over 90% of all labels.
_RARE_LABEL_FRACTION = 0.007
_UNCOMMON_LABEL_FRACTION = 0.0105
_MINIMUM_RARE_LABEL_COUNT = 700
# A variant with low prevalences has these numbers of labelled subjects, if the task's sites are large enough.
_ENLARGED_LABEL_COUNTS = {
    "uncommon": 8000,
    "negative": 8000,
    "unrelated": 10_000,
    "rare": 6000,
    "hourly": 4500,
}
_ENLARGED_SITE_COUNT = 7
_COMMON_POPULARITY = np.array([0.27, 0.23, 0.18, 0.16, 0.16])

_GROUPS = np.array([task.group for task in TASKS])
_COMMON_TASKS = np.flatnonzero(_GROUPS == "common")
_RARE_TASK = int(np.flatnonzero(_GROUPS == "rare")[0])
_SCARCE_TASK = int(np.flatnonzero(_GROUPS == "scarce")[0])
_OTHER_TASKS = np.flatnonzero(~np.isin(_GROUPS, ["common", "rare", "scarce"]))


def allocate_labels(
    generator: np.random.Generator, site_sizes: NDArray[np.int64], variant: Variant
) -> NDArray[np.int64]:
    """Return the counts of labelled subjects, [site_count, task_count]. A common task labels all."""
    counts = _assign_tasks(generator, site_sizes, variant) * site_sizes[:, None]
    common_count = counts[:, _COMMON_TASKS].sum()
    targets = dict.fromkeys(_OTHER_TASKS.tolist(), _UNCOMMON_LABEL_FRACTION * common_count)
    targets[_RARE_TASK] = max(_RARE_LABEL_FRACTION * common_count, _MINIMUM_RARE_LABEL_COUNT)
    if variant.has_low_prevalences:
        targets = {task: _ENLARGED_LABEL_COUNTS[variant.tasks[task].group] for task in targets}
    targets[_SCARCE_TASK] = _SCARCE_LABEL_COUNT
    for task, target in targets.items():
        if len(sites := np.flatnonzero(counts[:, task])):
            capacities = site_sizes[sites] - MINIMUM_LABEL_COUNT
            fraction = np.clip((target - MINIMUM_LABEL_COUNT * len(sites)) / capacities.sum(), 0, 1)
            counts[sites, task] = MINIMUM_LABEL_COUNT + (fraction * capacities).astype(np.int64)
    return counts


def _assign_tasks(
    generator: np.random.Generator, site_sizes: NDArray[np.int64], variant: Variant
) -> NDArray[np.bool_]:
    site_count = len(site_sizes)
    is_labelled = np.zeros((site_count, len(TASKS)), bool)

    def extend_task(task: int, target_site_count: int, task_limit: int = MAXIMUM_SITE_TASK_COUNT) -> None:
        """Add sites with fewer than `task_limit` tasks, least loaded first, favoring the large ones."""
        loads = is_labelled.sum(axis=1)
        order = np.lexsort((generator.exponential(size=site_count) / site_sizes, loads))
        candidates = order[(loads[order] < task_limit) & ~is_labelled[order, task]]
        current_count = is_labelled[:, task].sum()
        # A task at one site could never reach the minimum head quorum of 2.
        if current_count + len(candidates) >= 2:
            is_labelled[candidates[: max(target_site_count - current_count, 0)], task] = True

    extend_task(_RARE_TASK, RARE_SITE_COUNT)
    for target_site_count in (2, 3):
        for task in (*_COMMON_TASKS, _SCARCE_TASK, *_OTHER_TASKS):
            extend_task(task, target_site_count)
    extend_task(_SCARCE_TASK, _SCARCE_SITE_COUNT, task_limit=3)
    for task in _OTHER_TASKS.tolist():
        extend_task(task, round(site_count * generator.uniform(0.05, 0.1)), task_limit=3)
        if variant.has_low_prevalences:
            extend_task(task, _ENLARGED_SITE_COUNT, task_limit=4)
    for site_tasks in is_labelled:
        common_count = generator.choice([2, 3, 4, 5], p=[0.2, 0.3, 0.3, 0.2])
        for task in generator.choice(_COMMON_TASKS, len(_COMMON_TASKS), replace=False, p=_COMMON_POPULARITY):
            if site_tasks.sum() < MAXIMUM_SITE_TASK_COUNT and site_tasks[_COMMON_TASKS].sum() < common_count:
                site_tasks[task] = True
    return is_labelled
