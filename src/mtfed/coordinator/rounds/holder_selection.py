"""Which sites a masked round names as key holders. Pure; journal/key-holder-regions.md has the reasons."""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

from mtfed.coordinator.rounds.liveness import LivenessTable, ProcessRecord, RoundContext, is_running
from mtfed.coordinator.rounds.presence import is_responsive
from mtfed.masking.envelopes import verify_key_holder
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.masking import KEY_HOLDER_COUNT, KeyHolder, KeyHolders
from mtfed.protocol.settings import SiteSettings
from mtfed.protocol.site_api import Phase

_FAST_KILOBITS_PER_SECOND = 20_000
"""An answer takes 0.16 s at this rate. Faster links rank equally, so that the key holders seldom change."""
_SLOW_KILOBITS_PER_SECOND = 2048
"""An answer takes 1.6 s at this rate. Higher estimates vary with the replicas' load as well as the link."""
_NOISE_FACTOR = 4
"""A busy replica or site makes the estimates of equal links differ by up to this factor."""
_SITES_PER_SCALE = 500


def select_key_holders(
    federation_id: str,
    site_keys: Mapping[str, bytes],
    table: LivenessTable,
    context: RoundContext,
    *,
    site_tasks: Mapping[str, Collection[str]],
    site_settings: Mapping[str, SiteSettings],
    refusal_counts: Mapping[str, int],
    previous_holders: Collection[KeyHolder] = (),
) -> KeyHolders | None:
    """Return three running sites of `site_keys` with distinct valid keys, if there are that many.

    They are healthy, then in different regions, then not suspected of one refusal, then not on slow links,
    then not both sites of a rarest task, then on the fastest links, then far apart in the order of the site
    IDs, in which the sites of one region or hospital group are usually adjacent. Of two regions the larger
    gets two key holders, because its loss ends the encoder's quorum anyway.

    A site deletes a key once one round has named it and the next has not. So an offer must be recent, or one
    of the `previous_holders`. A replica that was cut off has only older ones.
    """
    named_offers = [holder.offer for holder in previous_holders]
    site_indexes = {site_id: index for index, site_id in enumerate(sorted(site_keys))}
    regions = {
        site_id: settings.region.casefold()
        for site_id, settings in site_settings.items()
        if settings.region is not None and site_id in site_keys
    }
    scale = 1 + len(site_keys) // _SITES_PER_SCALE
    region_sizes = Counter(regions.values())
    task_sizes = Counter(task for tasks in site_tasks.values() for task in tasks)
    rarest_tasks = {task for task, size in task_sizes.items() if size == min(task_sizes.values())}
    health_groups = defaultdict[tuple[bool, int, bool], list[ProcessRecord]](list)
    for process in table.list_processes(site_keys):
        if process.key_offer is None:
            continue
        has_offer = _has_recent_offer(process, context.round_number) or process.key_offer in named_offers
        if has_offer and is_running(process, context):
            is_behind = process.phase is Phase.CATCHING_UP or process.phase.is_blocked
            # One refusal is usually a restart, which is no reason to give another region two key holders.
            repeated_count = max(refusal_counts.get(process.site_id, 0) - 1, 0)
            health_groups[not is_responsive(process, context), repeated_count, is_behind].append(process)
    holders: list[KeyHolder] = []
    rates = [item.peak_kilobits_per_second for group in health_groups.values() for item in group]
    fast_rate = _compute_fast_rate(rates) if scale == 1 else math.inf

    def rank_process(process: ProcessRecord) -> tuple[float, ...]:
        """The rank depends on the `holders` so far."""
        index, region = site_indexes[process.site_id], regions.get(process.site_id)
        shares_region = region is not None and any(regions.get(item.site_id) == region for item in holders)
        rate = process.peak_kilobits_per_second
        rate_class = _classify_rate(math.inf if rate >= fast_rate else rate, scale)
        return (
            shares_region,
            -region_sizes[region] if region is not None and shares_region else 0,
            refusal_counts.get(process.site_id, 0),
            -min(rate_class, _classify_rate(scale * _SLOW_KILOBITS_PER_SECOND, scale)),
            sum(
                task in site_tasks[process.site_id] and task in site_tasks[holder.site_id]
                for task in rarest_tasks
                for holder in holders
            ),
            -rate_class,
            -min((abs(index - site_indexes[holder.site_id]) for holder in holders), default=0),
            index,
            process.first_seen_at,
        )

    for _, candidates in sorted(health_groups.items()):
        while candidates:
            candidates.remove(process := min(candidates, key=rank_process))
            holder = _create_key_holder(federation_id, site_keys[process.site_id], process)
            if holder is not None and all(map(holder.is_distinct, holders)):
                holders.append(holder)
            if len(holders) == KEY_HOLDER_COUNT:
                return holders[0], holders[1], holders[2]
    return None


def _has_recent_offer(process: ProcessRecord, last_round: int) -> bool:
    """Whether no round before `last_round` can have named the offer. A site replaces a key that is named."""
    follows_terms = min(process.offer_round, process.handled_round) >= last_round - 1
    return process.offer_round >= last_round or follows_terms


def _compute_fast_rate(rates: Collection[float]) -> float:
    """Return the lowest estimate whose link may equal that of the third fastest site, and is not slow."""
    reference_rate = min(heapq.nlargest(KEY_HOLDER_COUNT, rates), default=0.0)
    return max(reference_rate / _NOISE_FACTOR, _SLOW_KILOBITS_PER_SECOND)


def _classify_rate(kilobits_per_second: float, scale: int) -> int:
    """Return the rate's class. A class spans a factor of two, or less in a large federation.

    A key holder downloads 4 kB for each site, and a busy replica brings all sites' estimates close together.
    """
    return math.floor(scale * math.log2(min(max(kilobits_per_second, 1), scale * _FAST_KILOBITS_PER_SECOND)))


def _create_key_holder(federation_id: str, site_key: bytes, process: ProcessRecord) -> KeyHolder | None:
    """Return None unless the key that `process` has offered is valid."""
    assert process.key_offer is not None
    holder = KeyHolder(
        site_id=process.site_id, instance_id=process.instance_id, site_key=site_key, offer=process.key_offer
    )
    try:
        verify_key_holder(federation_id, holder)
    except VerificationError:
        return None
    return holder
