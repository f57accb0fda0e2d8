"""Mapping a dataset's local codes, and matching them to the schema."""

from collections import Counter
from collections.abc import Sequence

import polars as pl

from mtfed.data.directory import MAPPING_FILE
from mtfed.data.features import BIRTH_CODE
from mtfed.data.mapping import CodeMapping, MappingRule, normalize_code
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataMismatchError


def apply_mapping(events: pl.DataFrame, mapping: CodeMapping) -> pl.DataFrame:
    """Rename the codes of `events`, convert their values, and remove those that `mapping` discards."""
    if not mapping.rules:
        return events
    value = pl.col("numeric_value")
    keys = events.group_by("code", "unit").agg(value.is_finite().any())
    rules = [_select_rule(mapping, *key) for key in keys.iter_rows()]
    conversions = keys.select("code", "unit").with_columns(
        mapped_code=pl.Series([rule.code for rule in rules], dtype=pl.String),
        factor=pl.Series([rule.factor for rule in rules], dtype=pl.Float64),
        offset=pl.Series([rule.offset for rule in rules], dtype=pl.Float64),
    )
    return (
        events.join(conversions, on=["code", "unit"], nulls_equal=True, maintain_order="left")
        .with_columns((value * pl.col("factor") + pl.col("offset")).cast(pl.Float32), code="mapped_code")
        .select(events.columns)
        .drop_nulls("code")
    )


def _select_rule(mapping: CodeMapping, code: str, unit: str | None, has_value: bool) -> MappingRule:
    if rule := mapping.find_rule(code, unit):
        return rule
    mapped_code = mapping.renamed_codes.get(normalize_code(code))
    if mapped_code and has_value:
        raise DataMismatchError(
            "wrong_unit",
            f"{MAPPING_FILE} maps {code!r}, but not in unit {unit or ''!r}; add a line for that unit",
        )
    return MappingRule(code=mapped_code or code)


class CodeMatcher:
    """Finds the schema's index for a code.

    A code without an exact match still matches a single schema code that differs only in letter case or
    surrounding spaces. MEDS allows a suffix after `MEDS_BIRTH`, so such a code matches `MEDS_BIRTH`.
    """

    def __init__(self, features: Sequence[FeatureSpec]) -> None:
        self.features = features
        keys = [normalize_code(spec.code) for spec in features]
        key_counts = Counter(keys)
        self._normalized_indexes = {key: index for index, key in enumerate(keys) if key_counts[key] == 1}
        self._exact_indexes = {spec.code: index for index, spec in enumerate(features)}

    def find_index(self, code: str) -> int | None:
        index = self._exact_indexes.get(code.strip(), self._normalized_indexes.get(normalize_code(code)))
        if index is None and code.strip().upper().startswith(BIRTH_CODE):
            return self._exact_indexes.get(BIRTH_CODE)
        return index

    def add_code_indexes(self, events: pl.DataFrame) -> pl.DataFrame:
        """Add the column `code_index`, which is null for a code outside the schema."""
        codes = events["code"].unique()
        indexes = pl.Series([self.find_index(code) for code in codes], dtype=pl.UInt16)
        return events.with_columns(
            code_index=indexes.gather(events["code"].cast(pl.Enum(codes)).to_physical())
        )
