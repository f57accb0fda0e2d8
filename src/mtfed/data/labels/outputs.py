"""A dataset's labels by output. See `mtfed.protocol.outputs`."""

from collections.abc import Mapping
from dataclasses import replace

from mtfed.data.features.arrays import Dataset
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.outputs import list_output_names
from mtfed.tasks import create_task_type
from mtfed.tasks.task_type import Labels


def split_labels(dataset: Dataset, tasks: Mapping[str, TaskSettings]) -> Dataset:
    """Return `dataset` with the labels of each output of `tasks` in place of those of its task."""
    labels: dict[str, Labels] = {}
    for task, values in dataset.labels.items():
        columns = create_task_type(tasks[task]).split_labels(values) if task in tasks else [values]
        labels.update(zip(list_output_names(task, len(columns)), columns, strict=True))
    return replace(dataset, labels=labels)
