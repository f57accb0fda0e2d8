"""Judging P6 from the updates and the answers that the sites sent."""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from mtfed.protocol.base import Buffer, encode, hash_bytes
from mtfed.protocol.manifest import HeadRecord
from mtfed.protocol.masking import ENCODER_SEGMENT
from mtfed.protocol.rounds import Receipt, Update
from mtfed.protocol.site_api import REGISTER_TASKS
from mtfed.simulation.history.events import AnswerSent, Event, Request, Response, UpdateSent
from mtfed.simulation.history.observer import Observation

_MASKED_SITE_COUNT = 5


def is_unmasked(data: Buffer) -> bool:
    """Return whether the bytes are not uniform. Without a mask, many of them are 0 or 255."""
    values = np.frombuffer(data, np.uint8)
    return int(np.count_nonzero((values == 0) | (values == 255))) > len(values) / 32 + 16


def list_unmasked_segments(update: Update) -> tuple[str, ...]:
    return tuple(sorted(name for name in update.segments if is_unmasked(update.get_segment(name))))


def check_masks(events: Sequence[Event], observation: Observation) -> Iterator[str]:
    yield from _check_updates(events)
    yield from _check_answers(events, observation)


def _check_updates(events: Sequence[Event]) -> Iterator[str]:
    """From 5 sites on every segment is masked, and a task that is registered as masked-only always is."""
    assigned: dict[int, set[str]] = defaultdict(set)
    for event in events:
        if isinstance(event, Response) and event.assignment:
            assigned[event.assignment.round_number].add(event.client)
    masked_only: dict[str, tuple[str, ...]] = {}
    for event in events:
        if isinstance(event, Request) and event.path == REGISTER_TASKS.path:
            masked_only[event.client] = event.masked_only_tasks
        elif isinstance(event, UpdateSent):
            site_count = len(assigned[event.round_number])
            if event.has_plaintext_bounds and site_count >= _MASKED_SITE_COUNT:
                yield f"{event.client} stated its bounds in plaintext in round {event.round_number}"
            for name in event.unmasked_segments:
                if site_count >= _MASKED_SITE_COUNT or name in masked_only.get(event.client, ()):
                    yield (
                        f"{event.client} sent {name or 'the encoder'} unmasked in round "
                        f"{event.round_number}, which has {site_count} sites"
                    )


def _check_answers(events: Sequence[Event], observation: Observation) -> Iterator[str]:
    """Every answer, accepted or not, is for the round's recorded set, and has only segments at quorum."""
    manifests = {version.manifest.round_number: version.manifest for version in observation.versions}
    sealed_sets: dict[int, Sequence[Receipt]] = {
        round_number: record.receipts for round_number, record in (observation.refusals | manifests).items()
    }
    quorums = {
        event.assignment.round_number: event.assignment.quorums
        for event in events
        if isinstance(event, Response) and event.assignment
    }
    for answer in (event for event in events if isinstance(event, AnswerSent)):
        subject = f"the answer of {answer.client} for round {answer.round_number}"
        receipts = sealed_sets.get(answer.round_number, ())
        if answer.sealed_set_hash != hash_bytes(encode(sorted(receipt.digest for receipt in receipts))):
            yield f"{subject} is not for the updates that the round lists"
        manifest = manifests.get(answer.round_number)
        for name in answer.segments:
            count = sum(name == ENCODER_SEGMENT or name in receipt.summary.tasks for receipt in receipts)
            if count < (quorum := quorums.get(answer.round_number, {}).get(name, 1)):
                yield f"{subject} releases {name or 'the encoder'} with {count} updates, quorum {quorum}"
            elif manifest is not None and name in manifest.heads and _is_withheld(manifest.heads[name]):
                yield f"{subject} releases the stale head {name}"


def _is_withheld(head: HeadRecord) -> bool:
    """An outdated head stays stale in a validation round, although that round may release its reports."""
    return head.is_stale and (bool(head.is_below_minimum) or not head.is_outdated)
