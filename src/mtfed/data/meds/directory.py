"""The file layout of a MEDS directory."""

import contextlib
import os
import re
from collections import Counter
from collections.abc import Collection
from pathlib import Path

from mtfed.data.meds.partitions import DELTA_LOG_DIRECTORY, find_delta_table, read_partition_values
from mtfed.data.read_policy import UNRESTRICTED, ReadPolicy
from mtfed.data.rules.records import RULES_FILE
from mtfed.data.store.updates import complete_update
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.errors import DataError

EVENTS_DIRECTORY = "data"
LABELS_DIRECTORY = "labels"
SPLITS_FILE = "metadata/subject_splits.parquet"
CODES_FILE = "metadata/codes.parquet"
METADATA_FILE = "metadata/dataset.json"
IDENTIFIERS_FILE = "metadata/subject_identifiers.parquet"
"""Not part of MEDS: the original identifier of each `subject_id`, written by `mtfed data import`."""
MAPPING_FILE = "metadata/code_mapping.csv"
"""Not part of MEDS: the hospital's mapping of its local codes and units to the schema."""
IMPORT_FILE = "metadata/import.json"
"""Not part of MEDS: a user may state the hospital's zone in it."""
LABEL_UNIT_FILE = "unit.txt"
"""Not part of MEDS: the unit of a regression task's labels, in the task's directory."""

TRAIN_SPLIT = "train"
TUNING_SPLIT = "tuning"
HELD_OUT_SPLIT = "held_out"

_SPLIT_DIRECTORY_NAMES = {
    HELD_OUT_SPLIT: {HELD_OUT_SPLIT, "held-out", "heldout", "holdout", "test"},
    TUNING_SPLIT: {TUNING_SPLIT, "validation", "valid", "val"},
    TRAIN_SPLIT: {TRAIN_SPLIT, "training"},
}
SPLITS_BY_NAME = {name: split for split, names in _SPLIT_DIRECTORY_NAMES.items() for name in names}
SPLIT_PARTITION = re.compile(r"^(?:\w*split|subset|set|partition)=")
"""The start of a directory's name as Spark, Hive and Arrow write it for a partition column."""


def list_parquet_files(directory: Path) -> list[Path]:
    """List the Parquet files under `directory`, except those that Spark, Hive and Arrow skip.

    A Delta Lake table, or a partition of one, has one path, which ends with `DELTA_LOG_DIRECTORY`.
    """
    paths: list[tuple[tuple[str, ...], Path]] = []
    for parent, directory_names, file_names in os.walk(
        directory, onerror=_raise_if_present, followlinks=True
    ):
        if find_delta_table(parent_path := Path(parent)):
            names = [DELTA_LOG_DIRECTORY]
            directory_names.clear()
        else:
            names = [
                name for name in file_names if name.lower().endswith(".parquet") and not _is_hidden(name)
            ]
            directory_names[:] = [name for name in directory_names if not _is_hidden(name)]
        paths += [((*parent_path.parts, name), parent_path / name) for name in names]
    return [path for _, path in sorted(paths)]  # Comparing paths is ten times slower than comparing tuples.


def _is_hidden(name: str) -> bool:
    """Match `._0.parquet` and uncommitted writes in `_temporary`, but not the partition `_day=1`."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)


def _raise_if_present(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError | NotADirectoryError):
        raise DataError(f"cannot list {error.filename}: {error.strerror}") from error


def list_event_files(directory: Path) -> list[Path]:
    """Every reader starts here, so that none sees a part of an update."""
    complete_update(directory)
    paths = list_parquet_files(directory / EVENTS_DIRECTORY)
    if not paths:
        raise DataError(f"{directory} is not a MEDS directory: it has no {EVENTS_DIRECTORY}/**/*.parquet")
    return paths


def list_label_files(directory: Path, task: str) -> list[Path]:
    return list_parquet_files(find_task_directory(directory, task))


def read_label_unit(directory: Path, task: str) -> str:
    """Read the unit that the MEDS `directory` states for the labels of `task`. Empty is unstated."""
    path = find_task_directory(directory, task) / LABEL_UNIT_FILE
    try:
        return path.read_text(encoding="utf-8-sig").strip() if path.exists() else ""
    except UnicodeError as error:
        raise DataError(f"{path} is not UTF-8 text; save it as UTF-8") from error


def find_task_directory(directory: Path, task: str) -> Path:
    """Find the directory of `task`, which may be named in another letter case."""
    path = directory / LABELS_DIRECTORY / task
    if path.exists():
        return path
    return min(
        (other for other in path.parent.glob("*") if other.name.casefold() == task.casefold()), default=path
    )


def list_task_directories(directory: Path, policy: ReadPolicy = UNRESTRICTED) -> list[Path]:
    """List the label directories that `policy` allows. A task's name may start with an underscore."""
    if policy.allowed_tasks is not None:
        return sorted({find_task_directory(directory, task) for task in policy.allowed_tasks})
    return sorted(path for path in (directory / LABELS_DIRECTORY).glob("[!.]*") if path.name != "_temporary")


