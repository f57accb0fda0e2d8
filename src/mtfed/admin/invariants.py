"""What the audit requires of round records, manifests and models. Each function yields violations."""

import itertools
from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET

from mtfed import codec
from mtfed.learning.state import LearnerState, read_state
from mtfed.protocol.base import Digest, encode, hash_bytes
from mtfed.protocol.definition import Definition, Layout, ModelSpecification
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.manifest import Manifest, RoundResult, SpecificationReference, VersionRecord
from mtfed.protocol.manifest_header import select_site_manifest
from mtfed.protocol.rounds import Receipt
from mtfed.protocol.signing import create_update_statement, verify_signature
from mtfed.storage.seed import ROUNDS_PER_EPOCH


def check_round_sequence(results: Sequence[RoundResult]) -> Iterator[str]:
    """Require one result for each round, in order. Only a new epoch may skip round numbers."""
    for previous, result in itertools.pairwise(results):
        starts_epoch = result.round_number > previous.round_number and (
            result.round_number % ROUNDS_PER_EPOCH == 1
        )
        if result.round_number != previous.round_number + 1 and not starts_epoch:
            yield f"round {result.round_number} follows round {previous.round_number}"


def check_receipts(definition: Definition, receipts: Sequence[Receipt], round_number: int) -> Iterator[str]:
    """Require signed updates for `round_number`, at most one per site.

    Each round has one record, so no (site, round) can then appear twice in the whole history.
    """
    for site_id, count in Counter(receipt.site_id for receipt in receipts).items():
        if count > 1:
            yield f"site {site_id} has {count} updates"
    for receipt in receipts:
        if receipt.round_number != round_number:
            yield f"the update of site {receipt.site_id} is for round {receipt.round_number}"
        statement = create_update_statement(
            definition.federation_id,
            site_id=receipt.site_id,
            round_number=receipt.round_number,
            digest=receipt.digest,
        )
        try:
            verify_signature(
                receipt.public_key,
                signature=receipt.signature,
                statement=statement,
                subject=f"the update of site {receipt.site_id}",
            )
        except VerificationError as error:
            yield str(error)


def check_manifest(
    manifest: Manifest, record: VersionRecord, parent: VersionRecord | None, definition_hash: Digest
) -> Iterator[str]:
    """Require that `manifest` agrees with its signed record and extends `parent`."""
    expected_values = {
        "epoch": record.epoch,
        "version": record.version,
        "round_number": record.round_number,
        "model_hash": record.model_hash,
        "step_hash": record.step_hash,
        "parent_hash": None if parent is None else parent.manifest_hash,
        "definition_hash": definition_hash,
    }
    for name, expected in expected_values.items():
        if getattr(manifest, name) != expected:
            yield f"the manifest's {name} is {getattr(manifest, name)}, expected {expected}"
    if set(record.stale_tasks) != set(manifest.stale_tasks):
        yield f"the manifest's stale heads are not {list(record.stale_tasks)}"
    if (record.mismatched_tasks or ()) != manifest.mismatched_tasks:
        yield f"the manifest's mismatched heads are not {list(record.mismatched_tasks or ())}"
    if parent is not None:
        if record.epoch < parent.epoch:
            yield f"epoch {record.epoch} follows epoch {parent.epoch}"
        yield from _check_migration(manifest) if manifest.is_migration else check_round_heads(manifest)


def check_header(encoded_manifest: bytes, record: VersionRecord) -> Iterator[str]:
    """Require that the sites' proofs state what the manifest lists."""
    if hash_bytes(select_site_manifest(record, encoded_manifest)) != record.site_manifest_hash:
        yield f"the signed header {record.header_hash} is not that of the manifest"


def _check_migration(manifest: Manifest) -> Iterator[str]:
    if manifest.updates:
        yield f"the migration lists {len(manifest.updates)} updates"
    for task, head in manifest.heads.items():
        if head.site_weights or head.withheld_sites or (head.changed_version and not head.is_stale):
            yield f"head {task} is neither carried over nor reset by the migration"


