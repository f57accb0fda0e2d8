"""The next version, as a pure function of the parent version, the optimizer state and the sealed set.

The step, the model and the optimizer state use only `+ - * / sqrt`, exactly or in a fixed order, so they
are bit-exact on any CPU. `exp`, `log` and vectorized sums affect only the learning state and the metrics.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.aggregation.answers import Release, check_stored_answer, combine_answers
from mtfed.aggregation.evaluation import record_evaluation
from mtfed.aggregation.label_votes import count_label_votes
from mtfed.aggregation.planning import compute_quorums
from mtfed.codec import Model, Vector, apply_step, hash_model
from mtfed.learning.directive import get_directive, get_state
from mtfed.learning.fits import list_mismatches
from mtfed.learning.learner import Learner, SealedRound, Step
from mtfed.learning.lifecycle import DEFAULT_LEARNER
from mtfed.learning.state import LearnerState, format_state
from mtfed.learning.sums import RoundSums
from mtfed.learning.weights import compute_site_weight, normalize_weights
from mtfed.protocol.base import Buffer, Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import FaultySiteError, RefusalReason, RoundRefusedError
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
        learning_state=format_state(LearnerState()),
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
    initial_encoder: Vector | None = None,
    learner: Learner = DEFAULT_LEARNER,
    thread_count: int = 1,
) -> Aggregate:
    """Aggregate the validated updates of `receipts`, or raise `RoundRefusedError`.

    A masked round needs two `answers`. An `optimizer_state` of None resets the momentum.
    `early_sum` saves time and does not change the result. See `needs_initial_encoder` for `initial_encoder`.
    """
    if (plan.base_version, plan.base_model_hash) != (parent_manifest.version, parent_manifest.model_hash):
        raise ValueError(f"version {parent_manifest.version} is not the base of round {plan.round_number}")
    updates, task_sites = _weigh_updates(plan, receipts), list_task_sites(plan, receipts)
    update_sum = (
        early_sum if early_sum and early_sum.is_subset(receipts) else UpdateSum(definition.layout, plan)
    )
    sums, release = _release_sums(update_sum, receipts, answers, read_payload)
    if release.is_encoder_withheld or sums.is_wrapped:
        updates = tuple(replace(update, weight=0.0) for update in updates)

    # From here on, no site's values are read. The label counts are those that the plan has published.
    sealed = SealedRound(
        definition=definition,
        plan=plan,
        base=parent_manifest,
        parent=parent.trained,
        incumbent=parent if parent.challenger else None,
        initial_encoder=initial_encoder,
        optimizer_state=optimizer_state,
        sums=sums,
        task_sites=task_sites,
        thread_count=thread_count,
    )
    step, state = learner.apply_sums(get_state(plan), sealed)
    _check_stale_tasks(sealed, step, state)
    model = apply_step(definition.layout, parent, step.data, thread_count=thread_count)
    manifest = Manifest(
        epoch=plan.epoch,
        version=plan.base_version + 1,
        round_number=plan.round_number,
        parent_hash=parent_hash,
        definition_hash=parent_manifest.definition_hash,
        specification=parent_manifest.specification
        if model.challenger or not parent_manifest.specification
        else replace(parent_manifest.specification, served_version=UNSET),
        model_hash=parent_manifest.model_hash
        if model is parent
        else hash_model(model, thread_count=thread_count),
        step_hash=hash_bytes(step.data),
        optimizer_state_hash=None if step.optimizer_state is None else hash_bytes(step.optimizer_state),
        is_optimizer_reset=optimizer_state is None and parent_manifest.optimizer_state_hash is not None,
        is_encoder_sum_wrapped=sums.is_wrapped or UNSET,
        settings=plan.settings,
        encoder_quorum=plan.quorums.encoder,
        updates=updates,
        answers=tuple(answers) or UNSET,
        is_forgetting=step.is_forgetting or UNSET,
        heads={task: _create_head_record(sealed, release, step, model, state, task) for task in task_sites},
        learning_state=_complete_state(sealed, release, model, state),
    )
    manifest = record_evaluation(manifest, parent_manifest, plan, sums)
    return Aggregate(manifest=manifest, step=step.data, model=model, optimizer_state=step.optimizer_state)


def _release_sums(
    update_sum: UpdateSum, receipts: Sequence[Receipt], answers: Sequence[Receipt], read_payload: ReadPayload
) -> tuple[RoundSums, Release]:
    """Return the sums of the tasks that have their quorum and their class minimum, without masks."""
    plan = update_sum.plan
    update_sum.add_updates(receipts, read_payload)
    task_sites = list_task_sites(plan, receipts)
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
    return sums, release


def _check_stale_tasks(sealed: SealedRound, step: Step, state: LearnerState) -> None:
    """P4: whatever the learner, a task without a sum keeps its head and its state."""
    planned = get_state(sealed.plan)
    for task in {*planned.tasks, *state.tasks, *step.changed_heads}.difference(sealed.sums.tasks):
        records = (planned.get_record(task), planned.get_served_record(task))  # A discard keeps the second.
        is_removable = step.is_forgetting or task not in sealed.plan.settings.tasks
        is_removed = is_removable and task not in state.tasks
        is_kept = task not in step.changed_heads and (is_removed or state.get_record(task) in records)
        assert is_kept, f"round {sealed.plan.round_number} has changed task {task} below its quorum"


def _create_head_record(
    sealed: SealedRound, release: Release, step: Step, model: Model, state: LearnerState, task: str
) -> HeadRecord:
    plan, site_ids, has_sum = sealed.plan, sealed.task_sites[task], task in sealed.sums.tasks
    has_ended = get_directive(plan).cycle.has_ended
    mismatches = list_mismatches(state.served, sealed, task) if task in model.heads else ()
    is_outdated = "encoder" in mismatches and (state.incumbent is not None or not state.is_training)
    record = HeadRecord(
        quorum=plan.quorums.heads[task],
        is_stale=not has_sum or (has_ended and is_outdated),
        is_outdated=is_outdated or UNSET,
        mismatches=mismatches or UNSET,
        changed_version=_get_changed_version(sealed, model, task),
    )
    if record.is_stale:
        was_below_minimum = task in sealed.base.heads and sealed.base.heads[task].is_below_minimum
        return replace(
            record,
            withheld_sites=tuple(site_ids),
            is_below_minimum=task in release.tasks_below_minimum
            or (was_below_minimum and not has_sum)
            or UNSET,
        )
    is_complete = bool(has_ended or sealed.incumbent or model.challenger)
    record = replace(
        record,
        site_weights=normalize_weights(sealed.delivered_counts[task]),
        parent_validation=step.validations.get(task),
        lacks_evidence=(is_complete and model.is_constant(task)) or UNSET,
    )
    if task in step.changed_heads:
        changed_version = record.changed_version if model.challenger else plan.base_version + 1
        return replace(record, changed_version=changed_version, lending_tasks=step.changed_heads[task])
    return replace(record, is_converged=has_ended or UNSET)


def _complete_state(
    sealed: SealedRound, release: Release, model: Model, state: LearnerState
) -> dict[str, Any]:
    """Return the `Manifest.learning_state`, with the fields for the next plan's masks and ranges."""
    plan, robust_tasks = sealed.plan, release.robust_tasks
    state = replace(
        state,
        label_references=count_label_votes(plan, sealed.sums),
        expected_rms=sealed.sums.expected_rms or UNSET,
        class_margins={}
        if robust_tasks is UNSET
        else {task: task in robust_tasks for task, sites in sealed.task_sites.items() if sites},
        removed_heads={
            task: _get_changed_version(sealed, model, task)
            for task in model.heads
            if task not in plan.settings.tasks
        },
    )
    return format_state(state)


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


def _get_changed_version(sealed: SealedRound, model: Model, task: str) -> int:
    """Return the version at which a head that `model` keeps last changed, also of a removed task, or 0.

    Release 0.1.0 did not record that for a removed task. Such a head gets version 1, a lower bound.
    """
    if task not in model.heads:
        return 0
    head = sealed.base.heads.get(task)
    return (head.changed_version if head else get_state(sealed.plan).removed_heads.get(task)) or 1
