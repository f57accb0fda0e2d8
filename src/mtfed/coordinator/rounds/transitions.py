"""How the round record changes when a round opens, is refused or finishes. Pure functions.

The leader writes each result with a compare-and-swap, and `InProcessFederation` keeps it in memory.
`round_logic` decides when an open round is sealed, and when a sealed one is finished.
"""

from collections.abc import Collection, Mapping

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.aggregation.planning import plan_round
from mtfed.aggregation.protection import SitePolicy
from mtfed.codec import UNCHANGED_STEP_HASH
from mtfed.learning.challenger import QUORUM_TIMEOUT_ROUND_COUNT
from mtfed.learning.directive import get_directive
from mtfed.learning.learner import LabelCounts, Learner
from mtfed.learning.lifecycle import DEFAULT_LEARNER
from mtfed.protocol.base import Digest
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import ClassMinimumError, FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.protocol.evaluation import EvaluationRequest
from mtfed.protocol.manifest import Manifest, RoundResult
from mtfed.protocol.masking import KEY_HOLDER_COUNT, KeyHolders
from mtfed.protocol.rounds import Quorums, RoundPlan
from mtfed.protocol.site_api import list_withheld_tasks
from mtfed.storage.records import RoundRecord, RoundState, SettingsRecord, SiteRecord

_QUIET_ROUND_COUNT = 2
"""The sites' label checks need the second one."""
_MAXIMUM_SUSPENSION_COUNT = 32
"""For each round, because a transaction has a limited size."""
_REPEATED_REASONS = (
    RefusalReason.OUTDATED_PLAN,
    RefusalReason.BELOW_CLASS_MINIMUM,
    RefusalReason.KEY_HOLDERS_LOST,
    RefusalReason.SUSPECT_UPDATE,
)
"""The next plan differs after these, so its round opens at once."""


def get_required_site_count(previous: RoundRecord, settings: SettingsRecord, *, is_masked: bool) -> int:
    """Return how many sites must have a task before a round opens after `previous`."""
    count = settings.settings.minimum_site_count if previous.quorums is None else 1
    return max(count, KEY_HOLDER_COUNT) if is_masked else count


def plan_next_round(
    previous: RoundRecord,
    settings: SettingsRecord,
    sites: Mapping[str, SiteRecord],
    *,
    definition: Definition,
    epoch: int,
    base: Manifest,
    members: LabelCounts,
    quorums: Quorums | None,
    refusal_reason: RefusalReason | None,
    key_holders: KeyHolders | None,
    offline_sites: Collection[str],
    learner: Learner = DEFAULT_LEARNER,
) -> RoundPlan:
    """Return the plan of the round after `previous`, whose `refusal_reason` is None if it was committed."""
    return plan_round(
        definition=definition,
        epoch=epoch,
        round_number=previous.round_number + 1,
        base=base,
        settings=replace(settings.settings, definitions=UNSET),
        label_counts=members,
        previous_quorums=quorums,
        previous_refusal=refusal_reason,
        tasks_below_minimum=previous.tasks_below_minimum,
        key_holders=key_holders,
        site_policies={
            site_id: SitePolicy(
                site.noise_scope,
                site.masked_only_tasks,
                site.allows_reduced_encoder_noise,
                site.select_noisy_counts(),
                list_withheld_tasks(site.excluded_tasks),
            )
            for site_id, site in sites.items()
        },
        retraining_count=settings.retraining_count or 0,
        forgetting_count=settings.forgetting_count,
        evaluation=previous.get_evaluation_request(settings),
        offline_sites=offline_sites,
        learner=learner,
    )


def open_round(
    previous: RoundRecord,
    settings: SettingsRecord,
    plan: RoundPlan,
    *,
    plan_hash: Digest,
    changed_revision: int,
) -> RoundRecord:
    """Return the record of the round of `plan`, or `previous` with `is_idle` if that round is postponed.

    `changed_revision` is that of the last change of the settings or of a site. A federation with a
    `last_version` does not idle, because someone waits for that version.
    """
    directive = get_directive(plan)
    has_ended = directive.cycle.has_ended and not directive.cycle.next_reason
    is_committed = previous.latest.round_number == previous.round_number
    is_unchanged = is_committed and changed_revision <= previous.planned_revision
    # The wait for a task without a served head has a timeout in rounds, which idling would stretch.
    is_blocked = (
        directive.state.awaits_migrated_heads
        and directive.cycle.comparison_round_count >= QUORUM_TIMEOUT_ROUND_COUNT
    )
    is_quiet = is_unchanged and (has_ended or is_blocked)
    quiet_round_count = previous.quiet_round_count + 1 if is_quiet else 0
    can_idle = settings.settings.pace == "continuous" and settings.settings.last_version is None
    if can_idle and quiet_round_count > _QUIET_ROUND_COUNT and not previous.is_idle:
        return replace(previous, is_idle=True)
    return RoundRecord(
        round_number=plan.round_number,
        state=RoundState.OPEN,
        latest=previous.latest,
        plan_hash=plan_hash,
        quorums=plan.quorums,
        settings_generation=settings.generation,
        tasks_below_minimum=previous.tasks_below_minimum,
        wrong_answers=previous.wrong_answers,
        planned_revision=changed_revision,
        quiet_round_count=quiet_round_count,
        evaluation_refusals=previous.evaluation_refusals,
    )


def refuse_round(
    record: RoundRecord,
    settings: SettingsRecord,
    error: RoundRefusedError,
    *,
    has_lower_quorum: bool,
    evaluation: EvaluationRequest | None = None,
) -> RoundRecord:
    """Return `record` with what the next round needs of `error`. `finish_round` must follow.

    `has_lower_quorum` says whether the next round would have a lower encoder quorum. `evaluation` is the
    request that the refused round had.
    """
    if isinstance(error, ClassMinimumError):
        tasks = error.tasks.union(record.tasks_below_minimum)
        record = replace(record, tasks_below_minimum=tuple(sorted(tasks)))
    elif evaluation is not None:
        number, count = record.evaluation_refusals
        count = count + 1 if number == evaluation.number else 1
        record = replace(record, evaluation_refusals=(evaluation.number, count))
    has_new_settings = record.settings_generation != settings.generation
    is_superseded = has_new_settings or has_lower_quorum or error.reason in _REPEATED_REASONS
    # Without a plan hash the next round opens at once, at either pace.
    return replace(record, plan_hash=None) if is_superseded else record


def list_suspended_sites(error: RoundRefusedError) -> list[str]:
    """Return the sites that `error` excludes from later rounds."""
    return error.site_ids[:_MAXIMUM_SUSPENSION_COUNT] if isinstance(error, FaultySiteError) else []


def finish_round(record: RoundRecord, result: RoundResult) -> RoundRecord:
    """A step, such as a promotion that was awaited, resets `quiet_round_count`, so its model is validated."""
    has_step = result.version is not None and result.version.step_hash != UNCHANGED_STEP_HASH
    return replace(
        record,
        round_number=result.round_number,
        quiet_round_count=0 if has_step else record.quiet_round_count,
        state=RoundState.FINISHED,
        is_idle=False,
        latest=result.version or record.latest,
        tasks_below_minimum=() if result.version else record.tasks_below_minimum,
    )
