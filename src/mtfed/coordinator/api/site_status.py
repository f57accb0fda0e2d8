"""Each site's outcome, and the alerts that concern sites. Pure functions."""

from collections import defaultdict
from collections.abc import Container, Mapping, Sequence

from mtfed.aggregation.planning import select_label_counts
from mtfed.coordinator.rounds.liveness import LivenessTable, ProcessRecord, RoundContext, is_running
from mtfed.coordinator.rounds.presence import REPEATED_MISS_COUNT
from mtfed.learning.state import read_state
from mtfed.protocol.admin_api import SiteOutcome, SiteStatus, format_names
from mtfed.protocol.endpoint import RELEASE
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.masking import KEY_HOLDER_COUNT
from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import DeclineReason, ExclusionReason, Phase, list_withheld_tasks
from mtfed.storage.records import SiteRecord

_DUPLICATE_ALERT_SECONDS = 3600.0
"""The alert outlasts the second process, which may have run only briefly."""
_STALLING_REFUSAL_COUNT = 2
_UNSTATED_RELEASE = "0.4.3 or earlier"
_PHASE_OUTCOMES: dict[Phase, SiteOutcome] = {
    Phase.STALLED: "stalled",
    Phase.LONG_LOAD: "loading",
    Phase.CATCHING_UP: "behind",
}
_RECOVERIES = {
    "absent": "An absent site rejoins by itself once it runs.",
    "stalled": "A stalled site needs a restart.",
    "outdated": f"An outdated site must install mtfed {RELEASE}.",
    "revoked": "A revoked site needs a new invitation.",
    "suspended": "A suspended site needs a repair and a new invitation.",
}
"""By `SiteStatus.condition`."""
_WITHHOLDING_CAUSE = (
    "because too few sites trained the encoder for its sum to hide each of them. Sites are absent, or have "
    "no task that meets its quorum and its class minimum"
)


def list_site_statuses(
    sites: Mapping[str, SiteRecord],
    table: LivenessTable,
    context: RoundContext,
    *,
    settings: Settings,
    label_counts: Mapping[str, dict[str, int]],
    plan: RoundPlan | None,
    uploaded: Mapping[str, Receipt],
    included: Mapping[str, Receipt],
    last_finished_round: int,
) -> tuple[SiteStatus, ...]:
    """`uploaded` has the receipts of the current round, and `included` those of the latest version."""

    def get_outcome(site_id: str, process: ProcessRecord | None, update_round: int) -> SiteOutcome:
        if sites[site_id].is_suspended:
            return "suspended"
        if process is None:
            return "unknown" if context.is_recovering else "absent"
        if context.now >= process.expires_at:
            return "unknown" if is_running(process, context) else "absent"
        if process.failure_reason is DeclineReason.OUTDATED_RELEASE:
            return "outdated"
        if site_id in uploaded:
            return "uploaded"
        has_declined = process.declined_round >= max(last_finished_round, update_round + 1)
        if process.failure_reason or (has_declined and process.decline_reason != DeclineReason.OUT_OF_TIME):
            return "declined"
        if process.phase in _PHASE_OUTCOMES:
            return _PHASE_OUTCOMES[process.phase]
        if has_declined or process.backoff.missed_round > update_round:
            return "late"
        is_included = site_id in included and included[site_id].round_number == last_finished_round
        return "included" if is_included else "active"

    def get_status(site_id: str, site: SiteRecord) -> SiteStatus:
        processes = table.list_processes([site_id])
        process = _select_process(processes, context.now)
        receipt = uploaded.get(site_id) or included.get(site_id)
        update_round = max(
            [receipt.round_number if receipt else 0, *(item.delivered_round for item in processes)]
        )
        declines = [process for process in processes if process.declined_round > update_round]
        decline = max(declines, key=lambda process: process.declined_round, default=None)
        rates = [source.uplink_kilobits_per_second for source in (process, receipt) if source is not None]
        failure_reason = process.failure_reason if process else None
        omitted_tasks = () if site.has_departed else site.label_counts.keys() - label_counts.get(site_id, {})
        omitted_counts = {task: site.label_counts[task] for task in omitted_tasks}
        unmasked_tasks = select_label_counts(settings, {site_id: omitted_counts}).get(site_id, ())
        return SiteStatus(
            site_id=site_id,
            state="revoked" if site.is_revoked else "invited" if site.public_key is None else "enrolled",
            label_counts=label_counts.get(site_id, {}),
            excluded_tasks=site.excluded_tasks
            | dict.fromkeys(unmasked_tasks, ExclusionReason.TOO_FEW_SUBJECTS),
            is_scaled_down=bool(receipt and receipt.summary.is_scaled_down),
            is_suspended=site.is_suspended,
            outcome=get_outcome(site_id, process, update_round),
            decline_reason=failure_reason or (decline.decline_reason if decline else None),
            declined_round=decline.declined_round if decline else None,
            uplink_kilobits_per_second=next(filter(None, rates), None),
            uplink_bits=plan.code.bits if plan and plan.code and site_id in plan.members else None,
            phase=process.phase if process and context.now < process.expires_at else None,
            seconds_since_seen=max(0.0, context.now - process.seen_at) if process else None,
            installed_version=process.installed_version if process else None,
            last_update_round=update_round or None,
            release=(".".join(map(str, process.release or ())) or _UNSTATED_RELEASE) if process else None,
        )

    return tuple(get_status(site_id, site) for site_id, site in sorted(sites.items()))


def _select_process(processes: Sequence[ProcessRecord], now: float) -> ProcessRecord | None:
    """Return the process that was seen last, but prefer a running one to a copy that fails."""
    return max(
        processes,
        key=lambda process: (now < process.expires_at and not process.failure_reason, process.seen_at),
        default=None,
    )


