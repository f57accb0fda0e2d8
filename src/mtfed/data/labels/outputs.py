"""A dataset's labels by output. See `mtfed.protocol.outputs`."""

from collections.abc import Callable, Mapping
from dataclasses import replace

from mtfed.data.features.arrays import Dataset
from mtfed.data.features.subject_index import hash_integers
from mtfed.protocol.learning import SurvivorWeights, TaskSettings
from mtfed.protocol.outputs import list_output_names
from mtfed.tasks import create_task_type
from mtfed.tasks.metrics import Values
from mtfed.tasks.task_type import Labels

_CENSORING_KEY = int.from_bytes(b"censored")


def split_labels(
    dataset: Dataset, tasks: Mapping[str, TaskSettings], outputs: Mapping[str, Values] = {}
) -> Dataset:
    """Return `dataset` with the labels of each output of `tasks` in place of those of its task.

    One subject can affect the others' labels, so nothing that leaves the site may derive from the result.
    For a task's `outputs`, see `TaskType.split_scored_labels`.
    """
    return _map_tasks(
        dataset,
        tasks,
        lambda task: create_task_type(tasks[task]).split_scored_labels(
            dataset.labels[task], outputs.get(task)
        ),
    )


def split_shared_labels(
    dataset: Dataset,
    tasks: Mapping[str, TaskSettings],
    survivor_weights: Mapping[str, SurvivorWeights],
    outputs: Mapping[str, Values] = {},
) -> Dataset:
    """Like `split_labels`, under the federation's `survivor_weights`. No subject affects another's labels."""
    return _map_tasks(
        dataset,
        tasks,
        lambda task: list_shared_labels(dataset, task, tasks[task], survivor_weights, outputs.get(task)),
    )


def list_shared_labels(
    dataset: Dataset,
    task: str,
    settings: TaskSettings,
    survivor_weights: Mapping[str, SurvivorWeights],
    outputs: Values | None = None,
) -> list[Labels]:
    """Return one task's part of `split_shared_labels`."""
    task_type = create_task_type(settings)
    return task_type.split_shared_labels(
        dataset.labels[task],
        outputs,
        [survivor_weights.get(output) for output in list_output_names(task, task_type.output_count)],
        lambda rows: hash_integers(dataset.subject_ids[rows], _CENSORING_KEY) / 2.0**64,
    )


def _map_tasks(
    dataset: Dataset, tasks: Mapping[str, TaskSettings], split_task: Callable[[str], list[Labels]]
) -> Dataset:
    labels: dict[str, Labels] = {}
    for task, values in dataset.labels.items():
        columns = split_task(task) if task in tasks else [values]
        labels.update(zip(list_output_names(task, len(columns)), columns, strict=True))
    return replace(dataset, labels=labels)
