"""The plan of a round."""

import math
from collections import Counter
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from mtfed.aggregation.evaluation import add_evaluation_fields, select_pending_request
from mtfed.aggregation.label_votes import LabelVoting
from mtfed.aggregation.protection import (
    SitePolicy,
    can_train_encoder,
    count_noise_sites,
    has_lone_site,
    list_budget_only_tasks,
    list_trainer_groups,
    scale_noise_variances,
    select_encoder_counts,
)
from mtfed.learning.directive import Directive
from mtfed.learning.learner import LabelCounts, Learner, PlanningContext, list_idle_tasks
from mtfed.learning.lifecycle import DEFAULT_LEARNER
from mtfed.learning.state import LearnerState, read_state
from mtfed.learning.weights import (
    cap_label_counts,
    cap_site_weights,
    compute_task_shares,
    compute_weight_factors,
    sum_training_shares,
)
from mtfed.learning.workload import compute_added_seconds
from mtfed.protocol.base import encode
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.evaluation import EvaluationRequest
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.masking import (
    ENCODER_SEGMENT,
    MAXIMUM_CLASS_COUNT,
    MINIMUM_MASKED_SITE_COUNT,
    KeyHolders,
    MaskingTerms,
    SegmentTerms,
)
from mtfed.protocol.rounds import Member, Quorums, RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.updates.codes import compute_pace_gain, plan_code, select_downlink_bits
from mtfed.updates.ranges import bound_range, compute_path_ranges
from mtfed.updates.row_limits import add_row_limits
from mtfed.updates.segments import UpdateCodec
from mtfed.updates.target_time import compute_target_seconds

MINIMUM_HEAD_QUORUM = 2
MAXIMUM_HEAD_QUORUM = 30
_UNANSWERED_REASONS = (
    RefusalReason.NO_ENCODER_QUORUM,
    RefusalReason.BELOW_CLASS_MINIMUM,
    RefusalReason.SUSPECT_UPDATE,
    RefusalReason.FAULTY_SITE,
)
"""The key holders give no share in such a round. A key holder that counts as lost may still answer."""


def select_label_counts(
    settings: Settings, label_counts: Mapping[str, Mapping[str, int]]
) -> dict[str, dict[str, int]]:
    """Return the sites that have a task to train under `settings`, with the counts of those tasks."""
    selected = {}
    for site_id, counts in sorted(label_counts.items()):
        allowed_tasks = settings.sites[site_id].tasks if site_id in settings.sites else None
        site_tasks = counts if allowed_tasks is None else allowed_tasks
        tasks = sorted(task for task in site_tasks if task in settings.tasks and counts.get(task, 0) > 0)
        if tasks:
            selected[site_id] = {task: counts[task] for task in tasks}
    return selected


def select_members(
    settings: Settings,
    label_counts: Mapping[str, Mapping[str, int]],
    masked_only_tasks: Mapping[str, Collection[str]],
    *,
    suspended_sites: Collection[str] = (),
    minimum_masked_count: float = MINIMUM_MASKED_SITE_COUNT,
) -> tuple[dict[str, dict[str, int]], bool]:
    """Return the label counts of the next round's members, and whether that round is masked.

    `label_counts` has every site that was ever invited, a revoked one without counts. That number never
    falls, so from `minimum_masked_count` on, a round is masked or does not open.

    A site's `masked_only_tasks` count only under masks that are never released for one site alone.
    """
    is_masked = len(label_counts) >= minimum_masked_count
    protected_tasks = {
        name
        for name, task in settings.tasks.items()
        if is_masked and 1 not in (task.quorum, settings.encoder_quorum)
    }
    permitted_counts = {
        site_id: {
            task: count
            for task, count in counts.items()
            if task in protected_tasks or task not in masked_only_tasks.get(site_id, ())
        }
        for site_id, counts in label_counts.items()
        if site_id not in suspended_sites
    }
    return select_label_counts(settings, permitted_counts), is_masked


def compute_quorums(
    settings: Settings, label_counts: Mapping[str, Mapping[str, int]], previous: Quorums | None
) -> Quorums:
    """Return the quorums for the members in `label_counts`. A default never falls below `previous`."""
    previous = previous or Quorums(encoder=1, heads={})
    site_counts = Counter(task for counts in label_counts.values() for task in counts)
    heads = {}
    for task, task_settings in settings.tasks.items():
        quorum = min(_compute_two_thirds(site_counts[task]), MAXIMUM_HEAD_QUORUM)
        heads[task] = task_settings.quorum or max(quorum, MINIMUM_HEAD_QUORUM, previous.heads.get(task, 0))
    encoder = settings.encoder_quorum or max(math.ceil(len(label_counts) / 2), previous.encoder)
    return Quorums(encoder=encoder, heads=heads)


