"""A site's shareable summary of its codes, from which an alliance derives its schema."""

import functools
import math
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import msgspec
import numpy as np
import polars as pl
from msgspec.structs import replace

from mtfed.data.assembly import hash_subjects
from mtfed.data.cohort import CohortReader
from mtfed.data.features import BIRTH_CODE
from mtfed.data.meds.directory import HELD_OUT_SPLIT
from mtfed.data.rules.codes import get_stated_unit
from mtfed.data.rules.mapping import read_directory_mapping
from mtfed.data.rules.result_words import is_sex_code
from mtfed.data.rules.text_results import SECOND_VALUE_SUFFIX
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.scaling import SENTINELS, clip_outliers, mark_sentinels
from mtfed.data.store.facts import is_birth
from mtfed.data.totals import Totals
from mtfed.data.vocabulary import normalize_spelling, select_spellings
from mtfed.protocol.base import Count, Finite, NonNegative, PositiveCount, Struct
from mtfed.protocol.definition import FeatureKind
from mtfed.protocol.errors import DataError

MINIMUM_VALUE_SUBJECT_COUNT = 20
_COUNT_STEP = 10
_SMALL_CELL_LIMIT = 10
_CLIPPED_SUBJECT_COUNT = 3
_DEATH_CODE = "MEDS_DEATH"
_SAMPLE_SUBJECT_COUNT = 50_000
"""The values of a more common code are those of a sample of its subjects."""
_EMPTY_FRACTION_LIMIT = 0.05
"""A code with more events that have no value, such as a drug without its dose, is not only a measurement."""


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
    kind: FeatureKind | None = None
    is_static: bool | None = None
    """True if more than 10 subjects have the code without a time, and false if none has."""
    is_dated: bool | None = None
    """Whether the site's rules read 00:00 as a date, or as a time of day."""


class SiteSummary(Struct, frozen=True, kw_only=True):
    """Every count is rounded down to a multiple of 10."""

    format_version: Literal[1, 2, 3] = 3
    subject_count: Count
    codes: dict[str, CodeSummary]
    """The codes that more than 10 subjects have."""


