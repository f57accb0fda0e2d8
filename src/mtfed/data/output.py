"""Writing generated datasets and the configuration files that run them."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

import msgspec
import tomli_w

from mtfed.data.meds.directory import EVENTS_DIRECTORY, LABELS_DIRECTORY, MAPPING_FILE, SPLITS_FILE
from mtfed.data.schema import write_features
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import ConfigurationError, StorageError
from mtfed.protocol.learning import TaskSettings
from mtfed.storage.files import (
    create_directory,
    lock_directory,
    remove_path,
    replace_durably,
    synchronize_path,
    translate_write_errors,
)

SITES_DIRECTORY = "sites"
TEST_DIRECTORY = "test"

_STAGING_PREFIX = ".incomplete-"
_COMMITTED_DIRECTORY = ".committed"


def check_empty(output_directory: Path, advice: str = "choose a new one") -> None:
    if any(output_directory.glob("[!.]*")):
        raise ConfigurationError(f"output directory {output_directory} is not empty; {advice}")


@contextlib.contextmanager
def stage_output(output_directory: Path) -> Iterator[Path]:
    """Yield a temporary directory whose entries move to `output_directory` if the block succeeds."""
    with create_staging_directory(output_directory) as staging_directory:
        check_empty(output_directory)
        yield staging_directory
        for path in list(staging_directory.iterdir()):
            path.rename(output_directory / path.name)


@contextlib.contextmanager
def stage_update(directory: Path) -> Iterator[Path]:
    """Yield a temporary directory whose files replace those of the MEDS `directory` if the block succeeds.

    One rename commits the update. If the process dies after it, the next update completes this one first.
    """
    with create_staging_directory(directory) as staging_directory:
        _apply_committed_update(directory, is_interrupted=True)
        update_directory = staging_directory / "update"
        update_directory.mkdir(mode=0o700)
        yield update_directory
        with translate_write_errors(directory):
            for path in update_directory.rglob("*"):
                synchronize_path(path)
                parent = (directory / path.relative_to(update_directory)).parent
                if parent.exists() and not os.access(parent, os.W_OK | os.X_OK):
                    raise StorageError(f"cannot write {parent}: Permission denied")
        try:
            with translate_write_errors(directory):
                replace_durably(update_directory, directory / _COMMITTED_DIRECTORY)
                _apply_committed_update(directory)
        except StorageError as error:
            if update_directory.exists():
                raise
            raise StorageError(
                f"{error}. The import is committed, and the next one with --append completes it"
            ) from error
        except (KeyboardInterrupt, SystemExit):
            _apply_committed_update(directory)
            raise


@contextlib.contextmanager
def create_staging_directory(directory: Path, *, timeout_seconds: float = 0.0) -> Iterator[Path]:
    """Lock `directory`, and remove the patient data that a killed process staged in it."""
    with lock_directory(directory, timeout_seconds=timeout_seconds):
        for path in directory.glob(f"{_STAGING_PREFIX}*"):
            shutil.rmtree(path)
        with tempfile.TemporaryDirectory(prefix=_STAGING_PREFIX, dir=directory) as name:
            yield Path(name)


def _apply_committed_update(directory: Path, *, is_interrupted: bool = False) -> None:
    """Move the metadata, then the events, then the labels, so that no label precedes its events."""
    source_directory = directory / _COMMITTED_DIRECTORY
    paths = [path.relative_to(source_directory) for path in source_directory.rglob("*") if path.is_file()]
    # An operator may have edited these since an interrupted update. An unlisted subject is in `train`.
    paths = [
        path
        for path in paths
        if not (path.as_posix() in (MAPPING_FILE, SPLITS_FILE) and is_interrupted)
        or not _is_newer(directory / path, source_directory / path)
    ]
    ranks = {EVENTS_DIRECTORY: 1, LABELS_DIRECTORY: 2}
    parents = {(directory / path).parent for path in paths}
    for parent in parents:
        create_directory(parent)
    for path in sorted(paths, key=lambda path: (ranks.get(path.parts[0], 0), path)):
        with contextlib.suppress(FileNotFoundError, PermissionError):  # The site's user must keep its access.
            status = (directory / path).stat()
            (source_directory / path).chmod(status.st_mode)
            os.chown(source_directory / path, status.st_uid if os.geteuid() == 0 else -1, status.st_gid)
        (source_directory / path).replace(directory / path)
    for parent in parents:
        synchronize_path(parent)
    remove_path(source_directory)


def _is_newer(path: Path, other_path: Path) -> bool:
    return path.exists() and path.stat().st_mtime_ns > other_path.stat().st_mtime_ns


def format_site_name(site_index: int) -> str:
    return f"site-{site_index:03d}"


def write_federation_files(
    directory: Path,
    *,
    name: str,
    seed: int,
    features: Sequence[FeatureSpec],
    tasks: Mapping[str, TaskSettings],
) -> None:
    """Write features.csv, federation.toml and a scenario.toml for `SITES_DIRECTORY` and `TEST_DIRECTORY`."""
    write_features(directory / "features.csv", features)
    task_tables = {
        task: {"type": settings.type}
        | ({"mean": settings.mean, "std": settings.std} if settings.type == "regression" else {})
        for task, settings in tasks.items()
    }
    federation = {
        "name": name,
        "features": "features.csv",
        "model": {"encoder": "small"},
        "tasks": task_tables,
    }
    scenario = {
        "federation": "federation.toml",
        "seed": seed,
        "round_count": 100,
        "pace": "continuous",
        "data": {"sites_directory": SITES_DIRECTORY, "test_directory": TEST_DIRECTORY},
    }
    for file_name, document in (("federation.toml", federation), ("scenario.toml", scenario)):
        (directory / file_name).write_text(tomli_w.dumps(msgspec.to_builtins(document)), encoding="utf-8")
