"""What depends on a task's type, without PyTorch. `mtfed.model.losses` has each type's loss.

task_type = create_task_type(settings)
metrics = task_type.compute_metrics(outputs, labels)
"""

from collections.abc import Mapping

from mtfed.protocol.learning import TaskSettings
from mtfed.tasks.binary import BinaryTask
from mtfed.tasks.regression import RegressionTask
from mtfed.tasks.task_type import TaskType

__all__ = ["TASK_TYPES", "TaskType", "create_task_type"]

TASK_TYPES: Mapping[str, type[TaskType]] = {"binary": BinaryTask, "regression": RegressionTask}


def create_task_type(settings: TaskSettings) -> TaskType:
    return TASK_TYPES[settings.type](settings)
