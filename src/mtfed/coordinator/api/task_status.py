"""Which sites a task's head lacks and why, and what an operator can do about it. Pure functions."""

from collections.abc import Container, Mapping, Sequence

from mtfed.aggregation.planning import MINIMUM_HEAD_QUORUM
from mtfed.coordinator.api.site_status import list_recoveries
from mtfed.learning.fits import compute_unfitted_shares, is_finished_on_encoder
from mtfed.learning.state import Cycle, HeadFit, LearnerState
from mtfed.learning.triggers import get_retry_version
from mtfed.protocol.admin_api import MissingSite, SiteStatus, TaskStatus, format_names
from mtfed.protocol.manifest import HeadRecord, Manifest
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import ExclusionReason
from mtfed.storage.records import SiteRecord

_REVOKED = "revoked"
_SUSPENDED = "suspended"
_RESTRICTED = "restricted in federation.toml"
_EXCLUDED = "excluded until it returns"
_UNCERTAIN_MEAN_ADVICE = (
    "The noise of the sites' privacy budgets leaves its mean prediction uncertain. Run `mtfed recalibrate` "
    "where it is used, or have those sites raise `epsilon` and run `mtfed admin retrain`."
)
_NO_EVIDENCE_ADVICE = (
    "It predicts only its mean, because it was no better than that on held-out subjects. It needs more "
    "labelled subjects, codes that predict it, or validation subjects at its sites."
)
_DEFERRAL = "Its head lacks the labels of sites that validate but miss training rounds"
_REMEDIES: dict[str, str] = {
    _REVOKED: "invite a revoked site again",
    _SUSPENDED: "invite a suspended site again",
    _RESTRICTED: "add the task to a site's `tasks` in federation.toml",
    ExclusionReason.TOO_FEW_SUBJECTS: (
        "have the sites with too few subjects lower `minimum_subject_count` or set a privacy budget"
    ),
    ExclusionReason.NOT_ALLOWED: "have a site add the task to its `allowed_tasks` again",
    ExclusionReason.UNACCEPTED_DEFINITION: "have the sites review `mtfed site definitions`",
    ExclusionReason.DEFINITION_MISMATCH: "have the sites accept the task's current definition",
    ExclusionReason.UNDERIVABLE_LABELS: "have the sites map the codes that `mtfed site check` reports",
    ExclusionReason.WRONG_LABEL_SCALE: "have the sites correct the labels that `mtfed site check` reports",
}


