"""The plan of a round."""

import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from msgspec.structs import replace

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
from mtfed.learning.affinity import plan_affinity
from mtfed.learning.divergence import list_diverged_tasks, select_learning_state
from mtfed.learning.heads import WARMUP_ROUND_COUNT
from mtfed.learning.schedule import (
    RESTART_PEAK_RATE,
    compute_hashed_gain,
    compute_input_decay,
    compute_noise_factor,
    compute_rate,
    compute_weight_decay,
    compute_whitening_damping,
    plan_cycle,
)
from mtfed.learning.weights import (
    MAXIMUM_LABEL_COUNT,
    cap_label_counts,
    cap_site_weights,
    compute_noise_variances,
    compute_row_gain,
    compute_task_shares,
    compute_task_weights,
    compute_weight_factors,
    estimate_distinct_event_count,
    estimate_event_counts,
    estimate_noise_fraction,
    limit_task_weights,
    sum_training_shares,
)
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.learning import LearningState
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
from mtfed.updates.codes import plan_code, select_downlink_bits
from mtfed.updates.segments import UpdateCodec

_INPUT_DECAY_DELAY_ROUND_COUNT = 6
"""A nonlinear signal grows from the random input weights in these rounds, which a decay would prevent."""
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
        site_tasks = settings.sites[site_id].tasks if site_id in settings.sites else counts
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
    retry_rms: Sequence[float] = (),
    tasks_below_minimum: Collection[str] = (),
    retraining_count: int = 0,
    key_holders: KeyHolders | None = None,
    site_policies: Mapping[str, SitePolicy] = {},
    offline_sites: Collection[str] = (),
) -> RoundPlan:
    """Freeze a round on top of `base`. It is masked if it has `key_holders`. See `select_members`.

    `retry_rms` is that of the last `RangeOverflowError` since `base`, and `tasks_below_minimum` has the tasks
    of every `ClassMinimumError`.
    """
    capped_counts = cap_label_counts(select_label_counts(settings, label_counts), settings.aggregation)
    totals = {task: sum(counts.get(task, 0) for counts in capped_counts.values()) for task in settings.tasks}
    event_counts = estimate_event_counts(settings.tasks, totals, base.learning_state.squared_errors)
    effective_counts = {
        task: total * compute_row_gain(base.learning_state.get_task(task).row_ratio)
        for task, total in totals.items()
    }
    task_weights = compute_task_weights(
        effective_counts,
        event_counts,
        settings.aggregation.task_weight_exponent,
        code_count=len(definition.features),
    )
    untrained_tasks = tuple(task for task, head in base.heads.items() if head.is_untrained)
    event_count = math.fsum(event_counts.values())
    uncapped_totals: Counter[str] = Counter()
    for site_id, counts in capped_counts.items():
        uncapped_totals.update(
            {task: min(label_counts[site_id][task], MAXIMUM_LABEL_COUNT) for task in counts}
        )
    site_counts = Counter(task for counts in capped_counts.values() for task in counts)
    # Until the key holders have answered for a task, each site is assumed to have one subject in a class.
    margins = {task: count - 2 >= MAXIMUM_CLASS_COUNT for task, count in site_counts.items()}
    margins |= (base.learning_state.class_margins or {}) | dict.fromkeys(tasks_below_minimum, False)
    robust_tasks = tuple(task for task in sorted(site_counts) if margins[task])
    policies = {site_id: site_policies.get(site_id, SitePolicy()) for site_id in capped_counts}
    possible_trainers = select_encoder_counts(
        capped_counts,
        policies,
        pooled_tasks=robust_tasks,
        untrained_tasks=_list_idle_tasks(base, base.learning_state),
    )
    cycle = plan_cycle(
        definition,
        base,
        {task: total for task, total in uncapped_totals.items() if task not in untrained_tasks},
        event_count=event_count,
        retraining_count=retraining_count,
        can_train_encoder=can_train_encoder(possible_trainers, base),
        site_counts=label_counts,
        capped_site_counts=capped_counts,
    )
    has_low_peak = cycle.peak_rate <= RESTART_PEAK_RATE
    state = select_learning_state(
        base, cycle, warmup_round_count=WARMUP_ROUND_COUNT, has_rate_warmup=has_low_peak
    )
    rate, code = compute_rate(cycle, base.version, event_count), None
    if not cycle.has_ended:
        code = plan_code(
            definition,
            settings,
            state,
            round_number=round_number,
            retry_rms=retry_rms,
        )
    quorums = compute_quorums(settings, capped_counts, previous_quorums)
    pooled_tasks, idle_tasks = robust_tasks if code else (), _list_idle_tasks(base, state)
    uncapped_event_counts = estimate_event_counts(settings.tasks, uncapped_totals, state.squared_errors)
    task_weights, step_factor = limit_task_weights(
        task_weights,
        uncapped_event_counts,
        state,
        tasks=settings.tasks,
        idle_tasks=idle_tasks,
        code_count=len(definition.features),
    )
    noise_strength = max(settings.training.encoder_noise or 1, 1)  # See `Policy.select_noise_variances`.
    noise_strength *= compute_noise_factor(cycle, base.version, event_count, step_factor)
    encoder_counts = select_encoder_counts(
        capped_counts, policies, pooled_tasks=pooled_tasks, untrained_tasks=idle_tasks
    )
    shares = {
        site_id: compute_task_shares(counts, task_weights, totals)
        for site_id, counts in capped_counts.items()
    }
    weights = uncapped_weights = {
        site_id: sum_training_shares(shares[site_id], idle_tasks) for site_id in shares
    }
    if key_holders is not None and quorums.encoder > 1:
        weights = cap_site_weights(weights, list_trainer_groups(encoder_counts, policies, base))
    weight_factors = compute_weight_factors(shares, weights)
    noise_factors = {
        site_id: policies[site_id].compute_noise_factor(settings.training)
        * (weights[site_id] / uncapped_weights[site_id]) ** 2
        for site_id in encoder_counts
    }
    input_decay = 0.0
    if definition.encoder in BUILTIN_ENCODERS and not definition.is_pretrained:
        input_decay = step_factor * compute_input_decay(
            settings.aggregation,
            rate,
            estimate_distinct_event_count(task_weights, uncapped_totals, uncapped_event_counts),
            code_count=len(definition.features),
            has_stale_head=_has_stale_head(base),
        )
        if has_low_peak:
            # At a lower rate the same decay is a stronger penalty, and a precise regression underfits.
            noise_fraction = estimate_noise_fraction(settings.tasks, task_weights, state)
            input_decay *= step_factor * math.sqrt(noise_fraction)
        elif base.version - cycle.base_version < _INPUT_DECAY_DELAY_ROUND_COUNT:
            input_decay = 0.0
    masking = None
    if key_holders is not None:
        masking = MaskingTerms(
            round_number=round_number,
            base_model_hash=base.model_hash,
            key_holders=key_holders,
            pooled_tasks=pooled_tasks,
            segments={
                segment.name: SegmentTerms(
                    bits=8 * segment.dtype.itemsize,  # type: ignore[arg-type]
                    length=segment.length,
                    quorum=quorums.encoder
                    if segment.name == ENCODER_SEGMENT
                    else quorums.heads[segment.name],
                )
                for segment in UpdateCodec(definition.layout, code).list_segments(settings.tasks)
            },
        )
    return RoundPlan(
        epoch=epoch,
        round_number=round_number,
        base_version=base.version,
        base_model_hash=base.model_hash,
        settings=settings,
        members={
            site_id: Member(
                label_counts=counts,
                noise_scope=policies[site_id].noise_scope,
                allows_reduced_encoder_noise=policies[site_id].allows_reduced_encoder_noise,
                weight_factor=weight_factors[site_id],
                uncapped_counts={
                    task: count for task in counts if (count := label_counts[site_id][task]) > counts[task]
                },
            )
            for site_id, counts in capped_counts.items()
        },
        offline_sites=tuple(sorted(offline_sites)),
        code=code,
        downlink_bits=32 if code is None else select_downlink_bits(definition, settings, code),
        noise_site_counts=count_noise_sites(
            capped_counts, policies, quorums.heads, ("all", "training", "budget")
        ),
        budget_only_tasks=list_budget_only_tasks(capped_counts, label_counts, policies),
        reporting_site_counts=count_noise_sites(capped_counts, policies, quorums.heads, ("all",)),
        trains_only_inputs=masking is not None
        and definition.encoder in BUILTIN_ENCODERS
        and has_lone_site({site_id: weights[site_id] for site_id in encoder_counts}, policies, base),
        quorums=quorums,
        task_weights=task_weights,
        total_label_counts=totals,
        noisy_counts=select_label_counts(
            settings, {site_id: policy.noisy_counts for site_id, policy in site_policies.items()}
        ),
        event_counts=event_counts,
        encoder_noise_variances=scale_noise_variances(
            compute_noise_variances(totals, event_counts, base.learning_state, noise_strength),
            totals,
            encoder_counts,
            noise_factors,
        ),
        learning_state=replace(state, cycle=cycle, affinity=plan_affinity(base, settings.tasks)),
        rate=rate,
        step_factor=step_factor,
        weight_decay=compute_weight_decay(
            settings.aggregation,
            rate,
            event_count,
            peak_rate=cycle.peak_rate if _can_relearn_features(definition, base) else 1,
        ),
        input_decay=input_decay,
        hashed_gain=compute_hashed_gain(event_count),
        whitening_damping=compute_whitening_damping(event_count),
        untrained_tasks=idle_tasks,
        masking=masking,
        is_follow_up=previous_refusal in (RefusalReason.IMPLAUSIBLE_SUM, RefusalReason.SUSPECT_UPDATE),
        is_last_round_unread=previous_refusal in _UNANSWERED_REASONS
        or (previous_refusal is not None and masking is None),
    )


def _can_relearn_features(definition: Definition, base: Manifest) -> bool:
    """Return whether training restores all that a weight decay removes from the encoder."""
    return not (definition.is_pretrained or _has_stale_head(base))


def _has_stale_head(base: Manifest) -> bool:
    return any(head.is_stale and not head.is_untrained for head in base.heads.values())


def _list_idle_tasks(base: Manifest, state: LearningState) -> tuple[str, ...]:
    """Return `RoundPlan.untrained_tasks` for a round on `base` that has the learning state `state`."""
    tasks = [task for task, head in base.heads.items() if head.is_untrained or head.is_below_minimum]
    return tuple(dict.fromkeys([*tasks, *list_diverged_tasks(state)]))
