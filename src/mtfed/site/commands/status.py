"""`mtfed site status`: whether the site's last updates counted, and if not, why."""

from pathlib import Path
from typing import Literal

from msgspec import field

from mtfed.protocol import site_api
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import ConfigurationError, MtfedError, RefusalReason
from mtfed.protocol.site_api import OutcomeRequest, OutcomeResponse
from mtfed.site.activity import RoundActivity, read_activity
from mtfed.site.client import connect_site
from mtfed.site.privacy_ledger import BudgetStatus, get_budget_status
from mtfed.site.state import SiteState
from mtfed.site.versions.store import read_installed_version
from mtfed.storage.files import lock_directory

Inclusion = Literal["yes", "no", "pending", "unknown"]

SUSPENSION_MESSAGE = (
    "the site is suspended, because its update got a round refused; check its installation, "
    "and run `mtfed site enroll` with a new invitation"
)


class RoundExplanation(Struct, frozen=True, kw_only=True):
    round_number: int
    inclusion: Inclusion = field(name="counted")
    explanation: str
    unix_time: float


class LocalStatus(Struct, frozen=True, kw_only=True):
    site_id: str
    epoch: int
    is_running: bool
    installed_version: int | None
    latest_version: int | None
    coordinator_error: str | None
    blocking_error: str | None = field(name="problem")
    excluded_tasks: dict[str, str]
    masked_only_tasks: dict[str, str]
    privacy_budget: BudgetStatus | None
    rounds: tuple[RoundExplanation, ...]
    """The last rounds that the site took part in, newest first."""


async def get_site_status(state_directory: Path) -> LocalStatus:
    """Combine the local state with the coordinator's account. Works without the coordinator too."""
    state = SiteState(state_directory)
    definition, epoch, activity = state.read_definition(), state.read_epoch(), read_activity(state)
    installed = read_installed_version(state, epoch)
    entries = [entry for entry in activity.rounds if entry.epoch == epoch]
    latest_version, coordinator_error, federation, budget = None, None, None, None
    blocking_error = activity.blocking_error
    outcomes: dict[int, OutcomeResponse] = {}
    try:
        budget = state.read_configuration().policy.privacy_budget
    except ConfigurationError as error:  # Its network settings are unknown too.
        blocking_error = str(error)
    else:
        try:
            async with connect_site(state) as client:
                client.egress.known_version = installed.known_version if installed else None
                federation = await client.get_federation()
                latest_version = (await client.get_latest(definition)).version
                for entry in entries:
                    if entry.result == "acknowledged":
                        request = OutcomeRequest(round_number=entry.round_number)
                        outcomes[entry.round_number] = await client.call_endpoint(
                            site_api.GET_OUTCOME, request
                        )
        except MtfedError as error:
            coordinator_error = str(error)
    if federation is not None and federation.is_suspended:
        blocking_error = SUSPENSION_MESSAGE
    return LocalStatus(
        site_id=state.read_identity().site_id,
        epoch=epoch,
        is_running=_is_running(state),
        installed_version=installed.record.version if installed else None,
        latest_version=latest_version,
        coordinator_error=coordinator_error,
        blocking_error=blocking_error,
        excluded_tasks=activity.excluded_tasks,
        masked_only_tasks=activity.masked_only_tasks,
        privacy_budget=get_budget_status(state, budget, federation) if budget else None,
        rounds=tuple(explain_round(entry, outcomes.get(entry.round_number)) for entry in entries),
    )


def explain_round(entry: RoundActivity, outcome: OutcomeResponse | None) -> RoundExplanation:
    inclusion: Inclusion = "no"
    if entry.result == "declined":
        explanation = f"the site sent no valid update ({entry.detail})"
    elif entry.result == "refused":
        explanation = f"the coordinator did not accept the update ({entry.detail})"
    elif outcome is None:
        inclusion, explanation = (
            "unknown",
            "the update was acknowledged, but its outcome could not be fetched",
        )
    elif outcome.state == "pending":
        inclusion, explanation = "pending", "the update was acknowledged, and the round has not finished"
    elif outcome.refusal_reason is not None:
        explanation = f"the round was refused, because {_explain_refusal(outcome.refusal_reason)}"
    elif outcome.receipt is None:
        explanation = (
            f"version {outcome.version} does not list the acknowledged update; run `mtfed site audit`"
        )
    else:
        inclusion = "yes"
        explanation = f"in version {outcome.version}: " + ", ".join(("encoder", *outcome.applied_tasks))
        if outcome.withheld_tasks:
            explanation += f"; withheld for lack of a head quorum: {', '.join(outcome.withheld_tasks)}"
    return RoundExplanation(
        round_number=entry.round_number,
        inclusion=inclusion,
        explanation=explanation,
        unix_time=entry.unix_time,
    )


def _explain_refusal(reason: RefusalReason) -> str:
    """The type checker rejects a reason without a case."""
    match reason:
        case RefusalReason.NO_ENCODER_QUORUM:
            return "too few sites delivered an update"
        case RefusalReason.NON_FINITE_AGGREGATE:
            return "the aggregate was not finite"
        case RefusalReason.IMPLAUSIBLE_SUM:
            return "the sum of its updates was out of range"
        case RefusalReason.SUSPECT_UPDATE:
            return "one of its updates was out of range"
        case RefusalReason.FAULTY_SITE:
            return "one of its updates was faulty"
        case RefusalReason.KEY_HOLDERS_LOST:
            return "too few of its key holders answered"
        case RefusalReason.BELOW_CLASS_MINIMUM:
            return "its sites together had too few subjects in a class"
        case RefusalReason.UNRECOVERABLE_UPDATE:
            return "the coordinator could not recover one of its updates"
        case RefusalReason.RESTORED:
            return "the coordinator was restored from a backup"
        case RefusalReason.OUTDATED_PLAN:
            return "the coordinator was upgraded during it, or lost its plan"


def _is_running(state: SiteState) -> bool:
    try:
        with lock_directory(state.directory):
            return False
    except ConfigurationError:
        return True