class CodeStatistics:
    """The codes of a MEDS directory, without the subjects that are reserved for evaluation."""

    def __init__(self, directory: Path, excluded_subjects: pl.DataFrame | None = None) -> None:
        """`excluded_subjects` has a `subject_id` column and defaults to the held-out split."""
        self._cohort = CohortReader(directory)
        if excluded_subjects is None:
            excluded_subjects = self._cohort.reader.read_splits().filter(split=HELD_OUT_SPLIT)
        self._excluded_subjects = excluded_subjects
        self.subject_count = 0
        by_key, by_spelling, value = Totals(["key"]), Totals(["code"]), pl.col("numeric_value")
        for events in self._iterate_events():
            self.subject_count += events["subject_id"].n_unique()
            by_spelling.add_table(events.group_by("code").agg(subject_count=pl.n_unique("subject_id")))
            by_key.add_table(
                events.group_by("key").agg(
                    subject_count=pl.n_unique("subject_id"),
                    static_count=pl.col("subject_id").filter(pl.col("time").is_null()).n_unique(),
                    event_count=pl.len(),
                    value_count=value.count(),
                    quantity_count=(~value.is_in([0.0, 1.0, *SENTINELS])).sum(),
                )
            )
        if not self.subject_count:
            raise DataError(f"{directory} has no events outside the {HELD_OUT_SPLIT} split")
        spellings = select_spellings(dict(by_spelling.merge_tables().iter_rows()))
        self._codes = {normalize_spelling(code): code for code in spellings.values()}
        self._counts = {self._codes[row["key"]]: row for row in by_key.merge_tables().iter_rows(named=True)}
        self.subject_counts: dict[str, int] = {
            code: row["subject_count"] for code, row in self._counts.items()
        }
        self.value_counts: dict[str, int] = {code: row["value_count"] for code, row in self._counts.items()}
        self._child_counts: Counter[str] = Counter()
        for code, row in self._counts.items():
            if not code.endswith(SECOND_VALUE_SUFFIX):
                self._child_counts[normalize_spelling(code.rpartition("//")[0])] += row["event_count"]

    def propose_kind(self, code: str, *, has_scaling: bool) -> FeatureKind | None:
        row = self._counts[code]
        child_count = self._child_counts[row["key"]]
        if code == BIRTH_CODE or (row["value_count"] and not has_scaling):
            return None
        if not has_scaling:
            return "category" if child_count or is_sex_code(code.rpartition("//")[2]) else "occurrence"
        if row["key"] in self._cohort.score_spellings:
            return "score"
        if not row["quantity_count"] or row["key"] in self._cohort.flag_spellings:
            return "flag"
        empty_count = row["event_count"] - row["value_count"] - child_count
        return "measurement" if empty_count <= _EMPTY_FRACTION_LIMIT * row["event_count"] else None

    def propose_static(self, code: str, minimum_subject_count: int = 1) -> bool | None:
        count = self._counts[code]["static_count"]
        return None if code == BIRTH_CODE or 0 < count < minimum_subject_count else bool(count)

    def propose_dated(self, code: str) -> bool | None:
        """A code such as `CULTURE//NEGATIVE` may have the rule of the code whose result it is."""
        readings = self._cohort.dated_spellings
        return readings.get(
            normalize_spelling(code), readings.get(normalize_spelling(code.rpartition("//")[0]))
        )

    def get_sample_fraction(self, code: str) -> float:
        return min(_SAMPLE_SUBJECT_COUNT / self.subject_counts[code], 1.0)

    def iterate_values(self, codes: list[str]) -> Iterator[tuple[str, pl.DataFrame]]:
        """Yield `subject_id`, `unit` and the finite `numeric_value` for each of `codes` that has one."""
        fractions = {self._counts[code]["key"]: self.get_sample_fraction(code) for code in codes}
        fraction = pl.col("key").replace_strict(fractions, default=0.0, return_dtype=pl.Float64)
        values = pl.concat(
            events.filter(
                pl.col("numeric_value").is_finite(), fraction > hash_subjects(events["subject_id"].to_numpy())
            ).select(pl.col("key", "unit").cast(pl.Categorical), "subject_id", "numeric_value")
            for events in self._iterate_events()
        )
        for (key,), table in values.group_by("key"):
            yield self._codes[key], table.drop("key")

    def _iterate_events(self) -> Iterator[pl.DataFrame]:
        """Add `key`, which is equal for the spellings of one code."""
        code = pl.col("code").str.strip_chars()
        is_feature = code.str.contains(r"^[^\p{Cc}\p{Cf}\p{Zl}\p{Zp}]+$") & ~code.str.contains(
            f"(?i)^{_DEATH_CODE}"
        )
        name = pl.when(is_birth(code)).then(pl.lit(BIRTH_CODE)).otherwise(code)
        find_key = functools.cache(normalize_spelling)
        for events in self._cohort.iterate_events():
            names = events.select(pl.col("code").unique()).filter(is_feature).with_columns(name=name)
            names = names.with_columns(key=pl.Series(map(find_key, names["name"]), dtype=pl.String))
            included = events.join(self._excluded_subjects.select("subject_id"), on="subject_id", how="anti")
            yield included.join(names, "code", maintain_order="left").with_columns(code="name")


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
        if (moments := _summarize_values(table.drop("unit"), statistics.get_sample_fraction(code)))
    }
    return SiteSummary(
        subject_count=_round_count(statistics.subject_count),
        codes={
            code: CodeSummary(
                subject_count=_round_count(statistics.subject_counts[code]),
                values=values.get(code),
                kind=statistics.propose_kind(code, has_scaling=code in values),
                is_static=statistics.propose_static(code, _SMALL_CELL_LIMIT + 1),
                is_dated=statistics.propose_dated(code),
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


def _summarize_values(table: pl.DataFrame, sample_fraction: float) -> ValueSummary | None:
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
        return ValueSummary(
            subject_count=_round_count(round(subject_count / sample_fraction)),
            mean=float(f"{mode:.3g}"),
            std=0,
        )
    values = clip_outliers(table["numeric_value"].clip(lowest, highest).to_numpy())
    weights = table.select(1 / pl.len().over("subject_id")).to_series().to_numpy()
    mean = float(np.average(values, weights=weights))
    std = math.sqrt(np.average((values - mean) ** 2, weights=weights))
    decimal_count = 1 - math.floor(math.log10(std or 1))
    return ValueSummary(
        subject_count=_round_count(round(subject_count / sample_fraction)),
        mean=round(mean, decimal_count),
        std=round(std, decimal_count),
    )


def _round_count(count: int) -> int:
    return count - count % _COUNT_STEP
