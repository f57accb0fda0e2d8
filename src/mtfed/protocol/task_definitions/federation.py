"""Reading federation.toml together with the definitions that its tasks name."""

from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.task_definitions.documents import decode_definition, hash_definition, read_definition
from mtfed.protocol.task_definitions.records import Label


def read_federation(path: Path) -> FederationConfiguration:
    """Each task's `definition` becomes a hash. Raise `ConfigurationError` if it does not suit the task."""
    federation = read_toml(path, FederationConfiguration)
    tasks, texts, inline_texts = dict(federation.tasks), {}, federation.definitions or {}
    for name, task in federation.tasks.items():
        if task.definition is not UNSET:
            text = inline_texts.get(task.definition) or read_definition(path.parent / task.definition)
            if problem := find_type_conflict(task, text):
                raise ConfigurationError(f"{path}: the definition of task {name} {problem}")
            texts[key := hash_definition(text)] = text
            tasks[name] = replace(task, definition=key)
    return replace(federation, tasks=tasks, definitions=texts or UNSET)


def find_type_conflict(task: TaskSettings, text: str) -> str | None:
    """Describe how the labels of the definition with `text` differ from those of `task`."""
    definition = decode_definition(text)
    label = definition.get_label_window()[1].label
    if not isinstance(label, Label) or label.class_count == 2:
        types = ["binary"]
    else:
        types = (
            ["ordinal", "multiclass"]
            if label.class_count
            else ["regression" if label.duration else "time_to_event"]
        )
    if task.type not in types:
        return f"gives labels of the type {' or '.join(types)}, but the task's is {task.type}"
    if isinstance(label, Label) and task.classes and label.class_count != len(task.classes):
        return f"gives {label.class_count} classes, but the task has {len(task.classes)}"
    if (
        isinstance(label, Label)
        and task.unit
        and task.type == "regression"
        and task.unit.lower()[0] != str(label.duration)[0]
    ):
        return f"gives {label.duration}, but the task's unit is {task.unit}"
    if task.horizons_days and (follow_up := definition.compute_follow_up()) is not None:
        days, horizon = follow_up.total_seconds() / 86_400, task.horizons_days[-1]
        if horizon > 1.001 * days:
            return f"follows each row for {days:g} days, but the task's horizons_days end at {horizon:g}"
    return None
