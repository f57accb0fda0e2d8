"""The next version, as a pure function of the parent version, the optimizer state and the sealed set.

The step, the model and the optimizer state use only `+ - * / sqrt`, exactly or in a fixed order, so they
are bit-exact on any CPU. `exp`, `log` and vectorized sums affect only the learning state and the metrics.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.aggregation.answers import Release, check_stored_answer, combine_answers
from mtfed.aggregation.planning import compute_quorums
from mtfed.codec import UNCHANGED_STEP, Model, apply_step, derive_sign_seed, encode_step, hash_model
from mtfed.learning.affinity import update_affinity
from mtfed.learning.counts import compute_count_limits, limit_counts, list_subject_counts
from mtfed.learning.evidence import update_cross_validation
from mtfed.learning.heads import FreshHead, add_surplus_noise, measure_embedding_norm, update_heads
from mtfed.learning.optimizer import Transform, compute_encoder_step, create_optimizer
from mtfed.learning.schedule import advance_cycle, list_outdated_tasks
from mtfed.learning.shift import advance_validations
from mtfed.learning.sums import RoundSums
from mtfed.learning.upgrade import encode_measurement_step, is_measurement_round
from mtfed.learning.weights import MAXIMUM_LABEL_COUNT, compute_site_weight, normalize_weights
from mtfed.protocol.base import Buffer, Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.protocol.learning import LearningState
from mtfed.protocol.manifest import HeadRecord, IncludedUpdate, Manifest
from mtfed.protocol.rounds import Receipt, RoundPlan
from mtfed.protocol.settings import Settings
from mtfed.updates.sums import ReadPayload, UpdateSum, list_task_sites


@dataclass(frozen=True)
class Aggregate:
    manifest: Manifest
    step: bytes
    model: Model
    optimizer_state: Buffer | None
    """None after a validation round, so that the next cycle starts without momentum."""


def create_genesis_manifest(definition: Definition, *, settings: Settings, model: Model) -> Manifest:
    """Return the manifest of version 0."""
    quorums = compute_quorums(settings, {}, None)
    return Manifest(
        epoch=1,
        version=0,
        round_number=0,
        parent_hash=None,
        definition_hash=hash_bytes(encode(definition)),
        model_hash=hash_model(model),
        step_hash=None,
        optimizer_state_hash=None,
        settings=settings,
        encoder_quorum=quorums.encoder,
        updates=(),
        heads={
            task: HeadRecord(quorum=quorum, is_stale=False, changed_version=0)
            for task, quorum in quorums.heads.items()
        },
        learning_state=LearningState(),
    )


def aggregate_round(
    *,
    definition: Definition,
    plan: RoundPlan,
    parent_manifest: Manifest,
    parent_hash: Digest,
    parent: Model,
    optimizer_state: Buffer | None,
    receipts: Sequence[Receipt],
    answers: Sequence[Receipt] = (),
    read_payload: ReadPayload,
    early_sum: UpdateSum | None = None,
    optimizer_factory: Callable[[RoundPlan], Sequence[Transform]] = create_optimizer,
    thread_count: int = 1,
) -> Aggregate:
    """Aggregate the validated updates of `receipts`, or raise `RoundRefusedError`.

    A masked round needs two `answers`. An `optimizer_state` of None resets the momentum.
    `early_sum` saves time and does not change the result.
    """
    if (plan.base_version, plan.base_model_hash) != (parent_manifest.version, parent_manifest.model_hash):
        raise ValueError(f"version {parent_manifest.version} is not the base of round {plan.round_number}")
    layout, updates = definition.layout, _weigh_updates(plan, receipts)
    task_sites = list_task_sites(plan, receipts)
    update_sum = early_sum if early_sum and early_sum.is_subset(receipts) else UpdateSum(layout, plan)
    update_sum.add_updates(receipts, read_payload)
    tasks = [task for task, sites in task_sites.items() if len(sites) >= plan.quorums.heads[task]]
    release = Release()
    if plan.masking is not None:
        payloads = list(map(read_payload, answers))
        for answer, payload in zip(answers, payloads, strict=True):
            check_stored_answer(plan.masking, receipts, site_id=answer.site_id, payload=payload)
        release = combine_answers(plan.masking, payloads, tasks)
    if site_ids := sorted(update_sum.out_of_range_sites | release.out_of_range_sites):
        if plan.is_follow_up:
            raise FaultySiteError(site_ids, "the update is out of range")
        message = f"the updates of {', '.join(site_ids)} are out of range"
        raise RoundRefusedError(RefusalReason.SUSPECT_UPDATE, message)
    tasks = [task for task in tasks if task not in release.tasks_below_minimum]
    sums = update_sum.decode_sums(tasks, release.mask_sums, is_encoder_withheld=release.is_encoder_withheld)
    if release.is_encoder_withheld:
        updates = tuple(replace(update, weight=0.0) for update in updates)

    # From here on, no site's values are read. The label counts are those that the plan has published.
    counts = {task: list_subject_counts(plan, task, task_sites[task]) for task in sums.tasks}
    summed_counts = {task: float(terms["subject_count"]) for task, terms in sums.tasks.items() if plan.code}
    count_limits = compute_count_limits(plan, task_sites, summed_counts)
    member_counts = {
        task: limit_counts(list_subject_counts(plan, task, plan.members), count_limits.get(task, {}))
        for task in counts
    }
    confirmed_counts = _confirm_subject_counts(plan, parent_manifest, sums)
    step_fractions = {
        task: _compute_step_fraction(plan, task, counts[task], confirmed_counts.get(task, 0))
        for task in counts
    }
    step, state, fresh_heads = UNCHANGED_STEP, None, {}
    if plan.code is not None:
        fresh_heads = update_heads(layout, plan, parent, sums.tasks, step_fractions)
    if is_measurement_round(plan, parent, fresh_heads):
        step = encode_measurement_step(layout, parent, fresh_heads)
    elif plan.code is not None:
        encoder_step, state = compute_encoder_step(
            optimizer_factory(plan),
            layout=layout,
            subspace=plan.code.subspace,
            parent=parent.encoder,
            sums=sums,
            optimizer_state=optimizer_state,
            thread_count=thread_count,
        )
        step = encode_step(
            layout,
            subspace=plan.code.subspace,
            coefficients=encoder_step.delta,
            parent_factors=encoder_step.parent_factors,
            heads={task: head.head for task, head in fresh_heads.items()},
            training_heads={task: head.training_head for task, head in fresh_heads.items()},
            sign_seed=derive_sign_seed(definition.seed, plan.round_number, "downlink"),
            bits=plan.downlink_bits,
            thread_count=thread_count,
        )
    model = apply_step(layout, parent, step, thread_count=thread_count)

    changed_versions = _list_changed_versions(parent_manifest, parent)
    head_records, validations = {}, advance_validations(plan, sums.tasks, task_sites, member_counts)
    outdated_tasks = list_outdated_tasks(plan, parent_manifest)
    for task, site_ids in task_sites.items():
        record = HeadRecord(
            quorum=plan.quorums.heads[task],
            is_stale=task not in sums.tasks or task in outdated_tasks,
            is_outdated=task in outdated_tasks or UNSET,
            changed_version=changed_versions.get(task, 0),
        )
        if record.is_stale:
            was_below_minimum = task in parent_manifest.heads and parent_manifest.heads[task].is_below_minimum
            head_records[task] = replace(
                record,
                withheld_sites=tuple(site_ids),
                is_below_minimum=task in release.tasks_below_minimum
                or (was_below_minimum and task not in sums.tasks)
                or UNSET,
            )
            continue
        validation = validations[task].summary if task in validations else None
        record = replace(record, site_weights=normalize_weights(counts[task]), parent_validation=validation)
        head_records[task] = (
            replace(
                record, changed_version=plan.base_version + 1, lending_tasks=fresh_heads[task].lending_tasks
            )
            if task in fresh_heads
            else replace(record, is_converged=True)
        )
    learning_state = replace(
        _advance_training_state(definition, plan, sums, fresh_heads, step_fractions),
        cycle=advance_cycle(
            plan,
            validations,
            task_sites,
            member_counts,
            step_fractions,
            is_encoder_withheld=_is_encoder_untrained(plan, sums),
        ),
        confirmed_counts=confirmed_counts,
        count_limits=count_limits or UNSET,
        class_margins=UNSET
        if release.robust_tasks is UNSET
        else {task: task in release.robust_tasks for task, sites in task_sites.items() if sites},
        removed_heads={
            task: version for task, version in changed_versions.items() if task not in plan.settings.tasks
        },
    )
    manifest = Manifest(
        epoch=plan.epoch,
        version=plan.base_version + 1,
        round_number=plan.round_number,
        parent_hash=parent_hash,
        definition_hash=parent_manifest.definition_hash,
        specification=parent_manifest.specification,
        model_hash=parent_manifest.model_hash if model is parent else hash_model(model),
        step_hash=hash_bytes(step),
        optimizer_state_hash=None if state is None else hash_bytes(state),
        is_optimizer_reset=optimizer_state is None and parent_manifest.optimizer_state_hash is not None,
        settings=plan.settings,
        encoder_quorum=plan.quorums.encoder,
        updates=updates,
        answers=tuple(answers) or UNSET,
        heads=head_records,
        learning_state=learning_state,
    )
    return Aggregate(manifest=manifest, step=step, model=model, optimizer_state=state)


def _weigh_updates(plan: RoundPlan, receipts: Sequence[Receipt]) -> tuple[IncludedUpdate, ...]:
    """Return the sealed set in site order, with the coefficient of each encoder delta."""
    by_site = {receipt.site_id: receipt for receipt in receipts if receipt.round_number == plan.round_number}
    if len(by_site) != len(receipts):
        raise ValueError(f"receipts must be for round {plan.round_number} and from distinct sites")
    if len(receipts) < plan.quorums.encoder:
        raise RoundRefusedError(
            RefusalReason.NO_ENCODER_QUORUM,
            f"{len(receipts)} of {len(plan.members)} sites delivered an update; "
            f"the encoder quorum is {plan.quorums.encoder}",
        )
    weights = normalize_weights({site_id: compute_site_weight(plan, by_site[site_id]) for site_id in by_site})
    return tuple(
        IncludedUpdate(receipt=by_site[site_id], weight=weights[site_id]) for site_id in sorted(by_site)
    )


def _is_encoder_untrained(plan: RoundPlan, sums: RoundSums) -> bool:
    """Return whether a masked round had local steps, but its sum was withheld or no site could add to it."""
    return plan.masking is not None and plan.settings.training.step_count > 0 and not sums.mean_delta.any()


def _confirm_subject_counts(plan: RoundPlan, parent: Manifest, sums: RoundSums) -> dict[str, int]:
    """Return the next `confirmed_counts`. Release 0.4.0 trained its heads for the registered counts."""
    confirmed = dict(plan.learning_state.confirmed_counts or {})
    for task, terms in sums.tasks.items() if plan.code else ():
        if task not in confirmed and task in parent.heads and parent.heads[task].changed_version:
            confirmed[task] = sum(list_subject_counts(plan, task, plan.members).values())
        count = min(round(float(terms["subject_count"])), MAXIMUM_LABEL_COUNT * len(plan.members))
        confirmed[task] = max(confirmed.get(task, 0), count)
    return confirmed


def _compute_step_fraction(
    plan: RoundPlan, task: str, delivered_counts: Mapping[str, int], confirmed_count: int
) -> float:
    """Return the delivered fraction of the task's subjects, which scales its head's step.

    Absent sites count beyond the cap only up to `confirmed_count`, so no overstated count stops a head.
    """
    delivered_count = sum(delivered_counts.values())
    capped_count = delivered_count + sum(
        member.label_counts.get(task, 0)
        for site_id, member in plan.members.items()
        if site_id not in delivered_counts
    )
    registered_count = sum(list_subject_counts(plan, task, plan.members).values())
    return delivered_count / max(capped_count, min(registered_count, confirmed_count))


def _list_changed_versions(manifest: Manifest, model: Model) -> dict[str, int]:
    """Return the version at which each head of `model` last changed, also if its task is removed.

    Release 0.1.0 did not record that for a removed task. Such a head gets version 1, a lower bound.
    """
    recorded = manifest.learning_state.removed_heads | {
        task: head.changed_version for task, head in manifest.heads.items()
    }
    return {task: recorded.get(task) or 1 for task in model.heads}


def _advance_training_state(
    definition: Definition,
    plan: RoundPlan,
    sums: RoundSums,
    fresh_heads: Mapping[str, FreshHead],
    delivered_fractions: Mapping[str, float],
) -> LearningState:
    """Return what the next training round needs. The entries of a stale head stay as they are."""
    state = replace(plan.learning_state, loss_scales=UNSET)
    if plan.code is None:
        return state
    tasks = dict(state.tasks or {})
    for task, head in fresh_heads.items():
        cross_validation = update_cross_validation(
            plan,
            task,
            head.state,
            add_surplus_noise(plan, task, sums.tasks[task], delivered_fractions[task]),
            delivered_fraction=delivered_fractions[task],
            code_count=len(definition.features),
        )
        tasks[task] = replace(head.state, cross_validation=cross_validation)
    return replace(
        state,
        squared_errors=state.squared_errors
        | {task: head.squared_error for task, head in fresh_heads.items()},
        affinity=update_affinity(plan, {task: head.head for task, head in fresh_heads.items()}),
        tasks=tasks,
        embedding_norm=measure_embedding_norm(plan, sums.tasks) or UNSET,
        expected_rms=sums.expected_rms,
    )
