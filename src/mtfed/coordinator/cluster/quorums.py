"""The members and the quorums of the next round. Pure functions.

A default quorum follows the sites that count toward it, which each site's `QuorumTasks` list. They only grow,
with two exceptions: the administrator starts a new generation, or the site itself states that it does not
train a task. Every other change to a site's record starts with `SiteRecord.pin_quorum_tasks`.
"""

from collections.abc import Mapping

from msgspec.structs import replace

from mtfed.aggregation.planning import compute_quorums, select_members
from mtfed.protocol.masking import MINIMUM_MASKED_SITE_COUNT
from mtfed.protocol.rounds import Quorums
from mtfed.storage.records import RoundRecord, SettingsRecord, SiteRecord


def select_round_members(
    sites: Mapping[str, SiteRecord],
    record: SettingsRecord,
    *,
    minimum_masked_count: float = MINIMUM_MASKED_SITE_COUNT,
) -> tuple[dict[str, dict[str, int]], bool]:
    """Return the label counts of the next round's members, and whether that round is masked."""
    return select_members(
        record.settings,
        {site_id: {} if site.is_revoked else site.label_counts for site_id, site in sites.items()},
        {site_id: site.masked_only_tasks for site_id, site in sites.items()},
        suspended_sites={site_id for site_id, site in sites.items() if site.is_suspended},
        minimum_masked_count=minimum_masked_count,
    )


def release_stated_tasks(site: SiteRecord, record: SettingsRecord) -> SiteRecord:
    """Let a pinned site that has just registered stop counting for the tasks that it says it cannot train."""
    tasks = site.get_quorum_tasks(record)
    tasks = replace(
        tasks,
        registered=tasks.registered.difference(site.excluded_tasks).union(site.label_counts),
        unchecked=tasks.unchecked.difference(site.checked_tasks, site.label_counts, site.excluded_tasks),
    )
    return replace(site, quorum_tasks=tasks)


def list_unchecked_sites(sites: Mapping[str, SiteRecord], record: SettingsRecord) -> dict[str, list[str]]:
    """Return, by task, the sites that count toward its quorum only because they may have labels."""
    site_ids: dict[str, list[str]] = {}
    unchecked_tasks, _ = select_members(
        record.settings,
        {
            site_id: dict.fromkeys(site.get_quorum_tasks(record).unchecked, 1)
            for site_id, site in sites.items()
        },
        {site_id: site.masked_only_tasks for site_id, site in sites.items()},
    )
    for site_id, tasks in unchecked_tasks.items():
        for task in tasks:
            site_ids.setdefault(task, []).append(site_id)
    return site_ids


def select_counted_tasks(
    sites: Mapping[str, SiteRecord], record: SettingsRecord, *, counts_undated_losses: bool = False
) -> dict[str, dict[str, int]]:
    """Return, as label counts of 1, the tasks toward whose quorums each site counts.

    A loss that a release up to 0.3.1 stored is undated: it has no generation.
    """

    def list_tasks(site: SiteRecord) -> frozenset[str]:
        tasks = site.get_quorum_tasks(record)
        has_undated_losses = counts_undated_losses and site.quorum_tasks is None
        undated_tasks = site.list_lost_tasks() - site.loss_generations.keys() if has_undated_losses else ()
        return tasks.registered.union(tasks.unchecked, undated_tasks)

    counted_tasks, _ = select_members(
        record.settings,
        {site_id: dict.fromkeys(list_tasks(site), 1) for site_id, site in sites.items()},
        {site_id: site.masked_only_tasks for site_id, site in sites.items()},
    )
    return counted_tasks


def compute_next_quorums(
    sites: Mapping[str, SiteRecord], record: SettingsRecord, previous: RoundRecord
) -> Quorums:
    """Return the quorums of the round that follows `previous`."""

    def compute_counted_quorums(floors: Quorums | None, *, counts_undated_losses: bool) -> Quorums:
        counted_tasks = select_counted_tasks(sites, record, counts_undated_losses=counts_undated_losses)
        encoder_sites = {
            site_id: tasks
            for site_id, tasks in counted_tasks.items()
            if tasks.keys() - sites[site_id].get_quorum_tasks(record).unchecked
        }
        return Quorums(
            encoder=compute_quorums(record.settings, encoder_sites, floors).encoder,
            heads=compute_quorums(record.settings, counted_tasks, floors).heads,
        )

    floors, former = None, previous.quorums
    if former is not None and previous.settings_generation == record.generation:
        # An undated loss may precede the last recomputation, so it can keep a quorum but never raise it.
        limits = compute_counted_quorums(None, counts_undated_losses=True)
        heads = {task: min(quorum, former.heads.get(task, 1)) for task, quorum in limits.heads.items()}
        floors = Quorums(encoder=min(limits.encoder, former.encoder), heads=heads)
    return compute_counted_quorums(floors, counts_undated_losses=False)
