"""Aggregating a version again from exactly the updates that its manifest lists."""

import asyncio
import tempfile
from collections.abc import Callable
from pathlib import Path

from msgspec import UNSET
from msgspec.structs import replace

from mtfed.admin.archive import Archive
from mtfed.admin.backup import copy_blobs
from mtfed.aggregation.aggregate import aggregate_round
from mtfed.aggregation.answers import get_held_terms, validate_answer
from mtfed.learning.challenger import needs_initial_encoder
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import RequestError, RoundRefusedError, VerificationError
from mtfed.protocol.manifest import Manifest, RoundResult, VersionRecord
from mtfed.protocol.rounds import Receipt, RoundPlan, decode_plan
from mtfed.storage.blobs import BlobStore
from mtfed.storage.records import get_optimizer_key, get_plan_key, get_update_key
from mtfed.updates.encoding import validate_update


async def recompute_version(archive: Archive, result: RoundResult, parent: VersionRecord) -> list[BlobKey]:
    """Return the inputs that reproduce the version, or none if one is gone.

    Raise `VerificationError` if they give another manifest, and `OutdatedPlanError` for an earlier release's
    round. The inputs are first copied to a temporary directory, which bounds memory and the time in which
    retention could delete one.
    """
    assert result.version is not None
    manifest = await archive.read_manifest(result.version)
    definition = await archive.read_definition(manifest)
    parent_manifest = await archive.read_manifest(parent)
    optimizer_key = None if manifest.is_optimizer_reset else get_optimizer_key(parent_manifest)
    update_keys = map(get_update_key, manifest.input_receipts)
    keys = [key for key in (get_plan_key(result), optimizer_key, *update_keys) if key]
    with tempfile.TemporaryDirectory(prefix="mtfed-audit-") as directory:
        inputs = BlobStore(Path(directory))
        sizes = await copy_blobs(archive, inputs, optional=keys)
        plan_path = inputs.get_path(get_plan_key(result))
        plan = decode_plan(plan_path.read_bytes()) if plan_path.exists() else None
        if plan is None or sizes.keys() != set(keys):
            return []

        def read_payload(receipt: Receipt) -> bytes:
            return inputs.get_path(get_update_key(receipt)).read_bytes()

        initial_encoder = None
        if needs_initial_encoder(definition, plan):
            initial_encoder = await (await archive.create_rebuilder()).rebuild_initial_encoder(parent.version)
        try:
            await asyncio.to_thread(_check_summaries, definition, plan, manifest, read_payload)
            aggregate = await asyncio.to_thread(
                aggregate_round,
                definition=definition,
                plan=plan,
                parent_manifest=parent_manifest,
                parent_hash=parent.manifest_hash,
                parent=await archive.fetch_model(parent.version),
                optimizer_state=inputs.get_path(optimizer_key).read_bytes() if optimizer_key else None,
                receipts=manifest.receipts,
                answers=manifest.answers or (),
                read_payload=read_payload,
                initial_encoder=initial_encoder,
            )
        except (RequestError, RoundRefusedError, ValueError) as error:
            raise VerificationError(f"its listed updates cannot be aggregated: {error}") from error
    expected, actual = _keep_exact_fields(aggregate.manifest), _keep_exact_fields(manifest)
    names = [name for name in Manifest.__struct_fields__ if getattr(expected, name) != getattr(actual, name)]
    if names:
        raise VerificationError(f"its listed updates give another {', '.join(names)}")
    return keys


def _check_summaries(
    definition: Definition,
    plan: RoundPlan,
    manifest: Manifest,
    read_payload: Callable[[Receipt], bytes],
) -> None:
    """A site signs only the digest, but the replica's summary decides the weights and the quorums."""
    for answer in manifest.answers or ():
        terms, payload = get_held_terms(plan, answer.site_id), read_payload(answer)
        if (
            validate_answer(terms, manifest.receipts, site_id=answer.site_id, payload=payload)
            != answer.summary
        ):
            raise VerificationError(f"the receipt of key holder {answer.site_id} misstates its answer")
    for receipt in manifest.receipts:
        summary = validate_update(
            definition.layout, plan, site_id=receipt.site_id, payload=read_payload(receipt)
        )
        if summary != receipt.summary:
            raise VerificationError(f"the receipt of site {receipt.site_id} misstates its update")


def _keep_exact_fields(manifest: Manifest) -> Manifest:
    """Clear the fields whose last bits depend on the CPU's `exp`, `log` and vectorized sums."""
    heads = {task: replace(head, metrics={}, parent_validation=None) for task, head in manifest.heads.items()}
    return replace(manifest, heads=heads, learning_state={}, evaluation=UNSET)
