"""A site's shareable summary of its codes, from which an alliance derives its schema."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import replace

from mtfed.data.features import BIRTH_CODE
from mtfed.data.meds.directory import HELD_OUT_SPLIT
from mtfed.data.meds.reader import EVENT_SCHEMA, MedsReader
from mtfed.data.rules.codes import get_stated_unit
from mtfed.data.rules.dates import is_birth
from mtfed.data.rules.mapping import read_directory_mapping
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.scaling import clip_outliers, mark_sentinels
from mtfed.data.vocabulary import normalize_spelling, select_spellings
from mtfed.protocol.base import Count, Finite, NonNegative, PositiveCount, Struct
from mtfed.protocol.errors import DataError

MINIMUM_VALUE_SUBJECT_COUNT = 20
_COUNT_STEP = 10
_SMALL_CELL_LIMIT = 10
_CLIPPED_SUBJECT_COUNT = 3
_DEATH_CODE = "MEDS_DEATH"


class ValueSummary(Struct, frozen=True, kw_only=True):
    subject_count: PositiveCount
    mean: Finite
    std: NonNegative
    unit: str | None = None
    is_verified: bool = False
    """Whether the site's mapping confirms that the values have the alliance's unit."""


class CodeSummary(Struct, frozen=True, kw_only=True):
    subject_count: PositiveCount
    values: ValueSummary | None
    """None if fewer than `MINIMUM_VALUE_SUBJECT_COUNT` subjects have a value."""


class SiteSummary(Struct, frozen=True, kw_only=True):
    """Every count is rounded down to a multiple of 10."""

    format_version: Literal[1, 2] = 2
    subject_count: Count
    codes: dict[str, CodeSummary]
    """The codes that more than 10 subjects have."""


class CodeStatistics:
    """The codes of a MEDS directory, without the subjects that are reserved for evaluation."""

    def __init__(self, directory: Path, excluded_subjects: pl.DataFrame | None = None) -> None:
        """`excluded_subjects` has a `subject_id` column and defaults to the held-out split."""
        self._reader = MedsReader(directory)
        if excluded_subjects is None:
            excluded_subjects = self._reader.read_splits().filter(split=HELD_OUT_SPLIT)
        self._excluded_subjects = excluded_subjects
        self._spellings: dict[str, str] = {}
        pairs = pl.concat(
            events.group_by("code", "subject_id").agg(pl.col("numeric_value").count())
            for events in self._iterate_events()
        )
        if not pairs.height:
            raise DataError(f"{directory} has no events outside the {HELD_OUT_SPLIT} split")
        spelling_counts = pairs.group_by("code").agg(pl.col("subject_id").n_unique())
        self._spellings = select_spellings(dict(spelling_counts.iter_rows()))
        pairs = pairs.with_columns(pl.col("code").replace(self._spellings))
        self.subject_count = pairs["subject_id"].n_unique()
        counts = pairs.group_by("code").agg(pl.col("subject_id").n_unique(), pl.col("numeric_value").sum())
        self.subject_counts: dict[str, int] = dict(counts.select("code", "subject_id").iter_rows())
        self.value_counts: dict[str, int] = dict(counts.select("code", "numeric_value").iter_rows())

    def iterate_values(self, codes: list[str]) -> Iterator[tuple[str, pl.DataFrame]]:
        """Yield `subject_id`, `unit` and the finite `numeric_value` for each of `codes` that has one."""
        is_selected = pl.col("code").is_in(codes) & pl.col("numeric_value").is_finite()
        values = pl.concat(
            events.filter(is_selected).select(
                "code", "subject_id", "numeric_value", pl.col("unit").cast(pl.Categorical)
            )
            for events in self._iterate_events()
        )
        for (code,), table in values.group_by("code"):
            yield code, table

    def _iterate_events(self) -> Iterator[pl.DataFrame]:
        code = pl.col("code").str.strip_chars()
        is_feature = code.str.contains(r"^[^\p{Cc}\p{Cf}\p{Zl}\p{Zp}]+$") & ~code.str.contains(
            f"(?i)^{_DEATH_CODE}"
        )
        name = pl.when(is_birth("code")).then(pl.lit(BIRTH_CODE)).otherwise(code).replace(self._spellings)
        yield EVENT_SCHEMA.to_frame()
        for events in self._reader.iterate_events():
            included = events.join(self._excluded_subjects, on="subject_id", how="anti")
            yield included.filter(is_feature).with_columns(code=name)


def summarize_site(directory: Path) -> SiteSummary:
    statistics = CodeStatistics(directory)
    codes = sorted(code for code, count in statistics.subject_counts.items() if count > _SMALL_CELL_LIMIT)
    if not codes:
        raise DataError(
            f"no code of {directory} has the {_SMALL_CELL_LIMIT + 1} subjects that a summary needs"
        )
    mapping = read_directory_mapping(directory)
    verified_codes = set(map(normalize_spelling, mapping.list_verified_codes(has_times=False)))
    values = {
        code: replace(
            moments,
            unit=find_common_unit(table, _SMALL_CELL_LIMIT + 1),
            is_verified=normalize_spelling(code) in verified_codes,
        )
        for code, table in statistics.iterate_values(codes)
        if (moments := _summarize_values(table.drop("unit")))
    }
    return SiteSummary(
        subject_count=_round_count(statistics.subject_count),
        codes={
            code: CodeSummary(
                subject_count=_round_count(statistics.subject_counts[code]), values=values.get(code)
            )
            for code in codes
        },
    )


def find_common_unit(values: pl.DataFrame, minimum_subject_count: int = 1) -> str | None:
    """Return the most common spelling of the unit of one code's `values`, unless they have several units."""
    counts = values.group_by("unit").agg(pl.col("subject_id").n_unique())
    spellings = [(count, name) for unit, count in counts.iter_rows() if (name := get_stated_unit(unit))]
    if len({normalize_unit(name) for _, name in spellings}) != 1:
        return None
    count, name = max(spellings)
    return " ".join(name.split()) if count >= minimum_subject_count else None


