"""The only reader of the `Manifest.learning_state` of releases 0.1.0 to 0.4.3, which has no version."""

from collections.abc import Mapping
from typing import Any

_UNUSED_KEYS = ("loss_scales", "squared_errors", "best_scores", "reference_losses", "validation_round_count")


def convert_unversioned_state(document: Mapping[str, Any]) -> dict[str, Any]:
    """Return `document` in the layout of `LearnerState`."""
    tasks = {task: {"head": state} for task, state in document.get("tasks", {}).items()}
    for task, squared_error in document.get("squared_errors", {}).items():
        tasks.setdefault(task, {})["squared_error"] = squared_error
    if cycle := document.get("cycle"):
        attempts = {task: _drop_unused_keys(item) for task, item in cycle.get("return_attempts", {}).items()}
        phase = "validation" if cycle.get("has_ended") else "training"
        cycle = _drop_unused_keys(cycle) | {"phase": phase, "return_attempts": attempts}
    return _drop_unused_keys(document) | {"tasks": tasks, "cycle": cycle}


def _drop_unused_keys(document: Mapping[str, Any]) -> dict[str, Any]:
    return {key: value for key, value in document.items() if key not in _UNUSED_KEYS}