def describe_task(
    task: str,
    settings: Settings,
    manifest: Manifest,
    sites: Sequence[SiteStatus],
    records: Mapping[str, SiteRecord],
    *,
    cycle: Cycle | None,
    quorum: int,
    changed_at: float | None,
    now: float,
    unchecked_sites: Sequence[str] = (),
    fit: HeadFit | None = None,
) -> TaskStatus:
    """`manifest`, `cycle` and `fit` are the latest version's, `quorum` the next round's."""
    head = manifest.heads.get(task) or HeadRecord(quorum=quorum, is_stale=False, changed_version=0)
    members = [site for site in sites if task in site.label_counts]
    # A site whose outcome is unknown may be reconnecting.
    absent_count = sum(not site.is_available and site.outcome != "unknown" for site in members)
    lacks_quorum = len(members) - absent_count < quorum
    missing_sites: list[MissingSite] = []
    withheld_ids = set(head.withheld_sites)
    if head.is_stale or lacks_quorum:
        delivered_ids = withheld_ids if head.is_stale and not manifest.is_migration else None
        missing_sites = [
            *filter(None, (_find_former_member(task, site, records[site.site_id], now) for site in sites)),
            *filter(None, (_find_missing_member(site, delivered_ids, manifest, now) for site in members)),
        ]
        missing_sites.sort(key=lambda site: site.since or 0.0, reverse=True)
    missing_ids = {site.site_id for site in missing_sites}
    # The verdict on the class minimum covers only the sites that the latest version has.
    omitted_ids = [site.site_id for site in members if site.site_id not in withheld_ids]
    advice = None
    if unchecked_sites and len(members) < quorum:
        advice = (
            f"It has {len(members)} of the {quorum} sites of its quorum. These sites have not yet looked for "
            f"its labels, and count toward a default quorum: {format_names(unchecked_sites)}. "
            "If they stay absent, run `mtfed admin exclude-absent`."
        )
    elif len(members) < quorum and any(site.state != "invited" for site in sites):
        advice = _describe_remedies(task, settings, missing_sites, member_count=len(members), quorum=quorum)
        absent_sites = [
            site for site in sites if site.site_id in missing_ids and site.condition not in _REMEDIES
        ]
        advice = " ".join([advice, *list_recoveries(absent_sites)])
    elif head.is_below_minimum and head.quorum == len(head.withheld_sites) == 1:
        advice = (
            f"Only {head.withheld_sites[0]} has delivered it, and the key holders reveal no single site's "
            "update. Add a site, or have that one set `allows_unmasked_updates = true` under [policy]."
        )
    elif absent_count and (lacks_quorum or head.is_below_minimum):
        shortage = f"its quorum is {quorum}" if lacks_quorum else "they have too few subjects in one class"
        if not lacks_quorum and 0 < len(withheld_ids) < head.quorum:  # The verdict is an earlier round's.
            shortage = f"the last round had {len(withheld_ids)} of the {head.quorum} updates of its quorum"
        recoveries = list_recoveries([site for site in sites if site.site_id in missing_ids])
        count = len(members) - absent_count
        advice = f"Only {count} of its {len(members)} sites take part, and {shortage}."
        advice = " ".join([advice, "Contact the missing sites.", *recoveries])
    elif head.is_below_minimum and omitted_ids and not manifest.is_migration:
        advice = (
            f"Version {manifest.version} lacks the updates of {format_names(omitted_ids)}, and the others "
            "have too few subjects in one class. If those sites keep missing rounds, raise `round_seconds`."
        )
    elif head.is_below_minimum and not omitted_ids:
        advice = (
            "Without the site that has the most, its sites have too few subjects in one class. To train it, "
            "add a site that has such subjects, or have the sites lower `minimum_subject_count`."
        )
    elif task in manifest.heads:
        advice = (
            _describe_deferral(manifest, cycle, task)
            or _describe_mismatch(task, head, fit, members)
            or (_NO_EVIDENCE_ADVICE if head.lacks_evidence else None)
        )
    return TaskStatus(
        state=head.state,
        changed_version=head.changed_version,
        changed_at=changed_at,
        site_count=len(members),
        quorum=quorum,
        missing_sites=tuple(missing_sites),
        advice=advice,
    )


def list_deferral_alerts(tasks: Mapping[str, TaskStatus]) -> list[str]:
    """A head whose cycle is deferred meets its quorum in validation rounds, so it may not be stale."""
    return [
        f"the training of {name} is deferred: {task.advice}"
        for name, task in tasks.items()
        if task.advice and task.advice.startswith(_DEFERRAL)
    ]


def list_migration_alerts(state: LearnerState, manifest: Manifest, settings: Settings) -> list[str]:
    """Name the served heads for which a migration's promotion waits. `state` is that of `manifest`."""
    tasks = [
        task
        for task, head in manifest.heads.items()
        if state.awaits_migrated_heads and task in settings.tasks and head.changed_version
        if head.is_stale or not is_finished_on_encoder(state, task)
    ]
    alert = (
        f"the promotion of the changed model waits for {format_names(tasks)}, and the former model stays "
        "served. Restore each task's quorum, or remove the task from federation.toml. "
        "If it has its quorum and no cycle starts, run `mtfed admin retrain`"
    )
    return [alert] if tasks else []


def _describe_deferral(manifest: Manifest, cycle: Cycle | None, task: str) -> str | None:
    """An incomplete encoder has an alert of its own."""
    if not cycle or cycle.is_encoder_incomplete or not (version := get_retry_version(cycle, manifest, task)):
        return None
    site_ids = {*manifest.heads[task].site_weights, *manifest.heads[task].withheld_sites}
    names = format_names(
        sorted(site_ids.intersection(cycle.slow_sites) or site_ids.intersection(cycle.offline_sites))
    )
    return (
        f"{_DEFERRAL}{names and f': {names}'}. Raise `round_seconds`, or repair those sites and run "
        f"`mtfed admin retrain`. Otherwise the next attempt follows version {version}."
    )


