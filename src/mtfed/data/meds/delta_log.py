"""The current files and columns of a Delta Lake table, and the partition values that file paths encode."""

import functools
import itertools
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import msgspec

from mtfed.data.rules.unit_names import is_known_unit
from mtfed.protocol.errors import DataError

LOG_DIRECTORY = "_delta_log"

_ADVICE = "export the current version of the Delta Lake table as plain Parquet files"
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_MINIMUM_UNIT_FRACTION = 0.25
_UNAMBIGUOUS_UNIT = re.compile(r"[%°℃℉]|\w\w/|/\w\w|deg|hg|h2o|kpa|[br]pm|kg", re.IGNORECASE)
_COMMIT_NAME = re.compile(r"(\d{20})\.json")
_CHECKPOINT_NAME = re.compile(r"(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10}))?\.parquet")
_READER_FEATURES = {
    *("columnMapping", "deletionVectors", "timestampNtz", "typeWidening", "typeWidening-preview"),
    *("v2Checkpoint", "vacuumProtocolCheck", "variantType", "variantType-preview"),
}


class _FileAction(msgspec.Struct, rename="camel"):
    path: str
    partition_values: dict[str, str | None] | None = None
    deletion_vector: object = None


class _Metadata(msgspec.Struct, rename="camel"):
    schema_string: str
    configuration: dict[str, str | None] | None = None


class _Protocol(msgspec.Struct, rename="camel"):
    reader_features: list[str] | None = None


class _Action(msgspec.Struct, rename="camel"):
    add: _FileAction | None = None
    remove: _FileAction | None = None
    meta_data: _Metadata | None = None
    protocol: _Protocol | None = None
    sidecar: object = None


class _Field(msgspec.Struct):
    name: str
    metadata: dict[str, Any] = {}


class _Schema(msgspec.Struct):
    fields: list[_Field]


@dataclass
class Snapshot:
    partition_values: dict[Path, dict[str, str | None]] = field(default_factory=dict)
    """For each current file, the values of the partition columns, by their stored names."""
    column_names: dict[str, str] | None = None
    """The current name of each stored column. A column that is not listed was dropped."""

    @functools.cached_property
    def has_ward_partitions(self) -> bool:
        names = self.column_names or {}
        pairs = (pair for values in self.partition_values.values() for pair in values.items())
        return _are_wards(value for name, value in pairs if names.get(name, name) == "unit")


def read_partition_values(path: Path) -> dict[str, str | None]:
    """Read the directories such as `unit=mg%2FdL` in which Hive, Spark and Arrow store a column."""
    names = itertools.takewhile(lambda name: "=" in name, reversed(path.parent.parts))
    pairs = (name.split("=", 1) for name in names)
    return {key: None if value == _NULL_PARTITION else unquote(value) for key, value in pairs}


def list_partitions(path: Path) -> list[str]:
    """List the partitions of the file at `path` as `column=value`, also those above a symbolic link."""
    path = path.parent.resolve() / path.name
    snapshot = find_snapshot(path)
    values = snapshot.partition_values[path] if snapshot else read_partition_values(path)
    names = (snapshot and snapshot.column_names) or {}
    return [f"{names.get(name, name)}={value}" for name, value in values.items()]


def has_ward_directories(path: Path) -> bool:
    """Decide whether the directories `unit=...` of the table with the file at `path` name wards."""
    root = next(parent for parent in path.parents if "=" not in parent.name)
    depth = [name.partition("=")[0] for name in path.relative_to(root).parts].index("unit")
    return _search_ward_directories(root, "*=*/" * depth + "unit=*", root.stat().st_mtime_ns)


@functools.lru_cache(maxsize=16)
def _search_ward_directories(root: Path, pattern: str, _modification_time_ns: int) -> bool:
    names = {path.name.removeprefix("unit=") for path in root.glob(pattern)}
    return _are_wards(map(unquote, names - {_NULL_PARTITION}))


def _are_wards(names: Iterable[str | None]) -> bool:
    """A few wards, such as CC, A or L/D, are spelled like a unit of measurement. None is `mg/dL`."""
    distinct = set(filter(None, names))
    units = [name for name in distinct if is_known_unit(name)]
    if any(map(_UNAMBIGUOUS_UNIT.search, units)) or {name.upper() for name in distinct} == {"C", "F"}:
        return False
    return sum(len(name) > 1 for name in units) < _MINIMUM_UNIT_FRACTION * len(distinct)