def check_round_heads(manifest: Manifest) -> Iterator[str]:
    """Require that the heads of a round's version agree with its updates, its step and its cycle's phase."""
    state = read_state(manifest)
    if len(manifest.updates) < manifest.encoder_quorum:
        yield f"{len(manifest.updates)} updates are below the encoder quorum of {manifest.encoder_quorum}"
    for task, head in manifest.heads.items():
        sites = {receipt.site_id for receipt in manifest.receipts if task in receipt.summary.tasks}
        is_released = all(task in answer.summary.tasks for answer in manifest.answers or ())
        if manifest.answers and is_released and len(sites) < head.quorum:
            yield f"the masks of head {task} were released with {len(sites)} updates, below its quorum"
        is_withheld = bool(head.is_below_minimum) and not is_released
        is_outdated = bool(head.is_outdated) and manifest.step_hash == codec.UNCHANGED_STEP_HASH
        # Until a cycle has ended, the updates of an outdated head can be those of a challenger.
        is_outdated = is_outdated and (state.cycle is None or state.cycle.has_ended)
        if head.is_stale != (len(sites) < head.quorum or is_withheld or is_outdated):
            mark = "stale" if head.is_stale else "fresh"
            yield f"head {task} is {mark} with {len(sites)} updates and a quorum of {head.quorum}"
        listed_sites = (set(head.site_weights), set(head.withheld_sites))
        if listed_sites != ((set(), sites) if head.is_stale else (sites, set())):
            yield f"head {task} does not list exactly the updates that contain it"
        yield from _check_phase(manifest, state, task)


def _check_phase(manifest: Manifest, state: LearnerState, task: str) -> Iterator[str]:
    """A version without a cycle is of a release whose rounds either trained or validated."""
    head, cycle = manifest.heads[task], state.cycle
    has_step = manifest.step_hash != codec.UNCHANGED_STEP_HASH
    phase = cycle.phase if cycle else "training" if has_step else "validation"
    if head.is_stale or state.incumbent or phase == "validation":
        may_change = must_change = False
    elif phase == "training":
        may_change = must_change = True
    else:  # A promotion changes only the heads that differ, and a task's last finishing round its own.
        is_promoted = cycle is not None and cycle.outcome == "promoted"
        may_change, must_change = has_step and (is_promoted or state.is_finished(task)), False
    if (head.changed_version == manifest.version) not in (may_change, must_change):
        yield f"head {task} is {head.state} with changed_version {head.changed_version} in phase {phase}"
    if bool(head.is_converged) != (phase == "validation" and not head.is_stale):
        yield f"head {task} is {head.state} in phase {phase}"
    if phase in ("start", "training", "validation") and has_step == (phase == "validation"):
        yield f"head {task} is {head.state}, but the step {manifest.step_hash} contradicts phase {phase}"


@dataclass(frozen=True, kw_only=True)
class HeadConstraints:
    """What a manifest states about the difference between its model and its parent's."""

    stale_tasks: tuple[str, ...]
    unchanged_tasks: tuple[str, ...]
    """Their served heads must equal the parent's."""
    starts_challenger: bool
    is_migration: bool = False
    trained_tasks: tuple[str, ...] = ()
    """A migration must keep their served heads."""


def extract_constraints(manifest: Manifest) -> HeadConstraints:
    """Only `revoke --forget` removes a head."""
    cycle = read_state(manifest).cycle
    return HeadConstraints(
        stale_tasks=manifest.stale_tasks,
        unchanged_tasks=tuple(
            task
            for task, head in manifest.heads.items()
            if head.changed_version != manifest.version
            and (head.changed_version or not manifest.is_forgetting)
        ),
        starts_challenger=cycle is not None and cycle.phase == "start",
        is_migration=manifest.is_migration,
        trained_tasks=tuple(task for task, head in manifest.heads.items() if head.changed_version),
    )


