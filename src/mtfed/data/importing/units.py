"""Checking the units of a code's results, and of a task's labels."""

from collections import defaultdict
from collections.abc import Mapping

import polars as pl

from mtfed.data.importing.event_keys import convert_rows
from mtfed.data.meds.directory import LABEL_UNIT_FILE, LABELS_DIRECTORY, read_label_unit
from mtfed.data.meds.parquet import read_table
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.unit_names import is_known_unit, is_volume_unit, normalize_unit
from mtfed.data.sources.event_files import UNIT_SCHEMA
from mtfed.data.sources.result_cells import FLAG_OR_LITERS, LITER_PATTERN
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.shards import ShardSet
from mtfed.data.vocabulary import normalize_code
from mtfed.protocol.errors import DataError

UNITS_FILE = "batches/index/units.parquet"
"""A cache of `UNIT_SCHEMA`: each unit in which a code has had a number."""

_STORED = "stored already"
_MAXIMUM_LISTED_COUNT = 20
_ADVICE = (
    "--mapping with a CSV file that has the columns local_code, unit, code and factor, "
    "and a line for each unit"
)


def read_stored_units(writer: BatchWriter, shards: ShardSet) -> pl.DataFrame:
    if path := writer.update.find_file(UNITS_FILE):
        return read_table(path, UNIT_SCHEMA)
    may_be_liters = pl.col("text_value").str.contains(LITER_PATTERN)
    unit = pl.coalesce("unit", pl.when(may_be_liters).then(pl.lit(FLAG_OR_LITERS)), pl.lit(""))

    def read_units(name: str) -> pl.DataFrame:
        rows = shards.read_shard(name).rows.select(pl.col("^(code|unit|text_value|numeric(al)?_value)$"))
        return (
            convert_rows(rows)
            .select("code", unit, "numeric_value")
            .drop_nulls()
            .select("code", "unit")
            .unique()
        )

    return shards.collect_distinct(read_units, UNIT_SCHEMA).sort("code", "unit")


def check_units(
    stored: pl.DataFrame, imported: pl.DataFrame, mapping: CodeMapping, *, is_table: bool
) -> list[str]:
    """Return a warning for the codes with several units, or raise `DataError` if a model needs such a code.

    The import has no schema. It needs the codes that the mapping names, and at least one of a table's own.
    `imported` also has each unit's first `location`.
    """
    codes = pl.concat([stored["code"], imported["code"]]).unique()
    keys = dict(zip(codes, map(mapping.get_key if mapping.rules else normalize_code, codes), strict=True))
    units_by_code: defaultdict[str, dict[tuple[str, str], str]] = defaultdict(dict)
    for code, unit, location in pl.concat([stored.with_columns(location=pl.lit(_STORED)), imported]).rows():
        if units_by_code[keys[code]].get((code, unit), _STORED) == _STORED:
            units_by_code[keys[code]][code, unit] = location
    stored_keys, imported_keys = (
        {(keys[code], normalize_unit(unit)) for code, unit in table.select("code", "unit").rows()}
        for table in (stored, imported)
    )
    imported_codes = {key for key, _ in imported_keys}
    extended_codes = {key for key, unit in imported_keys - stored_keys if unit}
    mapped_codes = {key for key, _ in mapping.rules}
    conflicts = {
        key: conflict
        for key, units in sorted(units_by_code.items())
        if (len(units) > 1 or key in mapped_codes)
        and (
            conflict := _describe_conflict(
                units, mapping, is_imported=key in imported_codes, has_new_unit=key in extended_codes
            )
        )
    }
    is_unusable = is_table and conflicts.keys() >= imported_codes
    if errors := [conflict for key, conflict in conflicts.items() if is_unusable or key in mapped_codes]:
        raise DataError(
            f"{_join_conflicts(errors)}. Pass {_ADVICE}. If the column holds wards, pass --rename COLUMN="
        )
    advice = f"That matters only for a code of the schema: its site then needs {_ADVICE}"
    return [f"{_join_conflicts(list(conflicts.values()))}. {advice}"] if conflicts else []


def _join_conflicts(conflicts: list[str]) -> str:
    others = [f"and {count} more codes"] if (count := len(conflicts) - _MAXIMUM_LISTED_COUNT) > 0 else []
    return "; ".join(conflicts[:_MAXIMUM_LISTED_COUNT] + others)


def _describe_conflict(
    locations: Mapping[tuple[str, str], str], mapping: CodeMapping, *, is_imported: bool, has_new_unit: bool
) -> str | None:
    """`locations` has the units of one code's results."""
    code, may_have_liters = min(locations)[0], any(unit == FLAG_OR_LITERS for _, unit in locations)
    locations = {
        (name, "" if unit == FLAG_OR_LITERS else unit): text for (name, unit), text in locations.items()
    }
    if all((rule := mapping.find_rule(*key)) and rule.code is None for key in locations):
        return None
    descriptions: dict[str, str] = {}
    for (_, unit), location in locations.items():
        descriptions.setdefault(normalize_unit(unit), f"{_format_unit(unit)} ({location})")
    # A rule without a unit applies to every unit, so it distinguishes none.
    shared = {key for key in locations if mapping.find_rule(*key) is mapping.find_rule(key[0])}
    shared_units = {normalize_unit(unit): unit for _, unit in shared if normalize_unit(unit)}
    if has_new_unit and may_have_liters:
        for key, unit in shared_units.items():
            if is_volume_unit(unit) and key != normalize_unit("L"):
                return (
                    f"code {code!r} has results in {descriptions[key]}, and stored ones such as '1.5 L', "
                    "whose line needs an empty unit"
                )
    units = " and ".join(descriptions.values())
    if has_new_unit and len(shared_units) > 1:
        return f"code {code!r} has results in the units {units}"
    unmapped = sorted(key for key in locations if mapping.find_rule(*key) is None)
    has_mapped_unit = is_imported and len(shared) < len(locations)
    if missing := [_format_unit(key[1]) for key in unmapped if has_mapped_unit or mapping.needs_rule(*key)]:
        return f"code {code!r} has results in {units}, but the mapping has no line for {', '.join(missing)}"
    return None


def _format_unit(unit: str) -> str:
    return repr(unit) if unit else "an unstated unit"


def stage_label_unit(writer: BatchWriter, task: str, first_locations: Mapping[str, str]) -> None:
    """Record the unit in `first_locations`, unless that column holds something else, such as wards."""
    locations = {unit: location for unit, location in first_locations.items() if normalize_unit(unit)}
    if not locations:
        return
    # Beside other text, a single letter such as A is a ward.
    has_units = all(map(is_known_unit, locations)) or any(
        is_known_unit(unit) for unit in locations if unit[1:]
    )
    if stored_unit := read_label_unit(writer.update.directory, task):
        locations[stored_unit] = _STORED
    elif not has_units:
        return
    if len(set(map(normalize_unit, locations))) > 1:
        units = " and ".join(f"{unit!r} ({location})" for unit, location in locations.items())
        raise DataError(
            f"the {task} labels have the units {units}; convert them to one unit. If that column holds "
            "something else, pass --rename unit="
        )
    if not stored_unit:
        writer.write_file(f"{LABELS_DIRECTORY}/{task}/{LABEL_UNIT_FILE}", f"{min(locations)}\n".encode())
