"""The file layout of a MEDS directory."""

import os
from collections.abc import Iterable
from pathlib import Path

from mtfed.data.delta_log import LOG_DIRECTORY, list_current_files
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
LABEL_COLUMNS_FILE = "metadata/label_columns.json"
EXPORTS_FILE = "metadata/exports.json"
"""None of these is part of MEDS: see `mtfed.data.import_records`."""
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


def list_parquet_files(directory: Path) -> list[Path]:
    """List the Parquet files under `directory`, except those that Spark, Hive, Arrow or Delta Lake skip."""
    paths: list[Path] = []
    for parent, directory_names, file_names in os.walk(
        directory, onerror=_raise_if_present, followlinks=True
    ):
        if LOG_DIRECTORY in directory_names:
            paths += list_current_files(Path(parent))
            directory_names.clear()
            continue
        directory_names[:] = [name for name in directory_names if not _is_hidden(name)]
        paths += [
            Path(parent, name)
            for name in file_names
            if name.lower().endswith(".parquet") and not _is_hidden(name)
        ]
    return sorted(paths)


def _is_hidden(name: str) -> bool:
    """Match `._0.parquet` and uncommitted writes in `_temporary`, but not the partition `_day=1`."""
    return name.startswith(".") or (name.startswith("_") and "=" not in name)


def _raise_if_present(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError | NotADirectoryError):
        raise DataError(f"cannot list {error.filename}: {error.strerror}") from error


def list_event_files(directory: Path) -> list[Path]:
    paths = list_parquet_files(directory / EVENTS_DIRECTORY)
    if not paths:
        raise DataError(f"{directory} is not a MEDS directory: it has no {EVENTS_DIRECTORY}/**/*.parquet")
    return paths


def list_label_files(directory: Path, task: str) -> list[Path]:
    return list_parquet_files(_find_task_directory(directory, task))


def read_label_unit(directory: Path, task: str) -> str:
    """Read the unit that the MEDS `directory` states for the labels of `task`. Empty is unstated."""
    path = _find_task_directory(directory, task) / LABEL_UNIT_FILE
    try:
        return path.read_text(encoding="utf-8-sig").strip() if path.exists() else ""
    except UnicodeError as error:
        raise DataError(f"{path} is not UTF-8 text; save it as UTF-8") from error


def _find_task_directory(directory: Path, task: str) -> Path:
    """Find the directory of `task`, which may be named in another letter case."""
    path = directory / LABELS_DIRECTORY / task
    if path.exists():
        return path
    return min(
        (other for other in path.parent.glob("*") if other.name.casefold() == task.casefold()), default=path
    )


def list_all_label_files(directory: Path) -> list[Path]:
    """List the label files of every task, whose name may start with an underscore."""
    task_directories = sorted((directory / LABELS_DIRECTORY).glob("[!.]*"))
    return [
        path
        for task_directory in task_directories
        if task_directory.name != "_temporary"
        for path in list_parquet_files(task_directory)
    ]


def list_split_files(directory: Path) -> list[tuple[str, Path]]:
    """List the event and label files in a directory that is named after a split, held-out files first."""
    paths = list_event_files(directory)
    parents = {path: path.relative_to(directory).parts[1:-1] for path in paths}
    for path in list_all_label_files(directory):
        parents[path] = path.relative_to(directory).parts[2:-1]
    return [
        (split, path)
        for split, names in _SPLIT_DIRECTORY_NAMES.items()
        for path, parts in parents.items()
        if not names.isdisjoint(map(str.lower, parts))
    ]


def list_tasks(directory: Path) -> list[str]:
    """List the tasks that have label files in the MEDS `directory`."""
    list_event_files(directory)
    return sorted({path.relative_to(directory).parts[1] for path in list_all_label_files(directory)})


def select_labelled_tasks(directory: Path, tasks: Iterable[str]) -> list[str]:
    """List those of `tasks` that have label files in the MEDS `directory`, in any letter case."""
    list_event_files(directory)
    return sorted(task for task in tasks if list_label_files(directory, task))


def compute_fingerprint(directory: Path) -> str:
    """Hash the name, size and modification time of each file that features or labels depend on."""
    paths = list_event_files(directory) + list_all_label_files(directory)
    names = (SPLITS_FILE, MAPPING_FILE, IMPORT_FILE, LABEL_COLUMNS_FILE)
    paths += [directory / name for name in names if (directory / name).exists()]
    paths += sorted((directory / LABELS_DIRECTORY).glob(f"*/{LABEL_UNIT_FILE}"))
    entries = []
    for path in paths:
        status = path.stat()
        entries.append((os.fsencode(path.relative_to(directory)), status.st_size, status.st_mtime_ns))
    return hash_bytes(encode(entries))
