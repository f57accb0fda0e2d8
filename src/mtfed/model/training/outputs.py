"""A site trains each output of a head like a task of its own, with the labels of `split_shared_labels`.

The outputs share their task's weight in the encoder's loss. Each has its own bound on a subject, and its own
noise.
"""

import dataclasses
from collections.abc import Callable, Mapping
from typing import TypeVar

import msgspec
import numpy as np

from mtfed.codec import Model, Vector
from mtfed.codec.outputs import split_model
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.data.labels.outputs import split_shared_labels
from mtfed.model.training.local_round import LocalRound
from mtfed.protocol.learning import SurvivorWeights, TaskSettings, TrainingDirective
from mtfed.protocol.outputs import group_outputs
from mtfed.tasks import create_task_type, split_tasks
from mtfed.tasks.task_type import Labels
from mtfed.updates.encoding import TrainingResult

_Value = TypeVar("_Value")


class OutputSplitter:
    def __init__(self, tasks: Mapping[str, TaskSettings]) -> None:
        self._tasks = tasks
        self._outputs = {task: list(split_tasks({task: settings})) for task, settings in tasks.items()}

    def repeat_values(self, values: Mapping[str, _Value]) -> dict[str, _Value]:
        """Give each output its own entry of `values`, or else that of its task."""
        return {
            output: values.get(output, value)
            for name, value in values.items()
            for output in self._outputs.get(name, [name])
        }

    def split_dataset(
        self,
        dataset: SiteDataset,
        survivor_weights: Mapping[str, SurvivorWeights] = {},
        *,
        minimum_survivor_count: int = 0,
        score_rows: Callable[[Dataset], Mapping[str, Vector]] = lambda _: {},
    ) -> SiteDataset:
        """Split under `survivor_weights`, except those that leave fewer survivors than were admitted.

        The admission counts up to `minimum_survivor_count` subjects, without any weights. `score_rows`
        returns the outputs that select each row's weight.
        """
        outputs = score_rows(dataset.training)
        if survivor_weights and minimum_survivor_count:
            admitted, weighted = (
                split_shared_labels(dataset.training, self._tasks, weights, outputs)
                for weights in ({}, survivor_weights)
            )
            survivor_weights = {
                output: weights
                for output, weights in survivor_weights.items()
                if output in weighted.labels
                and weighted.count_subjects(weighted.labels[output] == 0)
                >= min(admitted.count_subjects(admitted.labels[output] == 0), minimum_survivor_count)
            }
        return dataclasses.replace(
            dataset,
            training=split_shared_labels(dataset.training, self._tasks, survivor_weights, outputs),
            validation=split_shared_labels(
                dataset.validation, self._tasks, survivor_weights, score_rows(dataset.validation)
            ),
        )

    def list_interval_labels(self, dataset: Dataset) -> dict[str, Labels]:
        """Return `TaskType.list_interval_labels` by output."""
        return {
            output: labels
            for task in dataset.labels.keys() & self._tasks.keys()
            for output, labels in zip(
                self._outputs[task],
                create_task_type(self._tasks[task]).list_interval_labels(dataset.labels[task]),
                strict=False,
            )
        }

    def count_task_subjects(self, dataset: Dataset) -> dict[str, int]:
        """Return, for each interval, the subjects of `dataset` that have a label of its task."""
        return {
            output: dataset.count_subjects(~np.isnan(dataset.labels[task]))
            for task in dataset.labels.keys() & self._tasks.keys()
            if self._tasks[task].horizons_days
            for output in self._outputs[task]
        }

    def split_round(self, inputs: LocalRound) -> LocalRound:
        return dataclasses.replace(
            inputs,
            base=split_model(inputs.base),
            incumbent=inputs.incumbent and split_model(inputs.incumbent),
            anchors=map(self._split_anchors, inputs.anchors),
            directive=self.split_directive(inputs.directive),
        )

    def _split_anchors(self, anchors: Mapping[str, Model]) -> dict[str, Model]:
        return self.repeat_values({task: split_model(model) for task, model in anchors.items()})

    def split_directive(self, directive: TrainingDirective) -> TrainingDirective:
        """Every dictionary of a directive is by task or by output."""
        fields = msgspec.structs.asdict(directive)
        fields["loss_weights"] = {
            task: weight / len(self._outputs.get(task, [task]))
            for task, weight in directive.loss_weights.items()
        }
        fields |= {
            name: self.repeat_values(value) for name, value in fields.items() if isinstance(value, dict)
        }
        fields["budget_only_tasks"] = tuple(self.repeat_values(dict.fromkeys(directive.budget_only_tasks)))
        fields["tasks"] = split_tasks(directive.tasks)
        return TrainingDirective(**fields)

    def join_result(self, result: TrainingResult) -> TrainingResult:
        groups = group_outputs(result.tasks)
        tasks = {
            task: parts[0] if task in result.tasks else np.stack(parts) for task, parts in groups.items()
        }
        return dataclasses.replace(result, tasks=tasks)
