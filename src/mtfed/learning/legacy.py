"""The only reader of the `Manifest.learning_state` of releases 0.1.0 to 0.5.0."""

from collections.abc import Collection, Mapping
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
)


def convert_state(manifest: Manifest) -> dict[str, Any]:
    """Return the state of `manifest` in the layout of `LearnerState`."""
    document = manifest.learning_state
    if "format_version" not in document:
        return _convert_version_1(_convert_unversioned_state(manifest), manifest)
    return _convert_version_1(document, manifest) if document["format_version"] == 1 else document


def _convert_version_1(document: Mapping[str, Any], manifest: Manifest) -> dict[str, Any]:
    """Replace the lists of outdated tasks, lags and unfitted sites of release 0.5.0 by each head's fit."""
    state, cycle = {**document, "format_version": 2}, dict(document.get("cycle") or {})
    outdated_tasks, lags = cycle.pop("outdated_tasks", ()), cycle.pop("head_lags", {})
    if cycle.pop("is_provisional", False):
        cycle["next_reason"] = cycle["reason"]
    site_fractions = dict.fromkeys(cycle.pop("unfitted_sites", ()), 0.0)
    served_tasks = [task for task, head in manifest.heads.items() if head.changed_version]
    served_tasks += document.get("removed_heads", ())
    records = dict(document.get("tasks", {}))
    if incumbent := dict(document.get("incumbent") or {}):
        fits = _list_finished_fits(incumbent["tasks"], served_tasks, incumbent.pop("outdated_tasks"), {})
        state["incumbent"] = incumbent | {"tasks": _add_fits(incumbent["tasks"], fits, manifest)}
    if incumbent or cycle.get("phase") in ("training", "finishing"):
        fits = {task: {} for task in records}
        for task in records.keys() & cycle.get("fitted_counts", ()) & manifest.heads.keys():
            is_finished = _get_finished_version(records[task]) == cycle["base_version"]
            fits[task] = {
                "cycle_version": cycle["base_version"],
                "rate_sum": max(cycle["rate_sum"] - lags.get(task, 0), 0.0),
                "encoder_version": 0 if is_finished and task not in outdated_tasks else None,
                "site_fractions": site_fractions,
                "has_unlisted_sites": bool(cycle.get("finishing_round_count")),
            }
    else:
        fits = _list_finished_fits(records, served_tasks, outdated_tasks, site_fractions)
    return state | {"cycle": cycle or None, "tasks": _add_fits(records, fits, manifest)}


def _list_finished_fits(
    records: Mapping[str, Any],
    tasks: Collection[str],
    outdated_tasks: Collection[str],
    site_fractions: Mapping[str, float],
) -> dict[str, dict[str, Any]]:
    """`outdated_tasks` omits a head whose task was removed during a cycle. Its finishing state shows that."""
    versions = {task: _get_finished_version(records.get(task, {})) for task in tasks}
    last_version = max(versions.values(), default=-1)
    return {
        task: {
            "encoder_version": 0 if version == last_version and task not in outdated_tasks else None,
            "site_fractions": site_fractions,
            "has_unlisted_sites": True,
        }
        for task, version in versions.items()
    }


def _get_finished_version(record: Mapping[str, Any]) -> int:
    """Return the base version of the last cycle that finished the head, or -1."""
    finishing = record.get("finishing", {})
    return int(finishing["cycle_version"]) if finishing.get("is_complete") else -1


def _add_fits(records: Mapping[str, Any], fits: Mapping[str, Any], manifest: Manifest) -> dict[str, Any]:
    """No earlier release recorded a head's definition, so each gets its task's."""
    definitions = {task: settings.definition or None for task, settings in manifest.settings.tasks.items()}
    return dict(records) | {
        task: records.get(task, {})
        | {"fit": {"cycle_version": 0, "definition": definitions.get(task)} | _add_sites(fit, manifest, task)}
        for task, fit in fits.items()
    }


def _add_sites(fit: dict[str, Any], manifest: Manifest, task: str) -> dict[str, Any]:
    """List the last round's sites as fitted, because `exclude-absent` can precede the next plan."""
    if not fit.get("has_unlisted_sites") or (head := manifest.heads.get(task)) is None:
        return fit
    fractions = dict.fromkeys((*head.site_weights, *head.withheld_sites), 1.0)
    return fit | {"site_fractions": fractions | fit["site_fractions"]}


def _convert_unversioned_state(manifest: Manifest) -> dict[str, Any]:
    """Return the state of releases 0.1.0 to 0.4.3 in the layout of version 1."""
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
