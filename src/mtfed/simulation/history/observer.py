"""The last client of a run. It reads the whole federation back from the replicas, and rebuilds it.

It uses the plain, unverified reads of the API, so that the checker judges what the cluster answered.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from mtfed import codec
from mtfed.admin.audit import audit_federation
from mtfed.admin.client import AdminClient
from mtfed.learning.state import read_state
from mtfed.protocol.base import Digest, decode, hash_bytes
from mtfed.protocol.cluster import BlobKey, BlobKind
from mtfed.protocol.code_selection import list_path_features
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import FormatError, VerificationError
from mtfed.protocol.manifest import Manifest, Refusal, RoundResult, VersionRecord
from mtfed.protocol.manifest_header import select_site_manifest
from mtfed.runtime.concurrency import map_concurrently
from mtfed.simulation.history.events import Download

_RECOMPUTED_VERSION_COUNT = 2


@dataclass(frozen=True, kw_only=True)
class RebuiltVersion:
    record: VersionRecord
    manifest: Manifest
    model_hash: Digest
    encoder_hash: Digest
    head_hashes: dict[str, Digest]
    has_challenger: bool
    vector_hashes: dict[str, Digest]
    """Of the heads without their linear paths, which a migration reorders with the codes."""
    challenger_head_hashes: dict[str, Digest]
    """Those of the heads that the challenger has."""
    starts_challenger: bool
    """Whether the round was the first of a later cycle."""
    codes: tuple[str, ...]
    """Those that the linear paths read."""
    path_rows: dict[str, codec.Vector]
    """The row that predicts, of each linear path."""


@dataclass(kw_only=True)
class Observation:
    definition: Definition
    rounds_by_replica: dict[str, list[RoundResult]]
    rounds: list[RoundResult]
    """The longest of `rounds_by_replica`."""
    model: codec.Model
    """The last version that could be rebuilt."""
    versions: list[RebuiltVersion] = field(default_factory=list)
    refusals: dict[int, Refusal] = field(default_factory=dict)
    download_digests: dict[Download, Digest] = field(default_factory=dict)
    """The expected digest of each download."""
    losses: list[str] = field(default_factory=list)
    """What the cluster refers to but could not supply."""
    audit_violations: tuple[str, ...] = ()
    """From recomputing the last versions, whose payloads are retained, from their listed updates."""


async def observe_cluster(
    admin: AdminClient, replica_clients: Mapping[str, AdminClient], downloads: Iterable[Download]
) -> Observation:
    """Read a cluster in which no round is open. Each of `replica_clients` asks one replica."""
    definition = await admin.get_definition()
    rounds_by_replica = {name: await client.get_rounds() for name, client in replica_clients.items()}
    observation = Observation(
        definition=definition,
        rounds_by_replica=rounds_by_replica,
        rounds=max(rounds_by_replica.values(), key=len),
        model=await admin.fetch_model(0),
    )
    downloads_by_version: dict[int, set[Download]] = defaultdict(set)
    for download in downloads:
        downloads_by_version[download.version].add(download)
    clients = list(replica_clients.values())

    async def fetch_blobs(result: RoundResult) -> tuple[RoundResult, dict[BlobKind, bytes]]:
        record = result.version
        digests = {
            BlobKind.REFUSAL: result.refusal_hash,
            BlobKind.MANIFEST: record and record.manifest_hash,
            BlobKind.STEP: record and record.step_hash,
        }
        blobs = {}
        for kind, digest in digests.items():
            if isinstance(digest, str):
                key = BlobKey(kind=kind, round_number=result.round_number, digest=digest)
                data = await clients[result.round_number % len(clients)].find_blob(key)
                if data is None:
                    observation.losses.append(f"blob {key} is missing")
                else:
                    blobs[kind] = data
        return result, blobs

    async for result, blobs in map_concurrently(fetch_blobs, observation.rounds):
        if BlobKind.REFUSAL in blobs:
            observation.refusals[result.round_number] = decode(blobs[BlobKind.REFUSAL], Refusal)
        if result.version is not None and BlobKind.MANIFEST in blobs:
            version_downloads = downloads_by_version[result.version.version]
            await asyncio.to_thread(_rebuild_version, observation, result.version, blobs, version_downloads)
    first_version = max(0, observation.versions[-1].record.version - _RECOMPUTED_VERSION_COUNT + 1)
    try:
        observation.audit_violations = (await audit_federation(admin, first_version=first_version)).violations
    except VerificationError as error:
        observation.losses.append(str(error))
    return observation


def _rebuild_version(
    observation: Observation,
    record: VersionRecord,
    blobs: Mapping[BlobKind, bytes],
    downloads: Iterable[Download],
) -> None:
    layout = observation.definition.layout
    if BlobKind.STEP in blobs:
        try:
            observation.model = codec.apply_step(layout, observation.model, blobs[BlobKind.STEP])
        except FormatError as error:
            observation.losses.append(f"the step of version {record.version} cannot be applied: {error}")
    model, manifest = observation.model, decode(blobs[BlobKind.MANIFEST], Manifest)
    cycle, specification = read_state(manifest).cycle, model.specification or observation.definition
    observation.versions.append(
        RebuiltVersion(
            record=record,
            manifest=manifest,
            model_hash=codec.hash_model(model),
            head_hashes={task: codec.hash_head(layout, model, task) for task in manifest.heads},
            encoder_hash=hash_bytes(model.encoder.tobytes()),
            has_challenger=model.challenger is not None,
            vector_hashes={
                task: hash_bytes(codec.get_head(layout, model, task).tobytes()) for task in manifest.heads
            },
            challenger_head_hashes={
                task: codec.hash_head(layout, model.trained, task)
                for task in (model.challenger.heads if model.challenger else ())
            },
            starts_challenger=cycle is not None and cycle.phase == "start",
            codes=tuple(feature.code for feature in list_path_features(specification.features)),
            path_rows={task: path[0].copy() for task, path in model.linear_paths.items()},
        )
    )
    for download in downloads:
        artifact = download.artifact
        data = codec.serialize_model(model) if artifact == "snapshot" else blobs.get(BlobKind(artifact), b"")
        data = select_site_manifest(record, data) if artifact == "manifest" else data
        observation.download_digests[download] = hash_bytes(data[download.offset : download.end_offset])
