"""The events of OMOP's tables of measurements, observations, conditions, procedures, drugs and devices."""

from dataclasses import dataclass
from pathlib import Path

import polars as pl

from mtfed.data.sources.omop.concepts import CULTURE_NAME, UNKNOWN_PREFIX, Vocabulary
from mtfed.data.sources.standard.table import AFTER_START, AT_END, CULTURE, LABORATORY, RESULT_KIND
from mtfed.data.sources.time_columns import join_date
from mtfed.data.store.facts import ENCOUNTER_ID, ENCOUNTER_RULE, RECORD_ID

_BILLING_TYPES = [
    *(32810, 32812, 32821, 32823, 32824),  # Claims, billing records, and discharge records and summaries.
    *(*range(32844, 32847), *range(32853, 32856), *range(32859, 32862), *range(32871, 32874)),
    *(*range(38000183, 38000245), *range(38000249, 38000275), 32019, 44786627, 44786629),  # Earlier concepts.
]
_CHARTED_TYPES = [32819, 32822, 32833, 32840, 32856, 38000245]
"""Admission notes, chief complaints, orders, problem lists and laboratory results."""
_LABORATORY_TYPES = ["32856", "44818702"]
"""The current and the earlier concept of a laboratory result."""
_SCREENING_NAME = r"(?i)\b(?:reflex|rflx|if indicated|urinalysis|ua)\b"
"""Such a test only leads to a culture."""
_BEFORE_YEAR = r"^\D*(?:\d\d?\D+){0,2}"
_PAST_PLACEHOLDER = (
    rf"{_BEFORE_YEAR}(?:000[01]|1753|1800|1899|190[014])(?:\b|0101)"
    r"|^(?:19[67]0[-/.]0?1[-/.]0?1|1969-12-31|0?1[-/.]0?1[-/.]19[67]0)(?:\D|$)"
)
_FUTURE_PLACEHOLDER = rf"{_BEFORE_YEAR}[29]999(?:\b|1231)"
_ADMISSION_DIAGNOSIS = "32890"
_FINAL_DIAGNOSES = [
    "32896",
    "32902",
    "32903",
    "32908",
    "32909",
    "4230359",
    "32891",
    "32894",
    "32895",
    "32897",
    "32911",
]
"""Discharge, primary, secondary and final diagnoses, and causes of death."""
_EARLY_DIAGNOSES = list(
    map(str, (0, 32892, *range(32898, 32902), 32904, 32905, 32907, 32910, 4033240, 4203942))
)
"""No status, and admitting, referral, preliminary and surgical diagnoses. Any other may be a final one."""
_COMPARATORS = {"4171756": "<", "4171754": "<=", "4172704": ">", "4171755": ">="}
_NULL_UNITS = (44814649, 44814650, 44814653)
"""PCORnet's concepts for another, a missing and an unknown value."""
_BILLING_CODE = r"^(?:ICD|CPT4//|HCPCS//)"
_RESULT_COLUMNS = (
    *("value_as_number", "value_as_string", "value_as_concept_id", "value_source_value"),
    *("operator_concept_id", "unit_concept_id", "unit_source_value"),
)


