"""The version that a migration makes, as a pure function of its parent and its step."""

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.codec import Model, apply_step, hash_model
from mtfed.codec.migration import parse_migration
from mtfed.learning.divergence import is_restart_pending
from mtfed.learning.schedule import compute_migration_rate
from mtfed.learning.state import Cycle, format_state, read_state
from mtfed.protocol.base import Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition, ModelSpecification
from mtfed.protocol.errors import FormatError
from mtfed.protocol.learning import CycleReason, TaskState
from mtfed.protocol.manifest import HeadRecord, Manifest, SpecificationReference
from mtfed.protocol.validation import ValidationSummary


def migrate_version(
    step: bytes,
    *,
    definition: Definition,
    epoch: int,
    round_number: int,
    parent_manifest: Manifest,
    parent_hash: Digest,
    parent: Model,
) -> tuple[Manifest, Model]:
    """Return the version that `step` makes of `parent`, or raise `FormatError` if it does not apply.

    The version has no updates, so each head that it keeps is stale. The optimizer state starts from zeros.
    """
    migration, _ = parse_migration(step)
    if migration.base_specification_version != parent_manifest.specification_version:
        raise FormatError(
            f"the migration is for the specification of version {migration.base_specification_version}, "
            f"but that of version {parent_manifest.specification_version} is in force"
        )
    model, version = apply_step(definition.layout, parent, step), parent_manifest.version + 1
    cycle = _start_cycle(migration.specification, parent_manifest, has_heads=bool(model.heads))
    # A kept head has the same outputs, so its state stays valid. Without cross-validation, only a fresh
    # start finds the signal of new features.
    state = read_state(parent_manifest)
    tasks = {
        task: (record.head if record.head.cross_validation else replace(record.head, signal=UNSET))
        if task in model.heads
        else TaskState()
        for task, record in state.tasks.items()
    }
    state = replace(state.replace_task_fields("head", tasks), cycle=cycle, expected_rms=UNSET)
    if not migration.head_runs:
        state = replace(state, tasks={}, removed_heads={}, embedding_norm=UNSET)
    manifest = replace(
        parent_manifest,
        epoch=epoch,
        version=version,
        round_number=round_number,
        parent_hash=parent_hash,
        specification=SpecificationReference(
            version=version, digest=hash_bytes(encode(migration.specification))
        ),
        model_hash=hash_model(model),
        step_hash=hash_bytes(step),
        optimizer_state_hash=None,
        is_optimizer_reset=False,
        updates=(),
        answers=UNSET,
        is_forgetting=UNSET,
        heads={
            task: replace(
                _create_head_record(head, is_kept=task in model.heads),
                parent_validation=_find_final_summary(parent_manifest, task),
            )
            for task, head in parent_manifest.heads.items()
        },
        learning_state=format_state(state),
    )
    return manifest, model


def _start_cycle(specification: ModelSpecification, parent: Manifest, *, has_heads: bool) -> Cycle | None:
    """Return a restart of the learning rate or, for a model without heads, a first cycle."""
    if specification.is_pretrained and not has_heads:
        return None  # The next plan starts a fine-tuning cycle.
    previous = read_state(parent).cycle
    is_diverged = has_heads and is_restart_pending(specification, parent)
    return Cycle(
        base_version=parent.version + 1,
        peak_rate=compute_migration_rate(parent) if has_heads and not is_diverged else 1.0,
        label_counts=previous.label_counts if previous else {},
        reason=CycleReason.DIVERGENCE if is_diverged else CycleReason.MIGRATION,
        retraining_count=previous.retraining_count if previous else UNSET,
        head_lags={},
    )


def _find_final_summary(manifest: Manifest, task: str) -> ValidationSummary | None:
    """Return the metrics of the version's own model, which exist only after the end of its cycle."""
    cycle = read_state(manifest).cycle
    state = ((cycle and cycle.validations) or {}).get(task)
    return state.summary if state else None


def _create_head_record(parent: HeadRecord, *, is_kept: bool) -> HeadRecord:
    """A head that is reset has the record of version 0. One that never had its quorum stays stale."""
    if is_kept:
        return HeadRecord(
            quorum=parent.quorum,
            is_stale=True,
            changed_version=parent.changed_version,
            is_below_minimum=parent.is_below_minimum,
        )
    return HeadRecord(
        quorum=parent.quorum, is_stale=parent.is_untrained or bool(parent.is_below_minimum), changed_version=0
    )
