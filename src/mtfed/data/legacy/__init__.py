"""The migration of a directory that a release up to 0.4.3 has imported into. It runs once.

Those releases decided what a time means from the whole cohort, at every read. That interpretation exists only
in this package, which stores its results in the rows and the rules. Do not improve it: models were trained on
its features. This module imports Polars only if there is something to migrate.
"""

import atexit
import contextlib
import functools
import os
import tempfile
from pathlib import Path

from mtfed.data.legacy.records import RECORD_FILES, has_own_origin, read_zone_record
from mtfed.data.meds import directory as layout
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.store.batches import list_batch_numbers
from mtfed.data.store.updates import complete_update, stage_update
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.errors import StorageError
from mtfed.storage.files import remove_path

_LOCK_TIMEOUT_SECONDS = 24 * 3600.0
"""The wait for another process that migrates the same directory."""
_temporary_copy_directories: dict[Path, Path] = {}
"""By the source directory."""


def needs_migration(directory: Path) -> bool:
    complete_update(directory)
    if list_batch_numbers(directory):
        return False
    if not has_own_origin(directory):  # A user may have written import.json for another tool's directory.
        has_records = any((directory / name).exists() for name in RECORD_FILES[1:])
        return has_records or read_zone_record(directory).format_version is not None
    from mtfed.data.meds.parquet import ParquetReader

    # Release 0.1.0 wrote no record. A synthetic cohort has no text, and a later import has `time_kind`.
    paths = layout.list_parquet_files(directory / layout.EVENTS_DIRECTORY)[:1]
    columns = {name for path in paths for name in ParquetReader(path).column_types}
    return "text_value" in columns and "time_kind" not in columns


def migrate_directory(directory: Path) -> None:
    """Migrate `directory` in place if it needs that. The files that change stay in `originals/`."""
    if needs_migration(directory):
        from mtfed.data.legacy.migration import stage_migration

        with stage_update(directory, timeout_seconds=_LOCK_TIMEOUT_SECONDS) as update:
            if needs_migration(directory):
                stage_migration(directory, update, UNRESTRICTED)


def resolve_directory(
    directory: Path, copy_directory: Path | None = None, policy: ReadPolicy = UNRESTRICTED
) -> Path:
    """Return the directory from which to read `directory`, after migrating that if it needs it.

    If it cannot be written, or if `policy` forbids opening some of its labels, the result is a migrated copy
    under `copy_directory`, or else a temporary one. A copy is deleted when its source has changed.
    """
    if not needs_migration(directory):
        if outdated_copies := copy_directory or _temporary_copy_directories.get(directory):
            remove_path(outdated_copies)  # A later erasure in `directory` would miss them.
        return directory
    parent = copy_directory or _temporary_copy_directories.setdefault(
        directory, Path(_create_temporary_directory().name, hash_bytes(os.fsencode(directory))[:16])
    )
    paths = [path for name in RECORD_FILES if (path := directory / name).exists()]
    source = [str(directory.resolve()), layout.compute_fingerprint(directory, policy)]
    copy = parent / hash_bytes(encode([*source, *(path.read_bytes() for path in paths)]))[:32]
    if not copy.exists() and not layout.list_excluded_tasks(directory, policy):
        with contextlib.suppress(StorageError):
            migrate_directory(directory)
            return resolve_directory(directory, copy_directory, policy)
    if copy_directory is not None:
        for path in set(copy_directory.glob("*")) - {copy}:
            remove_path(path)
    complete_update(copy)
    if not list_batch_numbers(copy):
        from mtfed.data.legacy.migration import stage_migration

        parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with stage_update(copy, timeout_seconds=_LOCK_TIMEOUT_SECONDS) as update:
            if not list_batch_numbers(copy):
                stage_migration(directory, update, policy)
    return copy


def carry_site_rules(directory: Path, rules_path: Path, policy: ReadPolicy) -> None:
    """Keep an upgraded site's reading of `directory`, unless that has been migrated or imported."""
    if not list_batch_numbers(directory):
        from mtfed.data.legacy.site_rules import state_site_rules

        state_site_rules(directory, rules_path, policy)


@functools.cache
def _create_temporary_directory() -> tempfile.TemporaryDirectory[str]:
    """It lasts as long as the process, so that several loads share one copy."""
    directory = tempfile.TemporaryDirectory(prefix="mtfed-")
    atexit.register(directory.cleanup)
    return directory