def read_summary(path: Path) -> SiteSummary:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=SiteSummary)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise DataError(f"{path} is not a summary from `mtfed data summarize`: {error}") from error


def _summarize_values(table: pl.DataFrame) -> ValueSummary | None:
    """Compute moments in which each subject has the same weight, and that no subject's extreme affects."""
    value = pl.col("numeric_value")
    table = table.filter(~mark_sentinels(table["numeric_value"].to_numpy()))
    if (subject_count := table["subject_id"].n_unique()) < MINIMUM_VALUE_SUBJECT_COUNT:
        return None
    extremes = table.group_by("subject_id").agg(minimum=value.min(), maximum=value.max())
    lowest = extremes["minimum"].sort()[_CLIPPED_SUBJECT_COUNT]
    highest = extremes["maximum"].sort(descending=True)[_CLIPPED_SUBJECT_COUNT]
    mode = table.unique()["numeric_value"].mode().sort()[0]
    if table.filter(value != mode)["subject_id"].n_unique() <= _SMALL_CELL_LIMIT:
        # The mean would reveal how many subjects differ from the others.
        return ValueSummary(subject_count=_round_count(subject_count), mean=float(f"{mode:.3g}"), std=0)
    values = clip_outliers(table["numeric_value"].clip(lowest, highest).to_numpy())
    weights = table.select(1 / pl.len().over("subject_id")).to_series().to_numpy()
    mean = float(np.average(values, weights=weights))
    std = math.sqrt(np.average((values - mean) ** 2, weights=weights))
    decimal_count = 1 - math.floor(math.log10(std or 1))
    return ValueSummary(
        subject_count=_round_count(subject_count),
        mean=round(mean, decimal_count),
        std=round(std, decimal_count),
    )


def _round_count(count: int) -> int:
    return count - count % _COUNT_STEP
