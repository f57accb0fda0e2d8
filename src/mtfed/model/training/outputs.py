"""A site trains each output of a head like a task of its own, with the labels of `TaskType.split_labels`.

The outputs share their task's weight in the encoder's loss. Each has its own bound on a subject, and its own
noise. A task with one output keeps its name, and passes through unchanged.
"""

import dataclasses
from collections.abc import Mapping
from typing import TypeVar

import msgspec
import numpy as np

from mtfed.codec import Model, Vector
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.model.training.local_round import LocalRound
from mtfed.protocol.learning import TaskSettings, TrainingDirective
from mtfed.tasks import create_task_type
from mtfed.updates.encoding import TrainingResult

_Value = TypeVar("_Value")


class OutputSplitter:
    def __init__(self, tasks: Mapping[str, TaskSettings]) -> None:
        task_types = {task: create_task_type(settings) for task, settings in tasks.items()}
        self._task_types = {task: value for task, value in task_types.items() if value.output_count > 1}

    def list_outputs(self, task: str) -> list[str]:
        if task not in self._task_types:
            return [task]
        return [f"{task}#{index}" for index in range(self._task_types[task].output_count)]

    def repeat_values(self, values: Mapping[str, _Value]) -> dict[str, _Value]:
        """Give each output the value of its task."""
        return {output: value for task, value in values.items() for output in self.list_outputs(task)}

    def split_dataset(self, dataset: SiteDataset) -> SiteDataset:
        def split_part(part: Dataset) -> Dataset:
            labels = dict(part.labels)
            for task in self._task_types.keys() & part.labels.keys():
                columns = self._task_types[task].split_labels(labels.pop(task))
                labels.update(zip(self.list_outputs(task), columns, strict=True))
            return dataclasses.replace(part, labels=labels)

        return dataclasses.replace(
            dataset, training=split_part(dataset.training), validation=split_part(dataset.validation)
        )

    def split_round(self, inputs: LocalRound) -> LocalRound:
        if not self._task_types:
            return inputs
        return dataclasses.replace(
            inputs,
            base=self._split_model(inputs.base),
            incumbent=inputs.incumbent and self._split_model(inputs.incumbent),
            anchors=self.repeat_values(
                {task: self._split_model(model) for task, model in inputs.anchors.items()}
            ),
            directive=self._split_directive(inputs.directive),
        )

    def join_result(self, result: TrainingResult) -> TrainingResult:
        tasks = dict(result.tasks)
        for task in self._task_types:
            if (outputs := self.list_outputs(task))[0] in tasks:
                tasks[task] = np.stack([tasks.pop(output) for output in outputs])
        return dataclasses.replace(result, tasks=tasks)

    def _split_model(self, model: Model) -> Model:
        def split_heads(heads: Mapping[str, Vector]) -> dict[str, Vector]:
            return {
                output: row
                for task, head in heads.items()
                for output, row in zip(self.list_outputs(task), np.atleast_2d(head), strict=False)
            }

        return dataclasses.replace(
            model, heads=split_heads(model.heads), training_heads=split_heads(model.training_heads)
        )

    def _split_directive(self, directive: TrainingDirective) -> TrainingDirective:
        """Every dictionary of a directive is by task."""
        fields = msgspec.structs.asdict(directive)
        fields |= {
            name: self.repeat_values(value) for name, value in fields.items() if isinstance(value, dict)
        }
        fields["budget_only_tasks"] = tuple(self.repeat_values(dict.fromkeys(directive.budget_only_tasks)))
        for task, task_type in self._task_types.items():
            for index, output in enumerate(self.list_outputs(task)):
                fields["tasks"][output] = task_type.output_settings
                if task in directive.loss_weights:
                    fields["loss_weights"][output] /= task_type.output_count
                if task in directive.task_states:
                    fields["task_states"][output] = directive.task_states[task].select_output(
                        index, task_type.output_count
                    )
        return TrainingDirective(**fields)