def _compute_two_thirds(site_count: int) -> int:
    """Return how many of a task's sites a round relies on, for its quorum."""
    return math.ceil(2 * site_count / 3)


def plan_round(
    *,
    definition: Definition,
    epoch: int,
    round_number: int,
    base: Manifest,
    settings: Settings,
    label_counts: Mapping[str, Mapping[str, int]],
    previous_quorums: Quorums | None,
    previous_refusal: RefusalReason | None = None,
    tasks_below_minimum: Collection[str] = (),
    retraining_count: int = 0,
    forgetting_count: int = 0,
    evaluation: EvaluationRequest | None = None,
    key_holders: KeyHolders | None = None,
    site_policies: Mapping[str, SitePolicy] = {},
    offline_sites: Collection[str] = (),
    learner: Learner = DEFAULT_LEARNER,
) -> RoundPlan:
    """Freeze a round on top of `base`. It is masked if it has `key_holders`. See `select_members`.

    `tasks_below_minimum` has the tasks of every `ClassMinimumError` since `base`.
    """
    member_counts = select_label_counts(settings, label_counts)
    base_state, quorums = read_state(base), compute_quorums(settings, member_counts, previous_quorums)
    voting = LabelVoting(member_counts, site_policies, quorums.heads, base_state, retraining_count)
    label_counts = {**label_counts, **voting.remove_withheld_tasks()}
    noisy_counts = select_label_counts(
        settings, {site_id: policy.noisy_counts for site_id, policy in site_policies.items()}
    )
    capped_counts = cap_label_counts(
        select_label_counts(settings, label_counts), settings.aggregation, noisy_counts
    )
    policies = {site_id: site_policies.get(site_id, SitePolicy()) for site_id in capped_counts}
    robust_tasks = _list_robust_tasks(capped_counts, base_state, tasks_below_minimum)
    possible_trainers = select_encoder_counts(
        capped_counts, policies, pooled_tasks=robust_tasks, untrained_tasks=list_idle_tasks(base, base_state)
    )
    context = PlanningContext(
        definition=definition,
        settings=settings,
        base=base,
        label_counts=label_counts,
        capped_counts=capped_counts,
        exact_tasks={
            task
            for site_id, counts in capped_counts.items()
            if policies[site_id].noise_scope != "budget"
            for task in counts
        },
        budget_tasks={
            task
            for site_id, counts in capped_counts.items()
            if policies[site_id].noise_scope == "budget"
            for task in counts
        },
        retraining_count=retraining_count,
        forgetting_count=forgetting_count,
        can_train_encoder=can_train_encoder(possible_trainers, base),
    )
    directive = voting.add_checks(learner.plan_training(base_state, context), context)
    code = None
    if evaluation := select_pending_request(evaluation, base):
        directive = add_evaluation_fields(directive, settings.tasks)
    if directive.trains_encoder:
        directive = replace(
            directive, hashed_gain=directive.hashed_gain * compute_pace_gain(definition, settings)
        )
        measured_rms = directive.state.expected_rms if settings.training == base.settings.training else ()
        code = plan_code(
            definition, settings, measured_rms or (), round_number=round_number, site_count=len(capped_counts)
        )
    pooled_tasks = robust_tasks if code else ()
    plan = RoundPlan(
        epoch=epoch,
        round_number=round_number,
        base_version=base.version,
        base_model_hash=base.model_hash,
        settings=settings,
        members={},
        offline_sites=tuple(sorted(offline_sites)),
        directive=encode(directive),
        code=code,
        downlink_bits=32 if code is None else select_downlink_bits(definition, settings, code),
        path_ranges=compute_path_ranges(directive, label_counts),
        target_seconds=compute_target_seconds(definition.layout, code, member_count=len(capped_counts))
        + compute_added_seconds(
            definition.layout, settings.training, directive.state.step_factor if code else 1
        )
        if settings.pace == "continuous"
        else None,
        noise_site_counts=count_noise_sites(
            capped_counts, policies, quorums.heads, ("all", "training", "budget")
        ),
        budget_only_tasks=list_budget_only_tasks(capped_counts, label_counts, policies),
        reporting_site_counts=count_noise_sites(capped_counts, policies, quorums.heads, ("all",)),
        quorums=quorums,
        task_weights=directive.task_weights,
        total_label_counts=context.capped_totals,
        noisy_counts=noisy_counts,
        untrained_tasks=list_idle_tasks(base, directive.state),
        evaluation=evaluation,
        is_follow_up=bool(base.is_encoder_sum_wrapped)
        or previous_refusal in (RefusalReason.IMPLAUSIBLE_SUM, RefusalReason.SUSPECT_UPDATE),
        is_last_round_unread=previous_refusal in _UNANSWERED_REASONS
        or (previous_refusal is not None and key_holders is None),
    )
    if key_holders is not None:
        plan = replace(plan, masking=_plan_masking(definition, plan, key_holders, pooled_tasks))
    plan = _add_members(plan, context, directive, policies, pooled_tasks)
    return bound_range(add_row_limits(plan, definition.layout))