def describe_site_shortage(
    sites: Sequence[SiteStatus],
    member_ids: Container[str],
    settings: Settings,
    *,
    encoder_quorum: int,
    is_masked: bool,
) -> str | None:
    """Return an alert if too few of a round's members take part for it to open and to be committed."""
    members = [site for site in sites if site.site_id in member_ids]
    missing = [site for site in members if not site.is_available]
    count, minimum_count = len(members) - len(missing), KEY_HOLDER_COUNT if is_masked else 1
    if count >= max(encoder_quorum, minimum_count):
        return None
    requirement = f"a masked round needs {minimum_count} key holders"
    remedy = f"Training continues once {max(encoder_quorum, minimum_count)} sites that have a task take part"
    if encoder_quorum >= minimum_count:
        requirement = f"the encoder quorum is {encoder_quorum}"
    if encoder_quorum > minimum_count:
        action = "run `mtfed admin exclude-absent`"
        if settings.encoder_quorum is not None:
            action = "lower `encoder_quorum` in federation.toml and apply the file"
        remedy += f". To continue with as few as {minimum_count}, {action}"
    sentences = [
        f"training is stalled: {count} of {len(members)} sites take part, but {requirement}.",
        f"Missing: {format_names([site.site_id for site in missing])}." if missing else "",
        *list_recoveries(missing),
        remedy,
    ]
    return " ".join(filter(None, sentences))


def describe_refusals(refused_round_count: int, reason: RefusalReason | None) -> str | None:
    if refused_round_count < _STALLING_REFUSAL_COUNT:
        return None
    return f"training is stalled: the last {refused_round_count} rounds were refused ({reason})"


def list_recoveries(sites: Sequence[SiteStatus]) -> list[str]:
    """Return a sentence for each condition that keeps one of `sites` out, which says what ends it."""
    conditions = {site.condition for site in sites}
    sentences = [sentence for condition, sentence in _RECOVERIES.items() if condition in conditions]
    if reasons := sorted({str(site.decline_reason) for site in sites if site.condition == "declined"}):
        remedies = ["check their logs and the settings"] * (reasons != [DeclineReason.EPOCH_NOT_ACCEPTED])
        if DeclineReason.EPOCH_NOT_ACCEPTED in reasons:
            remedies.insert(0, "after a restore, have each run `mtfed site accept-epoch`")
        sentences.append(f"Running sites decline ({', '.join(reasons)}); {', and '.join(remedies)}.")
    return sentences


def list_encoder_alerts(manifest: Manifest) -> list[str]:
    """In the first round, small sites and those with a privacy budget often train only the heads."""
    cycle = read_state(manifest).cycle
    if cycle is not None and cycle.is_encoder_incomplete:
        remedy = "Run `mtfed admin retrain`" if cycle.attempts else "A cycle starts"
        return [
            f"the encoder has not converged: it missed {cycle.withheld_fraction:.0%} of the last cycle's "
            f"training, {_WITHHOLDING_CAUSE}. {remedy} once enough sites can train it"
        ]
    if manifest.is_encoder_sum_wrapped:
        return [
            f"round {manifest.round_number} trained only the heads, because the encoder's sum grew beyond "
            "its range. The next round measures it anew"
        ]
    is_masked_training = manifest.answers and cycle is not None and not cycle.has_ended
    if manifest.version <= 1 or not is_masked_training or any(update.weight for update in manifest.updates):
        return []
    return [f"round {manifest.round_number} trained only the heads, {_WITHHOLDING_CAUSE}"]


def list_site_alerts(sites: Sequence[SiteStatus], table: LivenessTable, now: float) -> list[str]:
    alerts = []
    if duplicated := table.list_duplicated_sites(since=now - _DUPLICATE_ALERT_SECONDS):
        alerts.append(
            f"two processes ran with one identity within the last hour: {format_names(duplicated)}. Have the "
            "site stop the copy of its state directory or, if it has none, replace its key"
        )
    if late := [
        site.site_id
        for site in sites
        if site.phase and table.get_backoff(site.site_id).miss_count >= REPEATED_MISS_COUNT
    ]:
        alerts.append(
            f"sites run but keep missing rounds, which now seldom wait for them: {format_names(late)}. Have "
            'them check their CPU and their link, or use `pace = "fixed"` with a longer `round_seconds`'
        )
    if diverged := [site.site_id for site in sites if site.decline_reason is DeclineReason.DIVERGED_HISTORY]:
        alerts.append(
            f"sites have installed a version that this cluster has lost: {format_names(diverged)}. "
            "Its disk may have been rolled back; docs/operations.md describes how to continue"
        )
    if faulty := [
        site.site_id
        for site in sites
        if site.is_scaled_down or site.decline_reason is DeclineReason.UPDATE_REFUSED
    ]:
        alerts.append(
            f"sites send faulty updates, which are scaled down or refused: {format_names(faulty)}. "
            "Have them check their installation and run `mtfed site status`"
        )
    if suspended := [site.site_id for site in sites if site.is_suspended and site.state == "enrolled"]:
        alerts.append(
            f"sites are suspended, because their update got a round refused: {format_names(suspended)}. "
            "Once a site has repaired its installation, invite it and have it enroll again"
        )
    flagged = defaultdict(list)
    for site in sites:
        for task in list_withheld_tasks(site.excluded_tasks) if site.state == "enrolled" else ():
            flagged[task].append(site.site_id)
    for task, site_ids in sorted(flagged.items()):
        alerts.append(
            f"sites withhold task {task}, because their labels contradict the median site's: "
            f"{format_names(site_ids)}. Have them run `mtfed site status` and correct the labels; they count "
            "toward the quorum meanwhile"
        )
    return alerts
