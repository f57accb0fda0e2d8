"""The quorums of the next round. Pure functions.

A default quorum follows the sites that count toward it: its members, and those that were lost since the
administrator last had the quorums recomputed. A site is lost if it is revoked or suspended, or has stopped
registering the task without a reason. One that gives a reason stops counting, and nothing else changes.

An enrolled site that is not excluded also counts toward an added task's head until it has checked whether
it has labels for it.
"""

from collections.abc import Mapping

from mtfed.aggregation.planning import compute_quorums, select_members
from mtfed.protocol.rounds import Quorums
from mtfed.storage.records import RoundRecord, SettingsRecord, SiteRecord


def list_unchecked_tasks(site: SiteRecord, record: SettingsRecord) -> list[str]:
    """Return the added tasks of which it is unknown whether `site` has labels."""
    known_tasks = {*site.checked_tasks, *site.label_counts, *site.excluded_tasks}
    return [task for task in record.added_tasks or () if task not in known_tasks]


def list_unchecked_sites(sites: Mapping[str, SiteRecord], record: SettingsRecord) -> dict[str, list[str]]:
    """Return, by task, the sites that count toward its quorum only because they may have labels."""
    site_ids: dict[str, list[str]] = {}
    for site_id, tasks in select_counted_tasks(sites, record, counts_undated_losses=False).items():
        for task in tasks.keys() & list_unchecked_tasks(sites[site_id], record):
            site_ids.setdefault(task, []).append(site_id)
    return site_ids


def select_counted_tasks(
    sites: Mapping[str, SiteRecord], record: SettingsRecord, *, counts_undated_losses: bool
) -> dict[str, dict[str, int]]:
    """Return, as label counts of 1, the tasks toward whose quorums each site counts.

    A loss that a release up to 0.3.1 stored is undated: it has no generation.
    """
    default_generation = record.generation if counts_undated_losses else None

    def list_tasks(site: SiteRecord) -> list[str]:
        lost_tasks = site.withdrawal_times.keys() - site.excluded_tasks.keys()
        if site.has_departed:
            lost_tasks |= site.label_counts.keys()
        tasks = [
            *(() if site.has_departed else site.label_counts),
            *(
                task
                for task in lost_tasks
                if site.loss_generations.get(task, default_generation) == record.generation
            ),
        ]
        can_join = site.public_key is not None and not (site.has_departed or lost_tasks)
        return [*tasks, *list_unchecked_tasks(site, record)] if tasks or can_join else []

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
            if tasks.keys() - list_unchecked_tasks(sites[site_id], record)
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
