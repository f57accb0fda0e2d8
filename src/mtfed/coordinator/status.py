"""The cluster status that `mtfed status` and the dashboard show."""

import asyncio

from mtfed.coordinator import peer_api, round_logic
from mtfed.coordinator.node import Node
from mtfed.protocol.admin_api import ClusterStatus, ReplicaStatus, RoundStatus, SiteOutcome, SiteStatus
from mtfed.protocol.cluster import ReplicaAddress
from mtfed.protocol.endpoint import Empty
from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.storage.records import RoundState

_PEER_TIMEOUT_SECONDS = 1.0


async def get_cluster_status(node: Node) -> ClusterStatus:
    view = node.view
    replicas = await asyncio.gather(*(_get_replica_status(node, item) for item in node.peers.get_addresses()))
    await view.synchronize()
    record, receipts, age_seconds = view.round, dict(view.receipts), view.round_age_seconds
    manifest = await node.history.get_manifest(record.latest)
    plan = None if record.plan_hash is None else await node.history.get_plan(record)
    current_round = None
    if plan is not None and record.state is not RoundState.FINISHED:
        is_open = record.state is RoundState.OPEN
        seconds_remaining = round_logic.get_seconds_remaining(
            plan, age_seconds=age_seconds, minimum_extension_seconds=node.minimum_extension_seconds
        )
        current_round = RoundStatus(
            round_number=record.round_number,
            state="open" if is_open else "sealed",
            seconds_remaining=seconds_remaining if is_open else 0.0,
            member_count=len(plan.members),
            receipt_count=len(receipts),
            head_receipt_counts=dict(round_logic.count_head_receipts(receipts.values())),
            quorums=plan.quorums,
        )
    included = {receipt.site_id: receipt for receipt in manifest.receipts}
    return ClusterStatus(
        name=node.history.definition.name,
        epoch=view.federation.epoch,
        definition_hash=view.federation.definition_hash,
        settings=view.settings.settings,
        is_paused=view.settings.is_paused,
        latest=record.latest,
        last_round_number=record.round_number,
        current_round=current_round,
        sites=_list_site_statuses(node, record.round_number, plan, uploaded=receipts, included=included),
        replicas=tuple(replicas),
    )


async def _get_replica_status(node: Node, address: ReplicaAddress) -> ReplicaStatus:
    if address.name == node.peers.name:
        return node.get_status()
    try:
        return await node.peers.call(
            address.name, peer_api.GET_STATUS, Empty(), timeout_seconds=_PEER_TIMEOUT_SECONDS
        )
    except UnavailableError:
        return ReplicaStatus(address=address, state="unreachable", is_leader=False)


def _list_site_statuses(
    node: Node,
    round_number: int,
    plan: RoundPlan | None,
    *,
    uploaded: dict[str, Receipt],
    included: dict[str, Receipt],
) -> tuple[SiteStatus, ...]:
    declined = node.activity.get_declined_sites(round_number)
    active = node.activity.get_active_sites(round_number)

    def get_outcome(site_id: str) -> SiteOutcome:
        if site_id in uploaded:
            return "uploaded"
        if site_id in declined:
            return "declined"
        if site_id in included:
            return "included"
        return "active" if site_id in active else "absent"

    statuses = []
    for site_id, site in sorted(node.view.sites.items()):
        receipt = uploaded.get(site_id) or included.get(site_id)
        member = None if plan is None else plan.members.get(site_id)
        statuses.append(
            SiteStatus(
                site_id=site_id,
                state="revoked" if site.is_revoked else "invited" if site.public_key is None else "enrolled",
                label_counts=site.label_counts,
                outcome=get_outcome(site_id),
                decline_reason=node.activity.declines[site_id].reason if site_id in declined else None,
                uplink_kilobits_per_second=None if receipt is None else receipt.uplink_kilobits_per_second,
                uplink_bits=None if member is None else member.uplink_bits,
            )
        )
    return tuple(statuses)
