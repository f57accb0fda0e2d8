"""Mapping a dataset's local codes, and matching them to the schema."""

import functools
from collections import Counter
from collections.abc import Callable, Iterable, Sequence

import polars as pl

from mtfed.data.features import BIRTH_CODE
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.dates import is_birth
from mtfed.data.rules.mapping import CodeMapping, MappingRule
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.vocabulary import normalize_code, normalize_spelling
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError

CONVERTED_PREFIX = "converted "
"""It precedes the local unit of a value that the mapping has converted to the schema's unit."""


def apply_mapping(events: pl.DataFrame, mapping: CodeMapping) -> pl.DataFrame:
    """Rename the codes of `events`, convert their values, and remove those that `mapping` discards."""
    if not mapping.rules:
        return events
    value = pl.col("numeric_value")
    keys = events.group_by("code", "unit").agg(value.is_finite().any())
    rules = [_select_rule(mapping, *key) for key in keys.iter_rows()]
    conversions = keys.select("code", "unit").with_columns(
        mapped_code=pl.Series([rule.code for rule in rules], dtype=pl.String),
        mapped_unit=pl.Series(
            [
                CONVERTED_PREFIX + (unit or "") if rule.is_conversion else unit
                for rule, unit in zip(rules, keys["unit"], strict=True)
            ],
            dtype=pl.String,
        ),
        factor=pl.Series([rule.factor for rule in rules], dtype=pl.Float64),
        offset=pl.Series([rule.offset for rule in rules], dtype=pl.Float64),
    )
    return (
        events.join(conversions, on=["code", "unit"], nulls_equal=True, maintain_order="left")
        .with_columns(
            (value * pl.col("factor") + pl.col("offset")).cast(pl.Float32),
            code="mapped_code",
            unit="mapped_unit",
        )
        .select(events.columns)
        .drop_nulls("code")
    )


def _select_rule(mapping: CodeMapping, code: str, unit: str | None, has_value: bool) -> MappingRule:
    if rule := mapping.find_rule(code, unit):
        return rule
    if has_value and mapping.needs_rule(code, unit):
        raise DataMismatchError(
            "wrong_unit",
            f"{MAPPING_FILE} maps {code!r}, but not in unit {unit or ''!r}; add a line for that unit",
        )
    return MappingRule(code=mapping.renamed_codes.get(mapping.get_key(code), code))


def list_birth_codes(codes: Iterable[str], mapping: CodeMapping) -> list[str]:
    """List the local `codes` that are a birth after `mapping`."""
    rows = [(code, mapping.renamed_codes.get(mapping.get_key(code), code)) for code in codes]
    table = pl.DataFrame(rows, {"code": pl.String, "mapped_code": pl.String}, orient="row")
    return table.filter(is_birth("mapped_code"))["code"].to_list()


def has_verified_time(events: pl.DataFrame, mapping: CodeMapping) -> pl.Expr:
    """Select the `events` whose own line, by local code and unit, verifies their times."""
    if not mapping.list_verified_codes(has_times=True):
        return pl.lit(False)
    keys = events.select("code", "unit").unique()
    rules = (mapping.find_rule(code or "", unit) for code, unit in keys.iter_rows())
    flags = pl.Series("flag", [bool(rule and rule.has_verified_times) for rule in rules], pl.Boolean)
    joined = events.join(keys.with_columns(flags), keys.columns, nulls_equal=True, maintain_order="left")
    return pl.lit(joined["flag"])


def get_stated_unit(unit: str | None) -> str | None:
    """Return the `unit` of a mapped event, or None if it has none or the mapping has converted it."""
    return unit.strip() if unit and normalize_unit(unit) and not unit.startswith(CONVERTED_PREFIX) else None


class CodeMatcher:
    """Finds the schema's index for a code.

    A code without an exact match still matches a single schema code that differs only in letter case, or
    else one that also differs in its separators or the dot of an ICD code. MEDS allows a suffix after
    `MEDS_BIRTH`, so such a code matches `MEDS_BIRTH`. Only a schema of release 0.3.1 or earlier can have two
    codes with one `normalize_spelling`.
    """

    def __init__(self, features: Sequence[FeatureSpec]) -> None:
        self.features = features
        self.categorical_codes = {spec.code.rpartition("//")[0] for spec in features}
        """The codes whose text results are in the schema, as `SEX` for `SEX//F`."""
        self._indexes: dict[Callable[[str], str], dict[str, int]] = {}
        for normalize in (str.strip, normalize_code, normalize_spelling):
            keys = [normalize(spec.code) for spec in features]
            key_counts = Counter(keys)
            self._indexes[normalize] = {key: index for index, key in enumerate(keys) if key_counts[key] == 1}
        self.find_index = functools.cache(self._search_index)

    def _search_index(self, code: str) -> int | None:
        for normalize, indexes in self._indexes.items():
            if (index := indexes.get(normalize(code))) is not None:
                return index
        return (
            self._indexes[str.strip].get(BIRTH_CODE) if code.strip().upper().startswith(BIRTH_CODE) else None
        )

    def add_code_indexes(self, events: pl.DataFrame) -> pl.DataFrame:
        """Add the column `code_index`, which is null for a code outside the schema."""
        codes = events["code"].unique()
        indexes = pl.Series([self.find_index(code) for code in codes], dtype=pl.UInt16)
        return events.with_columns(
            code_index=indexes.gather(events["code"].cast(pl.Enum(codes)).to_physical())
        )
