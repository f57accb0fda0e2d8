"""Which sites a masked round names as key holders, and how long it waits for their answers. Pure."""

import contextlib
from collections.abc import Collection, Iterator, Mapping

from mtfed.coordinator.rounds.liveness import LivenessTable, ProcessRecord, RoundContext, is_running
from mtfed.masking.envelopes import verify_key_holder
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.masking import KEY_HOLDER_COUNT, REQUIRED_ANSWER_COUNT, KeyHolder, KeyHolders
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.site_api import Phase

_FAST_KILOBITS_PER_SECOND = 20_000
"""An answer takes 0.16 s at this rate. Faster links rank equally, so that the key holders seldom change."""


def select_key_holders(
    federation_id: str,
    site_keys: Mapping[str, bytes],
    table: LivenessTable,
    context: RoundContext,
    *,
    avoided_sites: Collection[str],
) -> KeyHolders | None:
    """Return three running sites of `site_keys` with distinct valid keys, if there are that many."""

    def rank_process(process: ProcessRecord) -> tuple[bool, bool, bool, int, str, float]:
        rate = min(process.uplink_kilobits_per_second or 1, _FAST_KILOBITS_PER_SECOND)
        return (
            context.now >= process.expires_at or process.is_disconnected,
            process.site_id in avoided_sites,
            process.phase in (Phase.CATCHING_UP, Phase.STALLED),
            -rate.bit_length(),
            process.site_id,
            process.first_seen_at,
        )

    def iterate_candidates() -> Iterator[KeyHolder]:
        for process in sorted(table.list_processes(site_keys), key=rank_process):
            if process.key_offer is not None and is_running(process, context):
                holder = KeyHolder(
                    site_id=process.site_id,
                    instance_id=process.instance_id,
                    site_key=site_keys[process.site_id],
                    offer=process.key_offer,
                )
                with contextlib.suppress(VerificationError):
                    verify_key_holder(federation_id, holder)
                    yield holder

    holders: list[KeyHolder] = []
    for candidate in iterate_candidates():
        if all(map(candidate.is_distinct, holders)):
            holders.append(candidate)
        if len(holders) == KEY_HOLDER_COUNT:
            return holders[0], holders[1], holders[2]
    return None


def needs_answers(plan: RoundPlan, *, receipt_count: int, answer_count: int) -> bool:
    """Whether the sealed round of `plan` could be committed with more answers."""
    has_quorum = receipt_count >= plan.quorums.encoder
    return plan.masking is not None and has_quorum and answer_count < REQUIRED_ANSWER_COUNT


def can_answer(
    holders: KeyHolders, answered_sites: Collection[str], table: LivenessTable, context: RoundContext
) -> bool:
    """Whether enough of `holders` have answered, or still run the process that has the key."""
    running = {
        (process.site_id, process.instance_id)
        for process in table.list_processes(holder.site_id for holder in holders)
        if context.now < process.expires_at
    }
    count = sum(
        holder.site_id in answered_sites or (holder.site_id, holder.instance_id) in running
        for holder in holders
    )
    return count >= REQUIRED_ANSWER_COUNT or context.is_recovering
