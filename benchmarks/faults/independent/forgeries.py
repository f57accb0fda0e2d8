"""Edits of a record that each break one promise. The judge must report every one."""

import itertools
from collections.abc import Callable, Iterator

from msgspec import msgpack

from benchmarks.faults.independent.feature_judge import FeatureJudge
from benchmarks.faults.independent.records import Event, Record


def _find_version(record: Record, version: int = 2) -> Event:
    return next(item for item in record["round"] if item["signed"] and item["signed"]["version"] == version)


def _find_fresh_head(record: Record) -> Event:
    return next(head for head in _find_version(record)["manifest"]["heads"].values() if not head["is_stale"])


def _change_stale_head(record: Record) -> None:
    signed = next(
        item["signed"] for item in record["round"][2:] if item["signed"] and item["signed"]["stale_tasks"]
    )
    for item in record["installation"]:
        if item["version"] == signed["version"]:
            item["head_hashes"][signed["stale_tasks"][0]] = "changed"


def _serve_challenger(record: Record) -> None:
    version = [
        item["version"] for item in record["status"] if (item["cycle"] or {}).get("challenger") == "training"
    ][-1]
    for item in record["installation"]:
        if item["version"] == version:
            item["head_hashes"] = {}


def _read_old_version(record: Record) -> None:
    record["status"][-1].update(version=2, manifest_hash=_find_version(record)["signed"]["manifest_hash"])


def _release_below_quorum(record: Record) -> None:
    for item in record["exchange"]:
        item.get("assignment", {}).get("quorums", {})[""] = 10**6


def _refuse_round_in_outage(record: Record) -> None:
    interval = next(item for item in record["interval"] if item["rule"] == "outage")
    refusal = {
        "signed": None,
        "receipts": [],
        "refusal": "key_holders_lost",
        "finished_at": interval["start"] + 1,
    }
    record["round"].append(refusal | {"round_number": len(record["round"])})


def _add_interval(record: Record, rule: str, *, seconds: float) -> None:
    start = record["status"][0]["start"]
    record["interval"].append(
        {"start": start, "end": start + seconds, "rule": rule, "description": "", "awaited": None}
    )


def _list_steps(record: Record) -> list[tuple[Event, Event]]:
    """Return the result of each version after 0, with its parent's model."""
    results = [item for item in record["round"] if item["signed"]]
    return [(result, parent["model"]) for parent, result in itertools.pairwise(results)]


def _find_promotion(record: Record) -> tuple[Event, Event]:
    return next(
        (result["model"], parent)
        for result, parent in _list_steps(record)
        if parent["challenger"]
        and not result["model"]["challenger"]
        and result["model"]["encoder"] != parent["encoder"]
    )


def _keep_old_head(record: Record) -> None:
    model, parent = _find_promotion(record)
    model["heads"]["mortality"] = parent["heads"]["mortality"]


def _keep_old_encoder(record: Record) -> None:
    model, parent = _find_promotion(record)
    model["encoder"] = parent["encoder"]


def _change_stale_challenger_head(record: Record) -> None:
    result = next(
        result
        for result, parent in _list_steps(record)
        if result["signed"]["stale_tasks"] and result["model"]["challenger"] and parent["challenger"]
    )
    result["model"]["challenger"]["heads"][result["signed"]["stale_tasks"][0]] = "changed"


def _change_ended_model(record: Record) -> None:
    version = next(
        item["version"] for item in record["status"] if item["cycle"] and item["cycle"]["state"] != "training"
    )
    _find_version(record, version + 1)["model"].update(encoder="changed", challenger=None)


def _train_in_finishing_round(record: Record) -> None:
    assignment = next(
        item["assignment"]
        for item in record["exchange"]
        if item.get("assignment", {}).get("finished_outputs")
    )
    model = _find_version(record, assignment["base_version"] + 1)["model"]
    (model["challenger"] or model)["encoder"] = "changed"


def _find_interval(record: Record, rule: str) -> Event:
    return next(item for item in record["interval"] if item["rule"] == rule)


def _find_last_version_within(record: Record, interval: Event) -> Event:
    return [item for item in record["round"] if item["signed"] and item["finished_at"] < interval["end"]][-1]


def _add_update(record: Record, rule: str) -> None:
    interval = _find_interval(record, rule)
    receipt = [interval.get("site") or interval["name"], "digest", ["mortality"]]
    _find_last_version_within(record, interval)["receipts"].append(receipt)


def _remember_weights(record: Record) -> None:
    _find_interval(record, "forget")
    for result, _ in _list_steps(record):
        (result["model"]["challenger"] or {})["training_encoder"] = "trained"


def _edit_spending(record: Record, edit_cost: Callable[[float], float]) -> None:
    for item in record["upload"]:
        if spending := item.get("budget_spending"):
            spending["spent_cost"] = edit_cost(spending["spent_cost"])


def _find_evaluation(record: Record) -> Event:
    return next(filter(None, (result["manifest"]["evaluation"] for result, _ in _list_steps(record))))


def _find_prediction(record: Record, task: str) -> Event:
    return next(row for row in record["score"][-1]["answer"]["predictions"] if row["task"].startswith(task))


