"""The encounters of OMOP's tables `visit_occurrence` and `visit_detail`."""

from pathlib import Path

import polars as pl

from mtfed.data.sources.omop.concepts import Vocabulary
from mtfed.data.sources.omop.records import select_time
from mtfed.data.sources.standard import codes
from mtfed.data.sources.standard.dispositions import (
    CLAIM_CODES,
    DIED,
    FATAL_SNOMED_CODES,
    ONGOING,
    is_ambiguous_disposition,
    parse_disposition,
)
from mtfed.data.sources.standard.report import ReadReport
from mtfed.data.store.facts import ENCOUNTER_ID, RECORD_ID

_INTENSIVE_CARE = (32037, 581379, 581382, 581383, 763903, 4148981, 4149943, 4231410, 4305366, 40481392)
_INPATIENT_VISITS = (262, 8717, 8920, 8971, 9201, 32760, 581384, 581385, 38004279, 38004515)
_OUTPATIENT_VISITS = (5083, 8756, 8782, 8883, 8940, 9202, 32036, 581458, 581477, 581478, 38004207)
_VISITS_ELSEWHERE = (8536, 8546, 8676, 8863, 581476, 38004519, 42898160)
"""Care at home, in a hospice or in a nursing facility is no stay in hospital, at any length."""
_VISIT_KINDS = {
    **dict.fromkeys((*_INPATIENT_VISITS, *_INTENSIVE_CARE), codes.HOSPITAL),
    **dict.fromkeys((9203, 8870, 581381), codes.EMERGENCY),
    **dict.fromkeys((*_OUTPATIENT_VISITS, *_VISITS_ELSEWHERE), codes.OUTPATIENT),
}
_STILL_PATIENT = 32220
_DISPOSITION_CONCEPTS = {
    **dict.fromkeys((4216643, 32218, 434489, 4306655), DIED),
    _STILL_PATIENT: ONGOING,
}
_DISPOSITION_CODES = {
    **{f"SNOMED//{code}": DIED for code in FATAL_SNOMED_CODES},
    **{f"UB04 Pt dis status//{code}": disposition for code, disposition in CLAIM_CODES.items()},
}
_SITE_VOCABULARIES = r"^(?:Visit|(?:CMS )?Place of Service|NUCC|Medicare Specialty|UB04 Pt dis status)//"
"""Their other concepts are discharges alive."""
_DISPOSITION_COLUMNS = {
    "concept": ("discharged_to_concept_id", "discharge_to_concept_id"),
    "text": ("discharged_to_source_value", "discharge_to_source_value"),
    "admission": ("admitted_from_source_value", "admitting_source_value"),
}
"""The names in versions 5.4 and 5.3."""
VISIT_COLUMNS = [
    *("visit_occurrence_id", "visit_detail_id", "visit_type_concept_id", "visit_detail_type_concept_id"),
    *(name for names in _DISPOSITION_COLUMNS.values() for name in names),
]


def list_encounters(
    path: Path, cells: pl.DataFrame, prefix: str, vocabulary: Vocabulary, report: ReadReport
) -> pl.DataFrame:
    """Return `ENCOUNTER_SCHEMA`. Of the table `visit_detail`, only the stays in intensive care are events."""
    concept_text, is_part = pl.col(f"{prefix}_concept_id"), prefix != "visit"
    concept = concept_text.cast(pl.Int64, strict=False)
    text, admission = (pl.coalesce(_DISPOSITION_COLUMNS[key]) for key in ("text", "admission"))
    kind = concept.replace_strict(_VISIT_KINDS, default=None)
    if is_part:
        is_intensive = concept.is_in(_INTENSIVE_CARE).fill_null(False)
        report.count_rows("skipped: no stay in intensive care", cells.remove(is_intensive), concept_text)
        cells, kind = cells.filter(is_intensive), pl.lit(codes.INTENSIVE_CARE)
    lacks_concept = concept_text.fill_null("0") == "0"
    has_source = (
        admission.is_not_null() & text.is_not_null() & ~concept.is_in(_VISITS_ELSEWHERE).fill_null(False)
    )
    return cells.select(
        "line",
        pl.when(not is_part).then("visit_occurrence_id").alias(ENCOUNTER_ID),
        (f"{prefix}/" + pl.col("visit_detail_id" if is_part else "visit_occurrence_id")).alias(RECORD_ID),
        *_select_disposition(path, cells, prefix, vocabulary),
        subject_id="person_id",
        result_id=pl.concat_str("person_id", concept_text, pl.lit(""), separator="/"),
        status=None,
        kind=kind.fill_null(codes.OUTPATIENT),
        unknown_kind=pl.when(kind.is_null(), ~lacks_concept).then("visit_concept_id " + concept_text),
        start=select_time(f"{prefix}_start"),
        end=select_time(f"{prefix}_end"),
        may_be_inpatient=has_source | lacks_concept,
        is_part=is_part,
    )


def _select_disposition(
    path: Path, cells: pl.DataFrame, prefix: str, vocabulary: Vocabulary
) -> list[pl.Expr]:
    """Return `disposition` and `ambiguous_disposition`. A known concept decides an ambiguous text."""
    concept, text = (pl.coalesce(_DISPOSITION_COLUMNS[name]) for name in ("concept", "text"))
    concept_ids, texts = cells.select(
        concept.cast(pl.Int64, strict=False).cast(pl.String), text
    ).get_columns()
    concepts = vocabulary.find_concepts(path, concept_ids)
    concept_id, code, names = concepts.get_columns()
    stated = {item: parse_disposition([item]) for item in pl.concat([texts, names]).drop_nulls().unique()}
    disposition = pl.coalesce(
        pl.when(pl.col(f"{prefix}_type_concept_id") == str(_STILL_PATIENT)).then(pl.lit(ONGOING)),
        *(
            value.replace_strict(table, default=None, return_dtype=pl.String)
            for value, table in (
                (concept_id, _DISPOSITION_CONCEPTS),
                (code, _DISPOSITION_CODES),
                (names, stated),
                (text, stated),
            )
        ),
    )
    is_known = (
        disposition.is_not_null()
        | code.str.contains(_SITE_VOCABULARIES)
        | concept_id.is_in(list(_VISIT_KINDS))
    )
    is_ambiguous = text.is_in(list(filter(is_ambiguous_disposition, stated))) & ~is_known.fill_null(False)
    return [disposition.alias("disposition"), pl.when(is_ambiguous).then(text).alias("ambiguous_disposition")]
