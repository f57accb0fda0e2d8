"""Refusing results of one code, or labels of one task, in several units that no mapping tells apart."""

from collections import defaultdict
from collections.abc import Mapping
from pathlib import Path

import polars as pl

from mtfed.data.importing.shards import ShardSet
from mtfed.data.meds.directory import LABEL_UNIT_FILE, LABELS_DIRECTORY, read_label_unit
from mtfed.data.rules.mapping import CodeMapping
from mtfed.data.rules.unit_names import is_known_unit, is_volume_unit, normalize_unit
from mtfed.data.vocabulary import normalize_code
from mtfed.protocol.errors import DataError

LITER_PATTERN = r"\d\s*[lL]$"


def list_stored_units(shards: ShardSet) -> set[tuple[str, str]]:
    """List each code and unit that has a number. An empty unit stands for none."""
    return {
        (code, unit or "")
        for batch in shards.iterate_batches(["code", "unit", "numeric_value"])
        for code, unit in batch.drop_nulls(["code", "numeric_value"]).select("code", "unit").unique().rows()
    }


def list_stored_liter_codes(shards: ShardSet) -> set[str]:
    """List the codes that have a result such as `1.5 L`, which was stored as flagged and without a unit."""
    codes: set[str] = set()
    columns = ["code", "numeric_value", "text_value"]
    for file in (file for file in shards.files if file.column_types.keys() >= set(columns)):
        for batch in file.iterate_batches(columns, ["unit"]):
            results = batch.drop_nulls(columns).drop_nans()
            results = results.filter(pl.col("text_value").cast(pl.String).str.contains(LITER_PATTERN))
            codes.update((results.filter(pl.col("unit").is_null()) if "unit" in batch else results)["code"])
    return codes


def check_stored_liters(
    shards: ShardSet, locations: Mapping[tuple[str, str], str], mapping: CodeMapping
) -> None:
    """Refuse the first other volume of a code whose stored results may be in liters."""
    volumes = {
        normalize_code(code): (unit, location)
        for (code, unit), location in locations.items()
        if is_volume_unit(unit) and normalize_unit(unit) != normalize_unit("L")
    }
    for code in sorted(list_stored_liter_codes(shards)) if volumes else ():
        unit, location = volumes.get(normalize_code(code), (None, None))
        if unit and mapping.find_rule(code, unit) is mapping.find_rule(code):
            raise DataError(
                f"code {code!r} has results in {unit!r} ({location}), and stored ones such as '1.5 L'. Pass "
                f"--mapping with a line for {unit!r}, and one with an empty unit for the stored results"
            )


def check_units(
    stored_units: set[tuple[str, str]], locations: Mapping[tuple[str, str], str], mapping: CodeMapping
) -> None:
    """Check `stored_units` together with `locations`, which is keyed by imported code and unit."""
    stored = dict.fromkeys(sorted(stored_units), "stored already")
    units_by_code: defaultdict[str, dict[tuple[str, str], str]] = defaultdict(dict)
    for (code, unit), location in (stored | dict(locations)).items():
        units_by_code[mapping.get_key(code)][code, unit] = location
    imported_codes = {mapping.get_key(code) for code, _ in locations}
    stored_keys, imported_keys = (
        {(mapping.get_key(code), normalize_unit(unit)) for code, unit in pairs}
        for pairs in (stored_units, locations)
    )
    extended_codes = {key for key, unit in imported_keys - stored_keys if unit}
    conflicts = [
        conflict
        for key, units in sorted(units_by_code.items())
        if (
            conflict := _describe_conflict(
                units, mapping, is_imported=key in imported_codes, has_new_unit=key in extended_codes
            )
        )
    ]
    if conflicts:
        raise DataError(
            f"{'; '.join(conflicts)}. Pass --mapping with a CSV file that has the columns local_code, unit, "
            "code and factor, and a line for each unit"
        )


def _describe_conflict(
    locations: Mapping[tuple[str, str], str], mapping: CodeMapping, *, is_imported: bool, has_new_unit: bool
) -> str | None:
    """`locations` has the units of one code's results."""
    descriptions: dict[str, str] = {}
    for (_, unit), location in locations.items():
        descriptions.setdefault(normalize_unit(unit), f"{_format_unit(unit)} ({location})")
    # A rule without a unit applies to every unit, so it distinguishes none.
    shared = {key for key in locations if mapping.find_rule(*key) is mapping.find_rule(key[0])}
    unmapped = sorted(key for key in locations if mapping.find_rule(*key) is None)
    code, units = min(locations)[0], " and ".join(descriptions.values())
    if has_new_unit and len({normalize_unit(unit) for _, unit in shared} - {""}) > 1:
        return f"code {code!r} has results in the units {units}"
    has_mapped_unit = is_imported and len(shared) < len(locations)
    if missing := [_format_unit(key[1]) for key in unmapped if has_mapped_unit or mapping.needs_rule(*key)]:
        return f"code {code!r} has results in {units}, but the mapping has no line for {', '.join(missing)}"
    return None


def _format_unit(unit: str) -> str:
    return repr(unit) if unit else "an unstated unit"


def stage_label_unit(directory: Path, staging_directory: Path, task: str, rows: pl.DataFrame) -> None:
    """Record the `unit` of the label `rows`, unless that column holds something else, such as wards."""
    first_rows = rows.unique("unit", keep="first", maintain_order=True).select("unit", "path", "line")
    locations = {
        unit: f"{path}, line {line}" for unit, path, line in first_rows.rows() if normalize_unit(unit)
    }
    if not locations:
        return
    # Beside other text, a single letter such as A is a ward.
    has_units = all(map(is_known_unit, locations)) or any(
        is_known_unit(unit) for unit in locations if unit[1:]
    )
    if stored_unit := read_label_unit(directory, task):
        locations[stored_unit] = "stored already"
    elif not has_units:
        return
    if len(set(map(normalize_unit, locations))) > 1:
        units = " and ".join(f"{unit!r} ({location})" for unit, location in locations.items())
        raise DataError(
            f"the {task} labels have the units {units}; convert them to one unit. If that column holds "
            "something else, pass --rename unit="
        )
    if not stored_unit:
        path = staging_directory / LABELS_DIRECTORY / task / LABEL_UNIT_FILE
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"{min(locations)}\n", encoding="utf-8")
