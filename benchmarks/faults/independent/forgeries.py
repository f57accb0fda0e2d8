"""Edits of a record that each break one promise. The judge must report every one."""

from collections.abc import Callable, Iterator

from msgspec import msgpack

from benchmarks.faults.independent.judge import Judge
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
    "no version follows a fault": ("progress", lambda record: _add_interval(record, "progress", seconds=0)),
}


def judge_forgeries(record: Record) -> Iterator[tuple[str, str]]:
    """Yield each forgery with `reported`, `MISSED` or, if the record has nothing to edit, `inapplicable`."""
    original, encoded = Judge(record), msgpack.encode(record)
    original.check_promises()
    for name, (promise, edit_record) in _FORGERIES.items():
        forged = record.copy()
        forged.update(msgpack.decode(encoded))
        try:
            edit_record(forged)
        except (StopIteration, IndexError):
            yield name, "inapplicable"
            continue
        judge = Judge(forged)
        judge.check_promises()
        is_reported = len(judge.violations[promise]) > len(original.violations[promise])
        yield name, "reported" if is_reported else "MISSED"
