"""What depends on a task's type, without PyTorch. `mtfed.model.losses` has each type's loss.

task_type = create_task_type(settings)
metrics = task_type.compute_metrics(outputs, labels)
"""

from collections.abc import Mapping

from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.outputs import list_output_names
from mtfed.tasks.binary import BinaryTask
from mtfed.tasks.multiclass import MulticlassTask
from mtfed.tasks.ordinal import OrdinalTask
from mtfed.tasks.regression import RegressionTask
from mtfed.tasks.task_type import TaskType
from mtfed.tasks.time_to_event import TimeToEventTask

__all__ = ["TASK_TYPES", "TaskType", "create_task_type", "split_tasks"]

TASK_TYPES: Mapping[str, type[TaskType]] = {
    "binary": BinaryTask,
    "regression": RegressionTask,
    "multiclass": MulticlassTask,
    "ordinal": OrdinalTask,
    "time_to_event": TimeToEventTask,
}


def create_task_type(settings: TaskSettings) -> TaskType:
    return TASK_TYPES[settings.type](settings)


def split_tasks(tasks: Mapping[str, TaskSettings]) -> dict[str, TaskSettings]:
    """Return the settings with which each output of `tasks` trains, by its name."""
    task_types = {task: create_task_type(settings) for task, settings in tasks.items()}
    return {
        output: task_type.output_settings
        for task, task_type in task_types.items()
        for output in list_output_names(task, task_type.output_count)
    }
