"""The partition values that Hive, Spark and Arrow encode in the paths of a table's files."""

import functools
import itertools
import re
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import unquote

from mtfed.data.rules.unit_names import is_known_unit

DELTA_LOG_DIRECTORY = "_delta_log"

_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"
_MINIMUM_UNIT_FRACTION = 0.25
_UNAMBIGUOUS_UNIT = re.compile(r"[%°℃℉]|\w\w/|/\w\w|deg|hg|h2o|kpa|[br]pm|kg", re.IGNORECASE)


def read_partition_values(directory: Path) -> dict[str, str | None]:
    """Read the last parts of `directory` that are named like `unit=mg%2FdL`."""
    names = itertools.takewhile(lambda name: "=" in name, reversed(directory.parts))
    pairs = (name.split("=", 1) for name in names)
    return {key: None if value == _NULL_PARTITION else unquote(value) for key, value in pairs}


def find_delta_table(directory: Path) -> Path | None:
    """Return the Delta Lake table that `directory` is, or is a partition of, also through a link."""
    table = directory.resolve()
    while not (table / DELTA_LOG_DIRECTORY).is_dir():
        if "=" not in table.name:
            return None
        table = table.parent
    return table


def has_ward_directories(path: Path) -> bool:
    """Decide whether the directories `unit=...` of the table with the file at `path` name wards."""
    root = next(parent for parent in path.parents if "=" not in parent.name)
    depth = [name.partition("=")[0] for name in path.relative_to(root).parts].index("unit")
    return _search_ward_directories(root, "*=*/" * depth + "unit=*", root.stat().st_mtime_ns)


@functools.lru_cache(maxsize=16)
def _search_ward_directories(root: Path, pattern: str, _modification_time_ns: int) -> bool:
    names = {path.name.removeprefix("unit=") for path in root.glob(pattern)}
    return are_wards(map(unquote, names - {_NULL_PARTITION}))


def are_wards(names: Iterable[str | None]) -> bool:
    """A few wards, such as CC, A or L/D, are spelled like a unit of measurement. None is `mg/dL`."""
    distinct = set(filter(None, names))
    units = [name for name in distinct if is_known_unit(name)]
    if any(map(_UNAMBIGUOUS_UNIT.search, units)) or {name.upper() for name in distinct} == {"C", "F"}:
        return False
    return sum(len(name) > 1 for name in units) < _MINIMUM_UNIT_FRACTION * len(distinct)
