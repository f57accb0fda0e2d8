"""Selecting the newest complete state from the disks that survive the loss of a majority, and a backup."""

from collections.abc import AsyncIterator, Sequence
from contextlib import ExitStack, asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

from msgspec.structs import replace

from mtfed.admin.backup import OfflineArchive, open_backup
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.cluster import BlobKey, MetadataDump, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.configuration import read_toml
from mtfed.protocol.errors import (
    ConfigurationError,
    FormatError,
    MtfedError,
    RefusalReason,
    VerificationError,
)
from mtfed.protocol.manifest import Refusal, RoundResult
from mtfed.runtime.progress import ProgressCallback, ignore_progress
from mtfed.storage import records, seed
from mtfed.storage.dump import MissingMetadataError, dump_stopped_member
from mtfed.storage.files import lock_directory


@dataclass(frozen=True)
class Recovery:
    archive: OfflineArchive
    """The longest history whose versions all survive."""
    source_directory: Path
    """The survivor or backup with the newest metadata."""
    recorded_version: int
    """The highest version in that metadata."""
    lost_refusal_rounds: list[int]
    metadata_errors: list[MtfedError]
    """Those of the survivors that supply only blobs."""


@asynccontextmanager
async def open_survivors(
    directories: Sequence[Path],
    *,
    backup_directory: Path | None = None,
    report_progress: ProgressCallback = ignore_progress,
) -> AsyncIterator[Recovery]:
    """Read the newest state from the stopped replicas in `directories`, which stay locked and unchanged.

    A backup supplies the blobs that the survivors lack, and the metadata if its own is newer.
    """
    archives: dict[Path, OfflineArchive] = {}
    errors: list[MtfedError] = []
    blob_directories = [ReplicaPaths(directory).blob_directory for directory in directories]
    with ExitStack() as stack:
        for directory in directories:
            paths = ReplicaPaths(directory)
            configuration = read_toml(paths.configuration, ReplicaConfiguration)
            stack.enter_context(lock_directory(directory))
            try:
                dump = await dump_stopped_member(paths, configuration, list(map(ReplicaPaths, directories)))
                if records.ROUND_KEY not in dump.entries:
                    raise MissingMetadataError(
                        f"{directory} has no metadata; use another survivor or a backup"
                    )
                archives[directory] = OfflineArchive(dump, [])
            except (MissingMetadataError, FormatError) as error:
                errors.append(error)
        if backup_directory is not None:
            archives[backup_directory] = open_backup(backup_directory)
            blob_directories += archives[backup_directory].blob_directories
        if not archives:
            raise errors[0]
        if len({archive.definition_hash for archive in archives.values()}) > 1:
            raise ConfigurationError("the directories belong to different federations")
        source_directory = next(iter(archives))
        for directory, archive in archives.items():
            if _is_newer(archive.dump, archives[source_directory].dump):
                source_directory = directory
        newest = OfflineArchive(archives[source_directory].dump, blob_directories)
        newest.report_progress = report_progress
        archive, lost_refusal_rounds = await _select_complete_history(newest)
        yield Recovery(archive, source_directory, newest.versions[-1].version, lost_refusal_rounds, errors)


def _is_newer(dump: MetadataDump, other: MetadataDump) -> bool:
    epoch, other_epoch = seed.get_federation(dump).epoch, seed.get_federation(other).epoch
    if epoch != other_epoch:
        return epoch > other_epoch
    if dump.position is not None and other.position is not None:
        return dump.position > other.position
    return _measure_progress(dump) > _measure_progress(other)


def _measure_progress(dump: MetadataDump) -> tuple[int, ...]:
    """Return the counters that only rise. They order a backup of format version 1, which has no position."""
    current = seed.get_round(dump)
    settings = decode(dump.entries[records.SETTINGS_KEY], records.SettingsRecord)
    return (
        current.last_finished_round,
        current.round_number,
        settings.generation,
        seed.get_trust_chain(dump).generation,
        len(seed.get_sites(dump)),
        sum(key.startswith(records.RECEIPT_PREFIX) for key in dump.entries),
    )


async def _select_complete_history(archive: OfflineArchive) -> tuple[OfflineArchive, list[int]]:
    """Truncate the history before the first version that lacks a blob. Also return the lost refusals.

    A commit needs its blobs on a majority only, so a survivor may hold the metadata without them.
    No version depends on a refusal record, so a lost one is replaced by a record that says so.
    """

    async def has_blobs(result: RoundResult) -> bool:
        return all([await archive.find_blob(key) is not None for key in records.list_result_blobs(result)])

    results: list[RoundResult] = []
    new_blobs: dict[BlobKey, bytes] = {}
    checks = await archive.map_items("Verifying blobs", has_blobs, archive.results)
    for result, is_complete in zip(archive.results, checks, strict=True):
        if is_complete:
            results.append(result)
        elif result.version is None:
            refusal = _encode_lost_refusal(result)
            results.append(replace(result, refusal_hash=hash_bytes(refusal), update_count=0))
            new_blobs[records.get_refusal_key(results[-1])] = refusal
        else:
            break
    if not results:
        raise VerificationError("the manifest of version 0 is missing or corrupt; add --backup")
    entries = dict(archive.dump.entries)
    if len(results) < len(archive.results):
        dropped_prefixes = (records.HISTORY_PREFIX, records.RECEIPT_PREFIX)
        entries = {key: value for key, value in entries.items() if not key.startswith(dropped_prefixes)}
        entries[records.ROUND_KEY] = encode(
            replace(
                seed.get_round(archive.dump),
                round_number=results[-1].round_number,
                state=records.RoundState.FINISHED,
                latest=next(result.version for result in reversed(results) if result.version is not None),
            )
        )
    for result in results:
        entries |= records.encode_result(result)
    complete = OfflineArchive(MetadataDump(entries=entries), archive.blob_directories)
    complete.new_blobs = new_blobs
    return complete, [key.round_number for key in new_blobs]


def _encode_lost_refusal(result: RoundResult) -> bytes:
    return encode(
        Refusal(
            epoch=result.round_number // seed.ROUNDS_PER_EPOCH + 1,
            round_number=result.round_number,
            reason=RefusalReason.RESTORED,
            message=(
                f"the round was refused with {result.update_count} updates, but its record "
                f"{result.refusal_hash} was lost before a recovery"
            ),
            receipts=(),
        )
    )