@dataclass(frozen=True)
class RecordTable:
    prefix: str
    """Of the names of the concept columns."""
    time_prefix: str
    id_column: str
    has_results: bool = False
    is_coded: bool = False
    """Whether ETLs fill the table from billing records too, often without stating that type."""

    @property
    def required_columns(self) -> list[str]:
        return ["person_id", f"{self.prefix}_concept_id"]

    @property
    def columns(self) -> list[str]:
        suffixes = ("source_concept_id", "source_value", "type_concept_id", "status_concept_id")
        return [
            *self.required_columns,
            self.id_column,
            "visit_occurrence_id",
            *(f"{self.prefix}_{suffix}" for suffix in suffixes),
            *list_time_columns(self.time_prefix),
            *(_RESULT_COLUMNS if self.has_results else ()),
        ]

    def list_events(self, path: Path, cells: pl.DataFrame, vocabulary: Vocabulary) -> pl.DataFrame:
        """A record whose source has a billing code, such as of ICD-10, gives that as a second event."""
        source_code = vocabulary.find_concepts(path, cells[f"{self.prefix}_source_concept_id"])["code"]
        local_code = f"{self.prefix.upper()}//" + pl.col(f"{self.prefix}_source_value")
        code = vocabulary.find_event_codes(path, cells[f"{self.prefix}_concept_id"])
        events = cells.select(
            "line",
            *(_list_results(path, cells, vocabulary) if self.has_results else ()),
            pl.col("visit_occurrence_id").alias(ENCOUNTER_ID),
            self._select_rule(source_code).alias(ENCOUNTER_RULE),
            (f"{self.prefix}/" + pl.col(self.id_column)).alias(RECORD_ID),
            self._select_result_kind(path, cells, vocabulary).alias(RESULT_KIND),
            subject_id="person_id",
            time=select_time(self.time_prefix),
            code=pl.coalesce(code, source_code, local_code),
        )
        is_billed = source_code.str.contains(_BILLING_CODE) & (source_code != events["code"])
        billed = events.with_columns(code=source_code).filter(is_billed)
        return pl.concat([events, billed]).sort("line", maintain_order=True)

    def _select_result_kind(self, path: Path, cells: pl.DataFrame, vocabulary: Vocabulary) -> pl.Expr:
        is_culture = pl.lit(False)
        if self.prefix == "measurement":
            columns = ("measurement_concept_id", "measurement_source_concept_id")
            concept_names = (vocabulary.find_culture_names(path, cells[column]) for column in columns)
            for names in (cells["measurement_source_value"], *concept_names):
                texts = names.unique()
                texts = texts.filter(texts.str.contains(CULTURE_NAME) & ~texts.str.contains(_SCREENING_NAME))
                is_culture |= pl.lit(names).is_in(texts.implode())
        return (
            pl.when(is_culture)
            .then(pl.lit(CULTURE))
            .when(pl.col(f"{self.prefix}_type_concept_id").is_in(_LABORATORY_TYPES))
            .then(pl.lit(LABORATORY))
        )

    def _select_rule(self, source_code: pl.Series) -> pl.Expr:
        record_type = pl.col(f"{self.prefix}_type_concept_id").cast(pl.Int64, strict=False)
        status = pl.col(f"{self.prefix}_status_concept_id")
        return (
            pl.when(record_type.is_in(_BILLING_TYPES) | status.is_in(_FINAL_DIAGNOSES))
            .then(pl.lit(AT_END))
            .when(record_type.is_in(_CHARTED_TYPES) | (status == _ADMISSION_DIAGNOSIS))
            .then(None)
            .when(source_code.str.starts_with("ICD") | ~status.is_in(_EARLY_DIAGNOSES))
            .then(pl.lit(AT_END))
            .when(self.is_coded & (pl.col("value_as_number").is_null() if self.has_results else pl.lit(True)))
            .then(pl.lit(AFTER_START))
        )


RECORD_TABLES = {
    "measurement": RecordTable("measurement", "measurement", "measurement_id", has_results=True),
    "observation": RecordTable(
        "observation", "observation", "observation_id", has_results=True, is_coded=True
    ),
    "condition_occurrence": RecordTable(
        "condition", "condition_start", "condition_occurrence_id", is_coded=True
    ),
    "procedure_occurrence": RecordTable("procedure", "procedure", "procedure_occurrence_id", is_coded=True),
    "drug_exposure": RecordTable("drug", "drug_exposure_start", "drug_exposure_id"),
    "device_exposure": RecordTable("device", "device_exposure_start", "device_exposure_id"),
}


def list_time_columns(prefix: str) -> list[str]:
    return [f"{prefix}_{suffix}" for suffix in ("date", "datetime", "time")]


def is_placeholder_text(time: pl.Expr) -> pl.Expr:
    """Select the cells that databases write for an empty time, such as 1900-01-01."""
    return time.str.contains(f"{_PAST_PLACEHOLDER}|{_FUTURE_PLACEHOLDER}")


def select_time(prefix: str) -> pl.Expr:
    """By convention, a `datetime` at midnight has no time of day. `measurement_time` may have one."""
    date, time, clock = map(pl.col, list_time_columns(prefix))
    # An end in the future marks an open visit, whose required date is filled with another.
    is_empty = time.str.contains(_PAST_PLACEHOLDER) if prefix.endswith("_end") else is_placeholder_text(time)
    time = pl.when(~(is_empty & ~is_placeholder_text(date)).fill_null(False)).then(time)
    has_clock = clock.is_not_null() & time.str.contains(r"^[^:]*(?:[T ]00:00(?::00(?:\.0+)?)?)?$").fill_null(
        True
    )
    return (
        pl.when(has_clock).then(join_date(pl.coalesce(date, time), clock)).otherwise(pl.coalesce(time, date))
    )


def _list_results(path: Path, cells: pl.DataFrame, vocabulary: Vocabulary) -> list[pl.Expr]:
    answers, units = (
        vocabulary.find_concepts(path, cells[name]) for name in ("value_as_concept_id", "unit_concept_id")
    )
    answer_code = answers["code"].fill_null(UNKNOWN_PREFIX + answers["concept_id"].cast(pl.String))
    unit_id = pl.lit(units["concept_id"])
    unit_code = pl.when(unit_id > 0, ~unit_id.is_in(_NULL_UNITS)).then(
        UNKNOWN_PREFIX + unit_id.cast(pl.String)
    )
    text = pl.coalesce("value_as_string", answers["answer"], "value_source_value", answer_code)
    return [
        pl.col("value_as_number").alias("numeric_value"),
        pl.when(pl.col("value_as_number").is_null()).then(text).alias("text_value"),
        pl.col("operator_concept_id").replace_strict(_COMPARATORS, default=None).alias("comparator"),
        pl.coalesce(units["code"].str.extract("^UCUM//(.*)"), "unit_source_value", unit_code).alias("unit"),
    ]
