"""The quorums of the next round. Pure functions.

A default quorum follows the sites that count toward it: its members, and those that were lost since the
administrator last had the quorums recomputed. A site is lost if it is revoked or suspended, or has stopped
registering the task without a reason. One that gives a reason stops counting, and nothing else changes.
"""

from collections.abc import Mapping

from mtfed.aggregation.planning import compute_quorums, select_members
from mtfed.protocol.rounds import Quorums
from mtfed.storage.records import RoundRecord, SettingsRecord, SiteRecord


def select_counted_tasks(
    sites: Mapping[str, SiteRecord], record: SettingsRecord, previous: RoundRecord
) -> dict[str, dict[str, int]]:
    """Return, as label counts of 1, the tasks toward whose quorums each site counts.

    A restore and releases up to 0.3.1 record no generation for a loss. Such a loss counts only while the
    quorums of `previous` are in force, and so bound the result.
    """
    default_generation = record.generation if _get_former_quorums(record, previous) else None

    def list_tasks(site: SiteRecord) -> list[str]:
        lost_tasks = site.withdrawal_times.keys() - site.excluded_tasks.keys()
        if site.has_departed:
            lost_tasks |= site.label_counts.keys()
        return [
            *(() if site.has_departed else site.label_counts),
            *(
                task
                for task in lost_tasks
                if site.loss_generations.get(task, default_generation) == record.generation
            ),
        ]

    counted_tasks, _ = select_members(
        record.settings,
        {site_id: dict.fromkeys(list_tasks(site), 1) for site_id, site in sites.items()},
        {site_id: site.masked_only_tasks for site_id, site in sites.items()},
    )
    return counted_tasks


def compute_next_quorums(
    sites: Mapping[str, SiteRecord],
    record: SettingsRecord,
    previous: RoundRecord,
    members: Mapping[str, Mapping[str, int]],
) -> Quorums:
    """Return the quorums of the round that follows `previous` and has the label counts `members`."""
    floors = compute_quorums(record.settings, select_counted_tasks(sites, record, previous), None)
    if former := _get_former_quorums(record, previous):  # A lost site keeps a quorum, but never raises it.
        heads = {task: min(quorum, former.heads.get(task, quorum)) for task, quorum in floors.heads.items()}
        floors = Quorums(encoder=min(floors.encoder, former.encoder), heads=heads)
    return compute_quorums(record.settings, members, floors)


def _get_former_quorums(record: SettingsRecord, previous: RoundRecord) -> Quorums | None:
    return previous.quorums if previous.settings_generation == record.generation else None
