"""The version that a migration makes, as a pure function of its parent and its step."""

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.codec import Model, apply_step, hash_model
from mtfed.codec.migration import parse_migration
from mtfed.learning.challenger import create_incumbent, restore_incumbent
from mtfed.learning.state import LearnerState, format_state, read_state
from mtfed.protocol.base import Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import FormatError
from mtfed.protocol.manifest import MANIFEST_VERSION, HeadRecord, Manifest, SpecificationReference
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

    The version has no updates, so each head that it keeps is stale. Any earlier challenger is discarded.
    """
    migration, _ = parse_migration(step)
    if migration.base_specification_version != parent_manifest.specification_version:
        raise FormatError(
            f"the migration is for the specification of version {migration.base_specification_version}, "
            f"but that of version {parent_manifest.specification_version} is in force"
        )
    model, version = apply_step(definition.layout, parent, step), parent_manifest.version + 1
    state = _migrate_state(read_state(parent_manifest), model)
    manifest = replace(
        parent_manifest,
        format_version=MANIFEST_VERSION,
        epoch=epoch,
        version=version,
        round_number=round_number,
        parent_hash=parent_hash,
        specification=SpecificationReference(
            version=version,
            digest=hash_bytes(encode(migration.specification)),
            served_version=parent_manifest.served_specification_version if model.challenger else UNSET,
        ),
        model_hash=hash_model(model),
        step_hash=hash_bytes(step),
        optimizer_state_hash=None,
        is_optimizer_reset=False,
        updates=(),
        answers=UNSET,
        evaluation=UNSET,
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


def _migrate_state(state: LearnerState, model: Model) -> LearnerState:
    """A kept head has the same outputs, so its state stays valid. The next round starts a cycle."""
    if state.incumbent and state.cycle:
        state = restore_incumbent(replace(state, cycle=replace(state.cycle, outcome="discarded")))
    if model.challenger:
        validations = {task: replace(item, loss_check=None) for task, item in state.validations.items()}
        state = replace(state, incumbent=create_incumbent(state, is_superseded=True), validations=validations)
    elif not model.heads:
        state = replace(state, tasks={}, validations={}, removed_heads={}, embedding_norm=UNSET)
    return replace(state, expected_rms=UNSET)


def _find_final_summary(manifest: Manifest, task: str) -> ValidationSummary | None:
    """Return the metrics of the version's own model, which exist only once that has completed a cycle."""
    validation = read_state(manifest).validations.get(task)
    return validation.summary if validation and validation.is_current else None


def _create_head_record(parent: HeadRecord, *, is_kept: bool) -> HeadRecord:
    """A head that is reset has the record of version 0. One that never had its quorum stays stale."""
    if is_kept:
        return HeadRecord(
            quorum=parent.quorum,
            is_stale=True,
            changed_version=parent.changed_version,
            lacks_evidence=parent.lacks_evidence,
            is_below_minimum=parent.is_below_minimum,
            is_outdated=parent.is_outdated,
            mismatches=parent.mismatches,
        )
    return HeadRecord(
        quorum=parent.quorum, is_stale=parent.is_untrained or bool(parent.is_below_minimum), changed_version=0
    )