def _list_robust_tasks(
    label_counts: LabelCounts, state: LearnerState, tasks_below_minimum: Collection[str]
) -> tuple[str, ...]:
    """Return the tasks that are expected to be in `Answer.robust_tasks`."""
    site_counts = Counter(task for counts in label_counts.values() for task in counts)
    # Until the key holders have answered for a task, each site is assumed to have one subject in a class.
    margins = {task: count - 2 >= MAXIMUM_CLASS_COUNT for task, count in site_counts.items()}
    margins |= state.class_margins | dict.fromkeys(tasks_below_minimum, False)
    return tuple(task for task in sorted(site_counts) if margins[task])


def _plan_masking(
    definition: Definition, plan: RoundPlan, key_holders: KeyHolders, pooled_tasks: tuple[str, ...]
) -> MaskingTerms:
    quorums = plan.quorums
    return MaskingTerms(
        round_number=plan.round_number,
        base_model_hash=plan.base_model_hash,
        key_holders=key_holders,
        pooled_tasks=pooled_tasks,
        segments={
            segment.name: SegmentTerms(
                bits=segment.bits,  # type: ignore[arg-type]
                length=segment.length,
                packed_length=segment.packed_length,
                quorum=quorums.encoder if segment.name == ENCODER_SEGMENT else quorums.heads[segment.name],
            )
            for segment in UpdateCodec.from_plan(definition.layout, plan).list_segments(plan.settings.tasks)
        },
    )


def _add_members(
    plan: RoundPlan,
    context: PlanningContext,
    directive: Directive,
    policies: Mapping[str, SitePolicy],
    pooled_tasks: Collection[str],
) -> RoundPlan:
    """Return `plan` with its members, and with their weights and their noise in the encoder's sum."""
    capped_counts, totals, base = context.capped_counts, plan.total_label_counts, context.base
    encoder_counts = select_encoder_counts(
        capped_counts, policies, pooled_tasks=pooled_tasks, untrained_tasks=plan.untrained_tasks
    )
    shares = {
        site_id: compute_task_shares(counts, plan.task_weights, totals)
        for site_id, counts in capped_counts.items()
    }
    weights = uncapped_weights = {
        site_id: sum_training_shares(shares[site_id], plan.untrained_tasks) for site_id in shares
    }
    if plan.masking is not None:
        weights = cap_site_weights(weights, list_trainer_groups(encoder_counts, policies, base))
    weight_factors = compute_weight_factors(shares, weights)
    noise_factors = {
        site_id: policies[site_id].compute_noise_factor(plan.settings.training)
        * (weights[site_id] / uncapped_weights[site_id]) ** 2
        for site_id in encoder_counts
    }
    members = {
        site_id: Member(
            label_counts=dict(counts),
            noise_scope=policies[site_id].noise_scope,
            allows_reduced_encoder_noise=policies[site_id].allows_reduced_encoder_noise,
            weight_factor=weight_factors[site_id],
            uncapped_counts={
                task: count
                for task in counts
                if (count := context.label_counts[site_id][task]) > counts[task]
            },
        )
        for site_id, counts in capped_counts.items()
    }
    return replace(
        plan,
        members=members,
        encoder_noise_variances=scale_noise_variances(
            directive.encoder_noise_variances, totals, encoder_counts, noise_factors
        ),
        trains_only_inputs=plan.masking is not None
        and context.definition.encoder in BUILTIN_ENCODERS
        and has_lone_site({site_id: weights[site_id] for site_id in encoder_counts}, policies, base),
    )