def _describe_mismatch(
    task: str, head: HeadRecord, fit: HeadFit | None, members: Sequence[SiteStatus]
) -> str | None:
    if "definition" in (head.mismatches or ()):
        return "It was fitted to an earlier definition of the task. The next completed cycle replaces it."
    shares = compute_unfitted_shares(fit, {site.site_id: site.label_counts[task] for site in members})
    if "sites" not in (head.mismatches or ()) or not shares:
        return _UNCERTAIN_MEAN_ADVICE if "mean" in (head.mismatches or ()) else None
    return (
        f"It is not calibrated for the patients of {format_names(sorted(shares))}. "
        "Once those sites take part, a cycle replaces it. "
        "If they stay absent, run `mtfed admin exclude-absent`."
    )


def _find_former_member(task: str, site: SiteStatus, record: SiteRecord, now: float) -> MissingSite | None:
    """Return why a site that has or had labels for `task` is not one of its members."""
    if task in site.label_counts:
        return None
    if task in record.label_counts:
        reason = _SUSPENDED if record.is_suspended else site.excluded_tasks.get(task, _RESTRICTED)
        reason = _REVOKED if record.is_revoked else reason
        return MissingSite(site_id=site.site_id, reason=reason, since=record.revoked_at)
    if task not in record.excluded_tasks and task not in record.withdrawal_times:
        return None
    since = record.withdrawal_times.get(task)
    if record.is_revoked or task in record.excluded_tasks:
        reason = _REVOKED if record.is_revoked else record.excluded_tasks[task]
    elif record.label_counts or site.is_available:
        reason = "withdrawn"
    else:  # `mtfed admin exclude-absent` withdraws all tasks of a site.
        reason, since = f"{_describe_outcome(site)}, {_EXCLUDED}", _get_absence_time(site, now)
    return MissingSite(site_id=site.site_id, reason=reason, since=since)


def _find_missing_member(
    site: SiteStatus, delivered_ids: Container[str] | None, manifest: Manifest, now: float
) -> MissingSite | None:
    """`delivered_ids` is None unless a round has left the head stale."""
    if not site.is_contributing:
        since = _get_absence_time(site, now)
        return MissingSite(site_id=site.site_id, reason=_describe_outcome(site), since=since)
    if delivered_ids is not None and site.site_id not in delivered_ids:
        return MissingSite(site_id=site.site_id, reason=f"no update in version {manifest.version}")
    return None


def _get_absence_time(site: SiteStatus, now: float) -> float | None:
    seconds = site.seconds_since_seen if site.outcome == "absent" else None
    return None if seconds is None else now - seconds


def _describe_outcome(site: SiteStatus) -> str:
    return f"declined: {site.decline_reason}" if site.outcome == "declined" else site.outcome


def _describe_remedies(
    task: str, settings: Settings, missing_sites: Sequence[MissingSite], *, member_count: int, quorum: int
) -> str:
    """Return advice for a task with fewer members than its quorum. Without any, no quorum can be met."""
    addition = f"add a site that has `labels/{task}` and whose policy allows the task"
    if settings.tasks[task].quorum is None and member_count >= MINIMUM_HEAD_QUORUM:
        addition += " and then apply federation.toml"  # Until then the lost sites count beside it.
    remedies = [addition]
    remedies += sorted({_REMEDIES[site.reason] for site in missing_sites if site.reason in _REMEDIES})
    if any(site.reason.endswith(_EXCLUDED) for site in missing_sites):
        remedies.insert(0, "contact the excluded sites")
    if not member_count:
        return f"No site can train it now. To train it, {', or '.join(remedies)}."
    if settings.tasks[task].quorum is None and member_count >= MINIMUM_HEAD_QUORUM:
        remedies.append("run `mtfed admin apply`, which computes the quorum anew")
    else:
        remedies.append(f"set its `quorum` to {member_count} in federation.toml and apply the file")
    return (
        f"It has {member_count} of the {quorum} sites of its quorum. To train it, {', or '.join(remedies)}."
    )