def check_unchanged_heads(
    layout: Layout, constraints: HeadConstraints, parent: codec.Model, model: codec.Model
) -> Iterator[str]:
    """Require that the unchanged heads equal the parent's, and that no challenger trains a stale head."""
    if constraints.is_migration and model.challenger is None and model.specification != parent.specification:
        yield from _check_migrated_heads(constraints.trained_tasks, parent, model)
        return

    def is_equal(task: str, first: codec.Model, second: codec.Model) -> bool:
        return codec.hash_head(layout, first, task) == codec.hash_head(layout, second, task) and (
            codec.get_training_head(layout, first, task).tobytes()
            == codec.get_training_head(layout, second, task).tobytes()
        )

    for task in constraints.unchanged_tasks:
        if not is_equal(task, parent, model):
            state = "stale" if task in constraints.stale_tasks else "unchanged"
            yield f"{state} head {task} differs from its parent"
    if (challenger := model.challenger) is None or constraints.is_migration:
        return
    if not constraints.starts_challenger and parent.challenger is None:
        yield "a challenger starts outside of a cycle's first round"
    for task in constraints.stale_tasks:
        if constraints.starts_challenger:  # It is a copy of the served model, or has no heads.
            is_kept = not challenger.heads or is_equal(task, challenger, model)
        else:
            is_kept = is_equal(task, challenger, parent.trained)
        if not is_kept:
            yield f"the challenger's stale head {task} differs from its parent"


def _check_migrated_heads(tasks: Sequence[str], parent: codec.Model, model: codec.Model) -> Iterator[str]:
    """A migration can only move or drop a head's weights, along with the embedding's entries."""
    for task in filter(parent.heads.__contains__, tasks):
        if task not in model.heads:
            yield f"the migration removes head {task}, which its manifest keeps"
            continue
        weights, parent_weights = (codec.split_head(item.heads[task]).weights for item in (model, parent))
        if not np.isin(weights[weights != 0], parent_weights).all():
            yield f"the migrated head {task} has weights that its parent lacks"


def check_specification(
    version: int, reference: SpecificationReference | None, parent: codec.Model, model: codec.Model
) -> Iterator[str]:
    """Require that `reference` is to the model's specification, which only migrations change."""
    if model.specification != parent.specification:
        is_migration = reference is not None and reference.version == version
        if model.challenger is None:  # A promotion serves the specification that was in force.
            may_change = is_migration or model.specification == parent.in_force.specification
        else:  # The first deferred migration makes the served model state the specification of version 0.
            may_change = is_migration and parent.specification is None
        if not may_change:
            yield "the served specification changes without a migration or a promotion"
    has_served_version = reference is not None and reference.served_version is not UNSET
    # A migration can return to the served specification, so both models may have the same one.
    if has_served_version not in (model.in_force is not model, model.challenger is not None):
        yield "the manifest and the model disagree on whether only the challenger has the specification"
    parent, model = parent.in_force, model.in_force
    digest = None if model.specification is None else hash_bytes(encode(model.specification))
    if digest != (reference and reference.digest):
        yield f"the model has specification {digest}, which its manifest does not reference"
    if (model.specification != parent.specification) != (
        reference is not None and reference.version == version
    ):
        yield "the manifest and the step disagree on whether the version is a migration"


def check_served_specification(
    initial: ModelSpecification,
    reference: SpecificationReference | None,
    parent_reference: SpecificationReference | None,
    model: codec.Model,
) -> Iterator[str]:
    """Require that `served_version` is the parent's. `initial` is the specification of version 0."""
    if reference is None or reference.served_version is UNSET:
        return
    expected = 0 if parent_reference is None else parent_reference.version
    if parent_reference is not None and parent_reference.served_version is not UNSET:
        expected = parent_reference.served_version
    if reference.served_version != expected:
        yield f"the manifest's served_version is {reference.served_version}, expected {expected}"
    elif expected == 0 and model.specification != initial:
        yield "the served model does not have the specification of version 0"
