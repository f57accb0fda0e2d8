"""Refusing a code whose results are in several units that no mapping tells apart."""

from collections import defaultdict
from collections.abc import Mapping

from mtfed.data.importing.shards import ShardSet
from mtfed.data.mapping import CodeMapping, normalize_code, normalize_unit
from mtfed.protocol.errors import DataError


def check_units(shards: ShardSet, locations: Mapping[tuple[str, str], str], mapping: CodeMapping) -> None:
    """Check the stored `shards` together with `locations`, which is keyed by imported code and unit."""
    stored = {
        (code, unit): "stored already"
        for batch in shards.iterate_batches(["code", "unit", "numeric_value"])
        for code, unit in batch.drop_nulls().select("code", "unit").unique().iter_rows()
    }
    imported_codes = {normalize_code(code) for code, _ in locations}
    descriptions: defaultdict[str, dict[str, str]] = defaultdict(dict)
    converted_units = {
        normalize_code(code): f"{unit!r} ({location})"
        for (code, unit), location in (stored | dict(locations)).items()
        if mapping.find_rule(code, unit) is not mapping.find_rule(code)
    }
    for (code, unit), location in (stored | dict(locations)).items():
        if normalize_code(code) in converted_units and mapping.find_rule(code, unit) is None:
            raise DataError(
                f"code {code!r} has results in the units {converted_units[normalize_code(code)]} and "
                f"{unit!r} ({location}), but the mapping has no line for {unit!r}; add one with --mapping"
            )
        # A rule without a unit applies to every unit, so it distinguishes none.
        if unit and mapping.find_rule(code, unit) is mapping.find_rule(code):
            descriptions[normalize_code(code)].setdefault(normalize_unit(unit), f"{unit!r} ({location})")
        if normalize_code(code) in imported_codes and len(units := descriptions[normalize_code(code)]) > 1:
            raise DataError(
                f"code {code!r} has results in the units {' and '.join(units.values())}. Pass --mapping with "
                "a CSV file that has the columns local_code, unit, code and factor, and a line for each unit"
            )
