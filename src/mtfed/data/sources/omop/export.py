"""The tables of events of an OMOP export, one for each file.

The identifier of a row is no `result_id`, because many ETLs number them anew at each run.
"""

import functools
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import polars as pl

from mtfed.data.features import BIRTH_CODE
from mtfed.data.sources.files import SourceContext
from mtfed.data.sources.omop.concepts import Vocabulary
from mtfed.data.sources.omop.files import iterate_cells, list_table_files, open_omop_table
from mtfed.data.sources.omop.records import RECORD_TABLES, list_time_columns, select_time
from mtfed.data.sources.standard import codes
from mtfed.data.sources.standard.encounters import list_encounter_events
from mtfed.data.sources.standard.table import StandardTable
from mtfed.data.sources.time_columns import TimeParser
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.data.store.facts import ENCOUNTER_ID, RECORD_ID
from mtfed.protocol.errors import DataError

_INTENSIVE_CARE = (
    "32037",
    "581379",
    "581383",
    "763903",
    "4148981",
    "4149943",
    "4231410",
    "4305366",
    "40481392",
)
_VISIT_KINDS = {
    **dict.fromkeys(("9201", "262", "8717", "581385", "38004515", *_INTENSIVE_CARE), codes.HOSPITAL),
    **dict.fromkeys(("9203", "8870", "581381"), codes.EMERGENCY),
}
_STILL_PATIENT, _PATIENT_DIED = "32220", "4216643"
_GENDERS = {"8532": codes.FEMALE, "8507": codes.MALE}
_BIRTH_COLUMNS = ("year_of_birth", "month_of_birth", "day_of_birth")
_DISPOSITION_COLUMNS = {
    "concept": ("discharged_to_concept_id", "discharge_to_concept_id"),
    "text": ("discharged_to_source_value", "discharge_to_source_value"),
    "admission": ("admitted_from_source_value", "admitting_source_value"),
}
"""The names in versions 5.4 and 5.3."""
_VISIT_COLUMNS = [
    *("visit_occurrence_id", "visit_detail_id", "visit_type_concept_id"),
    *(name for names in _DISPOSITION_COLUMNS.values() for name in names),
]
_PERSON = pl.col("person_id")


class _Reader(NamedTuple):
    required_columns: Sequence[str]
    other_columns: Sequence[str]
    list_events: Callable[[pl.DataFrame], pl.DataFrame]


def iterate_omop_tables(
    directory: Path, context: SourceContext, writer: BatchWriter, warnings: list[str]
) -> Iterator[StandardTable]:
    """Each table must be read before the next is requested."""
    names = ["person", "death", "visit_occurrence", "visit_detail", *RECORD_TABLES]
    files, similar_paths = list_table_files(directory, [*names, "concept"])
    if not any(files[name] for name in names):
        raise DataError(f"{directory} has no CSV or Parquet file of the OMOP tables {', '.join(names)}")
    if similar_paths:
        warnings.append(
            f"{len(similar_paths):,} files such as {similar_paths[0]} are not read. A table's file is named "
            "like measurement.csv, measurement_2.csv.gz or measurement/any.parquet"
        )
    vocabulary = Vocabulary(writer, files["concept"], context.options)
    for name, path in ((key, path) for key in names for path in files[key]):
        reader = _create_reader(name, path, vocabulary, TimeParser(path, context.options, context.offsets))
        with open_omop_table(path, reader.required_columns, context.options) as source:
            columns = list(dict.fromkeys([*reader.required_columns, *reader.other_columns]))
            frames = map(reader.list_events, iterate_cells(source, columns))
            index = source.find_column("value_as_number")
            is_typed = index is None or not source.has_text_type(index)
            table = StandardTable(path, frames, source.measure_progress, has_typed_numbers=is_typed)
            table.csv = source.csv
            yield table
    warnings += vocabulary.stage_concepts()


def _create_reader(name: str, path: Path, vocabulary: Vocabulary, times: TimeParser) -> _Reader:
    if table := RECORD_TABLES.get(name):
        list_events = functools.partial(table.list_events, path, vocabulary=vocabulary)
        return _Reader([*table.required_columns, f"{table.time_prefix}_date"], table.columns, list_events)
    if name == "person":
        columns = ["gender_concept_id", "birth_datetime", *_BIRTH_COLUMNS]
        return _Reader(["person_id", "year_of_birth"], columns, _list_person_events)
    if name == "death":
        return _Reader(["person_id", "death_date"], list_time_columns("death"), _list_deaths)
    prefix = "visit" if name == "visit_occurrence" else name
    return _Reader(
        ["person_id", f"{prefix}_concept_id", f"{prefix}_start_date"],
        [*list_time_columns(f"{prefix}_start"), *list_time_columns(f"{prefix}_end"), *_VISIT_COLUMNS],
        lambda cells: list_encounter_events(_list_encounters(cells, prefix), times, has_start_keys=True),
    )


def _list_person_events(cells: pl.DataFrame) -> pl.DataFrame:
    year, month, day = (pl.col(name).replace("0", None).str.zfill(2) for name in _BIRTH_COLUMNS)
    date = pl.coalesce(
        pl.concat_str(year, month, day, separator="-"), pl.concat_str(year, month, separator="-"), year
    )
    persons = cells.with_columns(subject_id=_PERSON, birth_time=pl.coalesce("birth_datetime", date))
    births = persons.select("line", "subject_id", code=pl.lit(BIRTH_CODE), time="birth_time")
    gender = pl.col("gender_concept_id").replace_strict(_GENDERS, default=None)
    genders = persons.select("line", "subject_id", code=gender, result_id="person/" + _PERSON).drop_nulls(
        "code"
    )
    return pl.concat([births.drop_nulls("time"), genders], how="diagonal").sort("line", maintain_order=True)


def _list_deaths(cells: pl.DataFrame) -> pl.DataFrame:
    code = pl.lit(codes.DEATH)
    return cells.select("line", subject_id=_PERSON, code=code, time=select_time("death"), result_id=_PERSON)


def _list_encounters(cells: pl.DataFrame, prefix: str) -> pl.DataFrame:
    """Of the table `visit_detail`, only the stays in intensive care are events."""
    concept, is_part = pl.col(f"{prefix}_concept_id"), prefix != "visit"
    disposition, text, admission = (pl.coalesce(names) for names in _DISPOSITION_COLUMNS.values())
    kind = concept.replace_strict(_VISIT_KINDS, default=codes.OUTPATIENT)
    if is_part:
        cells, kind = cells.filter(concept.is_in(_INTENSIVE_CARE)), pl.lit(codes.INTENSIVE_CARE)
    return cells.select(
        "line",
        pl.when(not is_part).then("visit_occurrence_id").alias(ENCOUNTER_ID),
        (f"{prefix}/" + pl.col("visit_detail_id" if is_part else "visit_occurrence_id")).alias(RECORD_ID),
        subject_id=_PERSON,
        result_id=pl.concat_str(_PERSON, concept, pl.lit(""), separator="/"),
        status=None,
        kind=kind,
        start=select_time(f"{prefix}_start"),
        end=pl.when(pl.col("visit_type_concept_id").ne_missing(_STILL_PATIENT)).then(
            select_time(f"{prefix}_end")
        ),
        may_be_inpatient=(admission.is_not_null() & text.is_not_null()) | (concept.fill_null("0") == "0"),
        has_died=((disposition == _PATIENT_DIED) | text.str.contains(codes.DEATH_PATTERN)).fill_null(False),
        is_part=is_part,
    )
