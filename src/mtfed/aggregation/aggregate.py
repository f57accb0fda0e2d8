"""The next version, as a pure function of the parent version, the optimizer state and the sealed set.

The step, the model and the optimizer state use only `+ - * / sqrt`, exactly or in a fixed order, so they
are bit-exact on any CPU. `exp`, `log` and vectorized sums affect only the learning state and the metrics.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from mtfed.aggregation.affinity import update_affinity
from mtfed.aggregation.heads import add_head_decay, aggregate_head
from mtfed.aggregation.metrics import summarize_validation
from mtfed.aggregation.normalization import compute_loss_scales
from mtfed.aggregation.optimizer import apply_momentum, decay_unquantized_matrices
from mtfed.aggregation.planning import compute_quorums
from mtfed.aggregation.schedule import compute_round_schedule
from mtfed.aggregation.update_sum import HeadUpdates, ReadPayload, UpdateSum
from mtfed.aggregation.weights import compute_clipped_weights, compute_site_weight
from mtfed.aggregation.whitening import whiten_step
from mtfed.codec import (
    Model,
    apply_step,
    derive_sign_seed,
    encode_step,
    get_head,
    hash_model,
)
from mtfed.protocol.base import Buffer, Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.learning import LearningState
from mtfed.protocol.manifest import HeadRecord, IncludedUpdate, Manifest
from mtfed.protocol.rounds import Receipt, RoundPlan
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
    thread_count: int = 1,
) -> Aggregate:
    """Aggregate the validated updates of `receipts`, or raise `RoundRefusedError`.

    An `optimizer_state` of None resets the momentum. `early_sum` saves time and does not change the result.
    """
    if (plan.base_version, plan.base_model_hash) != (parent_manifest.version, parent_manifest.model_hash):
        raise ValueError(f"version {parent_manifest.version} is not the base of round {plan.round_number}")
    layout, settings = definition.layout, plan.settings.aggregation
    schedule = compute_round_schedule(definition, plan)
    updates = _weigh_updates(plan, receipts)
    update_sum = early_sum or UpdateSum(definition, plan)
    encoder_delta, head_updates = update_sum.finish(receipts, read_payload, thread_count=thread_count)
    next_optimizer_state = apply_momentum(
        encoder_delta,
        optimizer_state,
        momentum=settings.momentum,
        learning_rate=schedule.learning_rate,
        thread_count=thread_count,
    )
    if schedule.whitening_fraction:
        whiten_step(
            layout,
            encoder_delta,
            gain=settings.whitening_gain,
            fraction=schedule.whitening_fraction,
            thread_count=thread_count,
        )
    heads = {
        task: aggregate_head(layout, plan, task, head_updates.get(task, {}), parent_manifest.heads.get(task))
        for task in sorted(plan.settings.tasks)
    }
    unquantized_decay = settings.unquantized_decay_ratio * schedule.weight_decay
    decay_unquantized_matrices(layout, encoder_delta, parent.encoder, unquantized_decay)
    step = encode_step(
        layout,
        encoder_delta=encoder_delta,
        encoder_decay=1 - schedule.weight_decay,
        head_deltas={
            task: add_head_decay(delta, get_head(layout, parent, task), unquantized_decay)
            for task, (_, delta) in heads.items()
            if delta is not None
        },
        head_decay=1.0,
        sign_seed=derive_sign_seed(definition.seed, plan.round_number, "downlink"),
        bits=plan.downlink_bits,
        thread_count=thread_count,
    )
    del encoder_delta  # Frees one model-sized array before `apply_step` allocates the next.
    model = apply_step(layout, parent, step, thread_count=thread_count)
    validation, _ = summarize_validation(plan, head_updates, {})
    manifest = Manifest(
        epoch=plan.epoch,
        version=plan.base_version + 1,
        round_number=plan.round_number,
        parent_hash=parent_hash,
        definition_hash=parent_manifest.definition_hash,
        model_hash=hash_model(model),
        step_hash=hash_bytes(step),
        optimizer_state_hash=hash_bytes(next_optimizer_state),
        is_optimizer_reset=optimizer_state is None and parent_manifest.optimizer_state_hash is not None,
        settings=plan.settings,
        encoder_quorum=plan.quorums.encoder,
        updates=updates,
        heads={
            task: replace(record, parent_validation=validation.get(task))
            for task, (record, _) in heads.items()
        },
        learning_state=_advance_learning_state(plan, head_updates),
    )
    return Aggregate(manifest=manifest, step=step, model=model, optimizer_state=next_optimizer_state)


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


def _advance_learning_state(plan: RoundPlan, head_updates: HeadUpdates) -> LearningState:
    reports = {
        task: {site_id: head.report for site_id, head in heads.items()}
        for task, heads in head_updates.items()
    }
    return LearningState(
        loss_scales=compute_loss_scales(plan, reports),
        affinity=update_affinity(plan.learning_state.affinity, plan.settings.tasks, reports),
    )