def list_current_files(directory: Path) -> list[Path] | None:
    """List the files of a Delta Lake table or of its partition. Return None for any other `directory`."""
    table = target = directory.resolve()
    while not (table / LOG_DIRECTORY).is_dir():
        if "=" not in table.name:
            return None
        table = table.parent
    paths = read_snapshot(table).partition_values
    if table == target:  # A shallow clone has files outside of its table.
        return [directory / path.relative_to(table) if path.is_relative_to(table) else path for path in paths]
    return [directory / path.relative_to(target) for path in paths if path.is_relative_to(target)]


def find_snapshot(path: Path) -> Snapshot | None:
    """Return the snapshot of the table that has the file at `path`, if there is one."""
    for parent in path.parents:
        if (log_directory := parent / LOG_DIRECTORY).is_dir():
            snapshot = _read_cached_snapshot(parent, log_directory.stat().st_mtime_ns)
            snapshot = snapshot if path in snapshot.partition_values else read_snapshot(parent)
            return snapshot if path in snapshot.partition_values else None
    return None


@functools.lru_cache(maxsize=32)
def _read_cached_snapshot(table_directory: Path, _modification_time: int) -> Snapshot:
    return read_snapshot(table_directory)


def read_snapshot(table_directory: Path) -> Snapshot:
    """Replay the table's log. Deletion vectors are refused."""
    files: dict[Path, _FileAction] = {}
    snapshot, features = Snapshot(), set[str]()
    for actions in _iterate_versions(table_directory / LOG_DIRECTORY):
        # One commit may remove a file and add it again, in either order.
        for removed in (action.remove for action in actions if action.remove):
            files.pop(table_directory / unquote(removed.path), None)
        for action in actions:
            if action.add:
                files[table_directory / unquote(action.add.path)] = action.add
            if action.meta_data:
                snapshot.column_names = _read_column_names(table_directory, action.meta_data)
            if action.protocol:
                features = set(action.protocol.reader_features or ()) - _READER_FEATURES
            if action.sidecar:
                raise DataError(f"the checkpoint of {table_directory} has sidecar files; {_ADVICE}")
    if features:
        raise DataError(
            f"{table_directory} needs the reader features {', '.join(sorted(features))}; {_ADVICE}"
        )
    for path, file in files.items():
        if file.deletion_vector or not path.is_file():
            raise DataError(f"{path} is missing or has a deletion vector; {_ADVICE}")
        snapshot.partition_values[path] = file.partition_values or {}
    return snapshot


def _read_column_names(table_directory: Path, metadata: _Metadata) -> dict[str, str]:
    try:
        fields = msgspec.json.decode(metadata.schema_string, type=_Schema).fields
    except msgspec.DecodeError as error:
        raise DataError(f"cannot read the schema of {table_directory}: {error}; {_ADVICE}") from error
    is_mapped = (metadata.configuration or {}).get("delta.columnMapping.mode") in ("name", "id")
    key = "delta.columnMapping.physicalName"
    return {entry.metadata.get(key, entry.name) if is_mapped else entry.name: entry.name for entry in fields}


def _iterate_versions(log_directory: Path) -> Iterator[list[_Action]]:
    """Yield the actions of each commit. If the first ones were pruned, start at the last checkpoint."""
    commits, parts = set(), defaultdict[tuple[int, int], list[Path]](list)
    for path in log_directory.glob("*"):
        if match := _COMMIT_NAME.fullmatch(path.name):
            commits.add(int(match[1]))
        elif match := _CHECKPOINT_NAME.fullmatch(path.name):
            parts[int(match[1]), int(match[2] or 1)].append(path)
    checkpoints = {version: paths for (version, count), paths in parts.items() if len(paths) == count}
    start = max(checkpoints) if checkpoints and not commits.issuperset(range(max(checkpoints) + 1)) else None
    if start is not None:
        yield [action for path in checkpoints[start] for action in _read_checkpoint(path)]
    for version in range(0 if start is None else start + 1, max(commits, default=start or 0) + 1):
        try:
            content = (log_directory / f"{version:020}.json").read_bytes()
            actions = msgspec.json.Decoder(_Action).decode_lines(content)
        except (OSError, msgspec.DecodeError) as error:
            raise DataError(
                f"cannot read version {version} of {log_directory}: {error}; {_ADVICE}"
            ) from error
        yield actions


def _read_checkpoint(path: Path) -> list[_Action]:
    """Its `remove` actions are tombstones of files that it does not list."""
    import pyarrow as pa  # A site that reads its feature cache needs no PyArrow.
    from pyarrow import parquet

    try:
        with path.open("rb") as file:
            table = parquet.ParquetFile(file).read(["add", "metaData", "protocol", "sidecar"])
        return msgspec.convert(table.to_pylist(maps_as_pydicts="lossy"), list[_Action])
    except (OSError, pa.ArrowException, msgspec.ValidationError) as error:
        raise DataError(f"cannot read {path}: {error}; {_ADVICE}") from error