_FORGERIES: dict[str, tuple[str, Callable[[Record], object]]] = {
    "the last version is lost": ("P1", lambda record: record["round"].pop()),
    "a version is replaced": (
        "P1",
        lambda record: _find_version(record)["signed"].update(manifest_hash="other"),
    ),
    "a replica lacks a round": ("P1", lambda record: record["copy"].pop()),
    "an update is listed twice": (
        "P2",
        lambda record: (items := _find_version(record)["receipts"]).append(items[0]),
    ),
    "an acknowledged update is dropped": ("P2", lambda record: _find_version(record)["receipts"].pop()),
    "an update has an old base": (
        "P2",
        lambda record: [item.update(base_model_hash="old") for item in record["update"][:9]],
    ),
    "a head omits a site": ("P2", lambda record: _find_fresh_head(record)["applied_sites"].pop()),
    "a replica serves an old version": ("P3", _read_old_version),
    "a site goes back": ("P3", lambda record: record["installation"].append(record["installation"][0])),
    "a download has other bytes": ("P3", lambda record: record["download"][-1].update(body_hash="other")),
    "a quorum is lowered": ("P4", lambda record: _find_fresh_head(record).update(quorum=1)),
    "a stale head changes": ("P4", _change_stale_head),
    "a site sends free text": ("P5", lambda record: record["word"].append({"text": "subject 4711"})),
    "an update has no mask": ("P6", lambda record: record["update"][0].update(unmasked_segments=[""])),
    "a key holder answers twice": (
        "P6",
        lambda record: record["answer"].append(record["answer"][0] | {"digest": "other"}),
    ),
    "an answer is for another set": (
        "P6",
        lambda record: record["answer"][0].update(sealed_set_hash="other"),
    ),
    "a sum is released below its quorum": ("P6", _release_below_quorum),
    "a challenger is served": ("challenger", _serve_challenger),
    "a command is lost": ("commands", lambda record: record["status"][-1].update(retraining_count=-1)),
    "an outage refuses a round": ("regions", _refuse_round_in_outage),
    "a halted cluster commits": ("halt", lambda record: _add_interval(record, "halt", seconds=10**6)),
    "an idle federation commits": ("idling", lambda record: _add_interval(record, "idle", seconds=10**6)),
    "the steps give another model": (
        "P1",
        lambda record: _find_version(record)["model"].update(model_hash="other"),
    ),
    "a stale head changes in a challenger": ("P4", _change_stale_challenger_head),
    "a head stays fresh without 3 of its 7 sites": (
        "P4",
        lambda record: _find_interval(record, "quorum").update(task="other"),
    ),
    "a promotion keeps an old head": ("challenger", _keep_old_head),
    "a promotion keeps the old encoder": ("challenger", _keep_old_encoder),
    "a model changes after its cycle": ("challenger", _change_ended_model),
    "a finishing round trains the encoder": ("finishing", _train_in_finishing_round),
    "a head without evidence is not constant": (
        "finishing",
        lambda record: _find_fresh_head(record).update(lacks_evidence=True),
    ),
    "a proof has another root": ("proofs", lambda record: record["proof"][0].update(has_root=False)),
    "a proof denies an update": (
        "proofs",
        lambda record: next(item for item in record["proof"] if item["entries"]).update(entries=[]),
    ),
    "an audit misses an update": ("proofs", lambda record: record["upload"].clear()),
    "updates share their cost": (
        "budgets",
        lambda record: _edit_spending(record, lambda cost: min(cost, 0.2)),
    ),
    "a budget is exceeded": ("budgets", lambda record: _edit_spending(record, lambda cost: cost + 3)),
    "a correct site withholds labels": (
        "labels",
        lambda record: record["exchange"][0].update(excluded_tasks={"sepsis": "contradicting_labels"}),
    ),
    "withheld labels are trained on": ("labels", lambda record: _add_update(record, "wrong labels")),
    "revised labels start no cycle": (
        "labels",
        lambda record: _find_interval(record, "revision").update(end=0),
    ),
    "a forgotten site trains": ("forgetting", lambda record: _add_update(record, "forget")),
    "forgetting keeps trained weights": ("forgetting", _remember_weights),
    "an evaluation is of another version": (
        "evaluation",
        lambda record: _find_evaluation(record).update(version=0),
    ),
    "an evaluation has absent sites": (
        "evaluation",
        lambda record: _find_evaluation(record)["site_counts"].update(mortality=[10**6]),
    ),
    "a tag's move is lost": ("commands", lambda record: record["tags"][0].update(versions={})),
    "a request for a score fails": ("serving", lambda record: record["score"][-1].update(status=503)),
    "a server goes back": (
        "serving",
        lambda record: record["score"].append(
            next(item for item in record["score"] if item["status"] == 200)
        ),
    ),
    "one model gives two predictions": (
        "serving",
        lambda record: _find_prediction(record, "mortality").update(prediction=2.0),
    ),
    "classes do not add up to 1": (
        "task types",
        lambda record: _find_prediction(record, "stay_group").update(prediction=0.0),
    ),
    "an overload drops a request": ("overload", lambda record: record["burst"][0].update(is_answered=False)),
    "no version follows a fault": ("progress", lambda record: _add_interval(record, "progress", seconds=0)),
}


def judge_forgeries(record: Record) -> Iterator[tuple[str, str]]:
    """Yield each forgery with `reported`, `MISSED` or, if the record has nothing to edit, `inapplicable`."""
    original, encoded = FeatureJudge(record), msgpack.encode(record)
    original.check_promises()
    for name, (promise, edit_record) in _FORGERIES.items():
        forged = record.copy()
        forged.update(msgpack.decode(encoded))
        try:
            edit_record(forged)
        except (StopIteration, IndexError):
            yield name, "inapplicable"
            continue
        judge = FeatureJudge(forged)
        judge.check_promises()
        is_reported = len(judge.violations[promise]) > len(original.violations[promise])
        yield name, "reported" if is_reported else "MISSED"
