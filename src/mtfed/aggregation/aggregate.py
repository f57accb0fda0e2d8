"""The next version, as a pure function of the parent version, the optimizer state and the sealed set.

The step, the model and the optimizer state use only `+ - * / sqrt`, exactly or in a fixed order, so they
are bit-exact on any CPU. `exp`, `log` and vectorized sums affect only the learning state and the metrics.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from mtfed.aggregation.affinity import update_affinity
from mtfed.aggregation.heads import FreshHead, aggregate_head
from mtfed.aggregation.metrics import summarize_validation
from mtfed.aggregation.optimizer import EncoderStep, Transform, create_optimizer
from mtfed.aggregation.planning import compute_quorums
from mtfed.aggregation.state import copy_state, parse_state
from mtfed.aggregation.update_sum import HeadUpdates, ReadPayload, UpdateSum
from mtfed.aggregation.weights import compute_clipped_weights, compute_site_weight
from mtfed.codec import (
    Model,
    apply_step,
    derive_sign_seed,
    encode_step,
    hash_model,
)
from mtfed.protocol.base import Buffer, Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import FormatError, RefusalReason, RoundRefusedError
from mtfed.protocol.learning import LearningState
from mtfed.protocol.manifest import HeadRecord, IncludedUpdate, Manifest
from mtfed.protocol.rounds import PLAN_VERSION, Receipt, RoundPlan
from mtfed.protocol.settings import Settings


@dataclass(frozen=True)
class Aggregate:
    manifest: Manifest
    step: bytes
    model: Model
    optimizer_state: Buffer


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
    read_payload: ReadPayload,
    early_sum: UpdateSum | None = None,
    optimizer_factory: Callable[[RoundPlan], Sequence[Transform]] = create_optimizer,
    thread_count: int = 1,
) -> Aggregate:
    """Aggregate the validated updates of `receipts`, or raise `RoundRefusedError`.

    An `optimizer_state` of None resets the momentum. `early_sum` saves time and does not change the result.
    """
    if (plan.base_version, plan.base_model_hash) != (parent_manifest.version, parent_manifest.model_hash):
        raise ValueError(f"version {parent_manifest.version} is not the base of round {plan.round_number}")
    if plan.format_version != PLAN_VERSION:
        raise FormatError(f"the plan has format version {plan.format_version}, expected {PLAN_VERSION}")
    layout = definition.layout
    updates = _weigh_updates(plan, receipts)
    update_sum = early_sum or UpdateSum(definition, plan)
    mean_delta, head_updates = update_sum.finish(receipts, read_payload, thread_count=thread_count)
    clip_factors = update_sum.compute_clip_factors(receipts)
    fresh_heads = {
        task: aggregate_head(
            layout, plan, task, updates=site_updates, clip_factors=clip_factors, parent=parent
        )
        for task, site_updates in head_updates.items()
        if len(site_updates) >= plan.quorums.heads[task]
    }

    parent_state = parse_state(optimizer_state)
    validation, validation_state = summarize_validation(plan, head_updates, parent_state.validation)
    transforms = optimizer_factory(plan)
    state = copy_state(
        parent_state,
        tensor_names=[name for transform in transforms for name in transform.state_names],
        parameter_count=layout.parameter_count,
        validation=validation_state,
    )
    encoder_step = EncoderStep(
        layout=layout,
        parent=parent.encoder,
        delta=mean_delta,
        parent_factors=[1.0] * len(layout.tensors),
        thread_count=thread_count,
    )
    for transform in transforms:
        transform.transform_step(encoder_step, state.tensors)
    step = encode_step(
        layout,
        encoder_delta=encoder_step.delta,
        parent_factors=encoder_step.parent_factors,
        heads={task: head.head for task, head in fresh_heads.items()},
        training_heads={task: head.training_head for task, head in fresh_heads.items()},
        sign_seed=derive_sign_seed(definition.seed, plan.round_number, "downlink"),
        bits=plan.downlink_bits,
        thread_count=thread_count,
    )
    del mean_delta, encoder_step  # Frees one model-sized array before `apply_step` allocates the next.
    model = apply_step(layout, parent, step, thread_count=thread_count)

    changed_versions = _list_changed_versions(parent_manifest, parent)
    head_records = {
        task: HeadRecord(
            quorum=quorum,
            is_stale=True,
            changed_version=changed_versions.get(task, 0),
            withheld_sites=tuple(sorted(head_updates.get(task, ()))),
        )
        for task, quorum in sorted(plan.quorums.heads.items())
    } | {task: head.record for task, head in fresh_heads.items()}
    manifest = Manifest(
        epoch=plan.epoch,
        version=plan.base_version + 1,
        round_number=plan.round_number,
        parent_hash=parent_hash,
        definition_hash=parent_manifest.definition_hash,
        specification=parent_manifest.specification,
        model_hash=hash_model(model),
        step_hash=hash_bytes(step),
        optimizer_state_hash=hash_bytes(state.data),
        is_optimizer_reset=optimizer_state is None and parent_manifest.optimizer_state_hash is not None,
        settings=plan.settings,
        encoder_quorum=plan.quorums.encoder,
        updates=updates,
        heads={
            task: replace(record, parent_validation=validation.get(task))
            for task, record in head_records.items()
        },
        learning_state=_advance_learning_state(plan, head_updates, fresh_heads, changed_versions),
    )
    return Aggregate(manifest=manifest, step=step, model=model, optimizer_state=state.data)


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
    site_weights = {site_id: compute_site_weight(plan, receipt) for site_id, receipt in by_site.items()}
    norms = {site_id: receipt.summary.encoder_norm for site_id, receipt in by_site.items()}
    weights = compute_clipped_weights(site_weights, norms, plan.settings.aggregation.clip_factor)
    return tuple(
        IncludedUpdate(receipt=by_site[site_id], weight=weights[site_id]) for site_id in sorted(by_site)
    )


def _list_changed_versions(manifest: Manifest, model: Model) -> dict[str, int]:
    """Return the version at which each head of `model` last changed, also if its task is removed.

    Release 0.1.0 did not record that for a removed task. Such a head gets version 1, a lower bound.
    """
    recorded = manifest.learning_state.removed_heads | {
        task: head.changed_version for task, head in manifest.heads.items()
    }
    return {task: recorded.get(task) or 1 for task in model.heads}


def _advance_learning_state(
    plan: RoundPlan,
    head_updates: HeadUpdates,
    fresh_heads: Mapping[str, FreshHead],
    changed_versions: Mapping[str, int],
) -> LearningState:
    reports = {
        task: {site_id: update.report for site_id, update in head_updates[task].items()}
        for task in fresh_heads
    }
    return LearningState(
        cycle=plan.learning_state.cycle,
        squared_errors=plan.learning_state.squared_errors
        | {task: head.squared_error for task, head in fresh_heads.items() if head.squared_error},
        affinity=update_affinity(plan, reports),
        removed_heads={
            task: version for task, version in changed_versions.items() if task not in plan.settings.tasks
        },
    )
