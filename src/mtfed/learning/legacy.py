"""The only reader of the `Manifest.learning_state` of releases 0.1.0 to 0.4.3, which has no version."""

from collections.abc import Mapping
from typing import Any

from mtfed.codec import UNCHANGED_STEP_HASH
from mtfed.protocol.learning import TaskState
from mtfed.protocol.manifest import Manifest

_STATE_KEYS = (
    "affinity",
    "embedding_norm",
    "confirmed_counts",
    "count_limits",
    "removed_heads",
    "expected_rms",
    "class_margins",
)
_CYCLE_KEYS = (
    "base_version",
    "peak_rate",
    "reason",
    "has_ended",
    "retraining_count",
    "label_counts",
    "capped_counts",
    "trained_counts",
    "fitted_counts",
    "rate_sum",
    "withheld_rate_sum",
    "head_lags",
)


def convert_unversioned_state(manifest: Manifest) -> dict[str, Any]:
    """Return the state of `manifest` in the layout of `LearnerState`."""
    document = manifest.learning_state
    tasks: dict[str, dict[str, Any]] = {
        task: {"head": _select_keys(state, TaskState.__struct_fields__)}
        for task, state in document.get("tasks", {}).items()
    }
    for task, squared_error in document.get("squared_errors", {}).items():
        tasks.setdefault(task, {})["squared_error"] = squared_error
    cycle = document.get("cycle") or {}
    validations = {
        task: {
            "summary": item["summary"],
            "version": manifest.version - 1,
            # Release 0.4.0 overstated `r2` and `coverage`.
            "is_current": item["summary"].get("is_clipped") is not None,
            "reference": None
            if (score := item["summary"].get("auroc") or item["summary"].get("r2")) is None
            else {"version": manifest.version - 1, "score": score, "summary": item["summary"]},
        }
        for task, item in cycle.get("validations", {}).items()
    }
    state = _select_keys(document, _STATE_KEYS)
    return state | {"tasks": tasks, "validations": validations, "cycle": _convert_cycle(cycle, manifest)}


def _convert_cycle(cycle: Mapping[str, Any], manifest: Manifest) -> dict[str, Any] | None:
    """Without a cycle, the next round starts a challenger, which only a comparison promotes.

    Up to release 0.3.1, the heads could be biased. An unfinished cycle has trained no linear path, so its
    finishing rounds would find no evidence for a task with few validation subjects.
    """
    if "head_lags" not in cycle or not cycle.get("has_ended"):
        return None
    has_trained = manifest.step_hash != UNCHANGED_STEP_HASH
    return _select_keys(cycle, _CYCLE_KEYS) | {
        "reason": cycle["reason"].replace("divergence", "start"),
        "phase": "validation",
        "outdated_tasks": [
            task
            for task, head in manifest.heads.items()
            if head.is_outdated or (has_trained and head.is_stale)
        ],
    }


def _select_keys(document: Mapping[str, Any], keys: tuple[str, ...]) -> dict[str, Any]:
    return {key: value for key, value in document.items() if key in keys}