def list_all_label_files(directory: Path, policy: ReadPolicy = UNRESTRICTED) -> list[Path]:
    return [
        path for parent in list_task_directories(directory, policy) for path in list_parquet_files(parent)
    ]


def list_split_files(directory: Path, policy: ReadPolicy) -> list[tuple[str, Path]]:
    """List the event and label files in a directory or partition of a split, held-out files first."""
    paths = list_event_files(directory)
    parents = {path: path.relative_to(directory).parts[1:-1] for path in paths}
    for path in list_all_label_files(directory, policy):
        parents[path] = path.relative_to(directory).parts[2:-1]
    for path in parents:  # A link may lead into a partition.
        parents[path] += tuple(
            f"{key}={value}" for key, value in read_partition_values(path.parent.resolve()).items()
        )
    return [
        (split, path)
        for split, names in _SPLIT_DIRECTORY_NAMES.items()
        for path, parts in parents.items()
        if any(SPLIT_PARTITION.sub("", part.lower()) in names for part in parts)
    ]


def list_tasks(directory: Path, policy: ReadPolicy = UNRESTRICTED) -> list[str]:
    """List the tasks that have label files in the MEDS `directory`."""
    list_event_files(directory)
    return sorted({path.relative_to(directory).parts[1] for path in list_all_label_files(directory, policy)})


def select_labelled_tasks(
    directory: Path, tasks: Collection[str], policy: ReadPolicy = UNRESTRICTED
) -> list[str]:
    """List those of a model's `tasks` that have label files in the MEDS `directory`.

    Letter case is ignored, unless two of `tasks` differ only in it.
    """
    list_event_files(directory)
    counts = Counter(task.casefold() for task in tasks)
    names = {path.name for path in list_task_directories(directory)}
    return sorted(
        task
        for task in filter(policy.allows_task, tasks)
        if (task in names or counts[task.casefold()] == 1) and list_label_files(directory, task)
    )


def compute_fingerprint(directory: Path, policy: ReadPolicy = UNRESTRICTED) -> str:
    """Hash the name, size and modification time of each file that features or labels depend on."""
    paths = list_event_files(directory) + list_all_label_files(directory, policy)
    other_paths = [
        directory / name for name in (SPLITS_FILE, MAPPING_FILE, IMPORT_FILE, RULES_FILE, METADATA_FILE)
    ]
    other_paths += [path / LABEL_UNIT_FILE for path in list_task_directories(directory, policy)]
    entries = [(os.fsencode(name), 0, 0) for name in list_excluded_tasks(directory, policy)]
    return hash_bytes(
        encode(entries + _describe_files(directory, [*paths, *filter(Path.exists, other_paths)]))
    )


def compute_label_fingerprint(directory: Path, task: str) -> str:
    """Like `compute_fingerprint`, for only the label files of `task`."""
    return compute_files_fingerprint(directory, list_label_files(directory, task))


def compute_files_fingerprint(directory: Path, paths: list[Path]) -> str:
    return hash_bytes(encode(_describe_files(directory, paths)))


def _describe_files(directory: Path, paths: list[Path]) -> list[tuple[bytes, int, int]]:
    entries = []
    for path in paths:
        with contextlib.suppress(FileNotFoundError):  # An update has removed it since it was listed.
            table = find_delta_table(path.parent) if path.name == DELTA_LOG_DIRECTORY else None
            for file in sorted((table / DELTA_LOG_DIRECTORY).iterdir()) if table else [path]:
                name, status = path.relative_to(directory).with_name(file.name), file.stat()
                entries.append((os.fsencode(name), status.st_size, status.st_mtime_ns))
    return entries


def list_excluded_tasks(directory: Path, policy: ReadPolicy) -> list[str]:
    """List the names of the label directories that `policy` does not allow, without entering them."""
    allowed_paths = list_task_directories(directory, policy)
    return [path.name for path in list_task_directories(directory) if path not in allowed_paths]
