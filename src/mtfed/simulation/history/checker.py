"""Judging the promises P1 to P6 from what clients sent and received.

The inputs are the recorded events and the observer's final reads. No replica's log, metric or file is
consulted.
"""

import itertools
from collections.abc import Iterator, Sequence

from mtfed.protocol.base import Struct
from mtfed.protocol.errors import ErrorCode, VerificationError
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.signing import verify_version
from mtfed.simulation.history.events import Event, Leak, Request, Response, VersionInstalled
from mtfed.simulation.history.masks import check_masks
from mtfed.simulation.history.observer import Observation
from mtfed.simulation.history.quorums import check_quorums, list_head_sites
from mtfed.simulation.history.version_order import check_version_order

MAXIMUM_VIOLATION_COUNT = 50
"""Per promise."""


class Violation(Struct, frozen=True, kw_only=True):
    promise: str
    description: str


def check_history(events: Sequence[Event], observation: Observation) -> list[Violation]:
    """Return the violations. `events` are in order of time, and `observation` was made after all of them."""
    responses = [event for event in events if isinstance(event, Response)]
    checks = {
        "P1": itertools.chain(_check_chain(observation), _check_seen_versions(events, observation)),
        "P2": itertools.chain(_check_updates(events, observation), _check_manifests(responses, observation)),
        "P3": itertools.chain(_check_fetches(responses, observation), check_version_order(events)),
        "P4": check_quorums(events, observation),
        "P5": (f"{event.client}: {event.description}" for event in events if isinstance(event, Leak)),
        "P6": check_masks(events, observation),
    }
    return [
        Violation(promise=promise, description=description)
        for promise, descriptions in checks.items()
        for description in itertools.islice(dict.fromkeys(descriptions), MAXIMUM_VIOLATION_COUNT)
    ]


def _check_chain(observation: Observation) -> Iterator[str]:
    """Every replica serves the same signed chain of versions, and each version can be rebuilt."""
    yield from observation.losses
    for name, rounds in observation.rounds_by_replica.items():
        if rounds != observation.rounds:
            yield f"{name} lists other rounds than its peers: {len(rounds)} against {len(observation.rounds)}"
    parent_hash = None
    for index, version in enumerate(observation.versions):
        record, manifest = version.record, version.manifest
        if record.version != index or manifest.version != index or manifest.parent_hash != parent_hash:
            yield f"version {record.version} does not follow version {index - 1}"
        if not version.model_hash == record.model_hash == manifest.model_hash:
            yield f"the steps up to version {record.version} do not rebuild its model hash"
        try:
            verify_version(observation.definition, record, trust=None)
        except VerificationError as error:
            yield str(error)
        parent_hash = record.manifest_hash


def _check_seen_versions(events: Sequence[Event], observation: Observation) -> Iterator[str]:
    """Every version that a client was ever told of, or installed, is in the final chain."""
    final = {result.version.version: result.version for result in observation.rounds if result.version}
    for event in (event for event in events if isinstance(event, VersionInstalled)):
        record = final.get(event.version.version)
        if record is None or record.manifest_hash != event.version.manifest_hash:
            yield f"{event.client} installed a version {event.version.version} that the final chain lacks"
    for response in (event for event in events if isinstance(event, Response)):
        for record in (*response.versions, response.latest):
            if record is not None and final.get(record.version) != record:
                outcome = "replaced" if record.version in final else "lost"
                yield f"version {record.version} ({record.manifest_hash}) was served, then {outcome}"


def _list_recorded_receipts(observation: Observation) -> Iterator[tuple[int, Receipt]]:
    for version in observation.versions:
        yield from ((version.manifest.round_number, update.receipt) for update in version.manifest.updates)
    for refusal in observation.refusals.values():
        yield from ((refusal.round_number, receipt) for receipt in refusal.receipts)


def _check_updates(events: Sequence[Event], observation: Observation) -> Iterator[str]:
    """Every acknowledged update is in exactly one record, and every recorded update was sent."""
    sent = {
        (event.client, event.piece.round_number, event.piece.digest)
        for event in events
        if isinstance(event, Request) and event.piece and event.piece.size and not event.is_invalid
    }
    recorded: dict[tuple[str, int], Receipt] = {}
    receipt: Receipt | None
    for round_number, receipt in _list_recorded_receipts(observation):
        key = (receipt.site_id, receipt.round_number)
        if key in recorded or receipt.round_number != round_number:
            yield f"round {round_number} lists {_name_update(*key)} again, or outside its round"
        if (*key, receipt.digest) not in sent:
            yield f"round {round_number} lists {_name_update(*key)}, but the site sent no such valid update"
        recorded[key] = receipt
    finished_rounds = {result.round_number for result in observation.rounds}
    for response in (event for event in events if isinstance(event, Response)):
        piece = response.request.piece
        receipt = response.receipt or (response.outcome.receipt if response.outcome else None)
        if receipt is not None:
            key = (response.client, receipt.round_number)
            if piece and (piece.round_number, piece.digest) != (receipt.round_number, receipt.digest):
                yield f"{_name_update(response.client, piece.round_number)} got the receipt of other bytes"
            elif key not in recorded or recorded[key].digest != receipt.digest:
                state = "finished" if receipt.round_number in finished_rounds else "unfinished"
                yield f"{_name_update(*key)} was acknowledged, but its {state} round does not list it"
        elif piece and response.error_code in (ErrorCode.LATE, ErrorCode.CONFLICT):
            key = (response.client, piece.round_number)
            if key in recorded and recorded[key].digest == piece.digest:
                yield f"{_name_update(*key)} was refused as {response.error_code}, but its round lists it"


def _name_update(site_id: str, round_number: int) -> str:
    return f"the update of {site_id} for round {round_number}"


def _check_manifests(responses: Sequence[Response], observation: Observation) -> Iterator[str]:
    """A version lists, per task, exactly its updates for that task, each made on the version's parent."""
    yield from observation.audit_violations
    manifests = {version.manifest.round_number: version.manifest for version in observation.versions}
    for manifest in manifests.values():
        for task, head in manifest.heads.items():
            if sorted([*head.site_weights, *head.withheld_sites]) != sorted(list_head_sites(manifest, task)):
                yield f"version {manifest.version} does not list exactly the updates that trained {task}"
    for response in responses:
        assignment, outcome = response.assignment, response.outcome
        if assignment and assignment.round_number in manifests:
            version = manifests[assignment.round_number].version
            if assignment.base_version != version - 1:
                yield f"version {version} contains updates made on version {assignment.base_version}"
        if outcome and outcome.state != "pending":
            round_number = response.request.outcome_round
            if (outcome.state == "committed") != (round_number in manifests):
                yield f"{response.client} was told that round {round_number} was {outcome.state}"


def _check_fetches(responses: Sequence[Response], observation: Observation) -> Iterator[str]:
    """Every download consists of the bytes of the one commit that it names."""
    model_hashes = {version.record.version: version.record.model_hash for version in observation.versions}
    for response in responses:
        if (download := response.download) and download.digest != observation.download_digests.get(download):
            yield f"the {download.artifact} of version {download.version} was served with other bytes"
        assignment = response.assignment
        if assignment and model_hashes.get(assignment.base_version) != assignment.base_model_hash:
            yield f"round {assignment.round_number} was assigned on a model that is no committed version"
