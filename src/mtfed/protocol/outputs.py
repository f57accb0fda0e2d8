"""A head's only output has the name of its task, and one of several the name `task/index`."""

from collections.abc import Mapping
from typing import Annotated, TypeVar

from msgspec import Meta

OutputName = Annotated[str, Meta(pattern=r"\A[^\x00-\x20\x7f/\\.][^\x00-\x1f\x7f/\\]{0,63}(/[0-9]{1,3})?\Z")]

_Value = TypeVar("_Value")


def list_output_names(task: str, output_count: int) -> list[str]:
    return [task] if output_count == 1 else [f"{task}/{index}" for index in range(output_count)]


def get_task_name(output: str) -> str:
    return output.partition("/")[0]


def get_output_index(output: str) -> int:
    return int(output.partition("/")[2] or 0)


def group_outputs(values: Mapping[str, _Value]) -> dict[str, list[_Value]]:
    """Return each task's `values`, which are by output, in the order of its outputs."""
    groups: dict[str, list[_Value]] = {}
    for output in sorted(values, key=get_output_index):
        groups.setdefault(get_task_name(output), []).append(values[output])
    return groups


def select_outputs(values: Mapping[str, _Value], tasks: Mapping[str, object]) -> dict[str, _Value]:
    """Return those of `values`, which are by output, that belong to one of `tasks`."""
    return {output: value for output, value in values.items() if get_task_name(output) in tasks}
