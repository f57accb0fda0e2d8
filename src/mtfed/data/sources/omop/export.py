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
from mtfed.data.sources.omop.records import RECORD_TABLES, is_placeholder_text, list_time_columns, select_time
from mtfed.data.sources.omop.visits import VISIT_COLUMNS, list_encounters
from mtfed.data.sources.standard import codes
from mtfed.data.sources.standard.encounters import list_encounter_events
from mtfed.data.sources.standard.report import ReadReport
from mtfed.data.sources.standard.table import StandardTable
from mtfed.data.sources.time_columns import TimeParser
from mtfed.data.store.batch_writer import BatchWriter
from mtfed.protocol.errors import DataError

EVENT_TABLES = ("person", "death", "visit_occurrence", "visit_detail", *RECORD_TABLES)

_GENDERS = {"8532": codes.FEMALE, "8507": codes.MALE}
_SOURCE_GENDERS = {"f": codes.FEMALE, "female": codes.FEMALE, "m": codes.MALE, "male": codes.MALE}
_BIRTH_COLUMNS = ("year_of_birth", "month_of_birth", "day_of_birth")
_PERSON = pl.col("person_id")


class _Reader(NamedTuple):
    required_columns: Sequence[str]
    other_columns: Sequence[str]
    list_events: Callable[[pl.DataFrame], pl.DataFrame]


def iterate_omop_tables(
    directory: Path, context: SourceContext, writer: BatchWriter, warnings: list[str]
) -> Iterator[StandardTable]:
    """Each table must be read before the next is requested."""
    names = EVENT_TABLES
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
        report = ReadReport(path, context.rules.stated)
        times = TimeParser(path, context.options, context.offsets)
        reader = _create_reader(name, path, vocabulary, times, report)
        with open_omop_table(path, reader.required_columns, context.options) as source:
            columns = list(dict.fromkeys([*reader.required_columns, *reader.other_columns]))
            frames = map(reader.list_events, iterate_cells(source, columns))
            index = source.find_column("value_as_number")
            is_typed = index is None or not source.has_text_type(index)
            table = StandardTable(report, frames, source.measure_progress, has_typed_numbers=is_typed)
            table.csv = source.csv
            yield table
    warnings += vocabulary.stage_concepts()


def _create_reader(
    name: str, path: Path, vocabulary: Vocabulary, times: TimeParser, report: ReadReport
) -> _Reader:
    if table := RECORD_TABLES.get(name):
        list_events = functools.partial(table.list_events, path, vocabulary=vocabulary)
        return _Reader([*table.required_columns, f"{table.time_prefix}_date"], table.columns, list_events)
    if name == "person":
        columns = [
            "gender_concept_id",
            "gender_source_value",
            "birth_datetime",
            *_BIRTH_COLUMNS,
            *list_time_columns("death"),
        ]
        return _Reader(
            ["person_id", "year_of_birth"], columns, lambda cells: _list_person_events(cells, report)
        )
    if name == "death":
        return _Reader(
            ["person_id", "death_date"], list_time_columns("death"), lambda cells: _list_deaths(cells, report)
        )
    prefix = "visit" if name == "visit_occurrence" else name
    return _Reader(
        ["person_id", f"{prefix}_concept_id", f"{prefix}_start_date"],
        [*list_time_columns(f"{prefix}_start"), *list_time_columns(f"{prefix}_end"), *VISIT_COLUMNS],
        lambda cells: list_encounter_events(
            list_encounters(path, cells, prefix, vocabulary, report), times, report, has_start_keys=True
        ),
    )


def _list_person_events(cells: pl.DataFrame, report: ReadReport) -> pl.DataFrame:
    """Version 6.0 and some ETLs have the death in this table."""
    year, month, day = (
        pl.col(name).str.replace(r"^(\d)[,.' ](\d{3})$", "$1$2").replace("0", None).str.zfill(2)
        for name in _BIRTH_COLUMNS
    )
    date = pl.coalesce(
        pl.concat_str(year, month, day, separator="-"), pl.concat_str(year, month, separator="-"), year
    )
    birth_time, concept = pl.col("birth_datetime"), pl.col("gender_concept_id")
    has_birth_time = ~is_placeholder_text(birth_time) | birth_time.str.contains(year, literal=True)
    source_gender = pl.when(concept.fill_null("0") == "0").then("gender_source_value").str.to_lowercase()
    persons = cells.with_columns(
        subject_id=_PERSON,
        birth_time=pl.coalesce(pl.when(has_birth_time).then(birth_time), date, birth_time),
        gender=pl.coalesce(
            concept.replace_strict(_GENDERS, default=None),
            source_gender.replace_strict(_SOURCE_GENDERS, default=None),
        ),
    )
    report.count_rows("no year of birth", persons.filter(pl.col("birth_time").is_null()), "year_of_birth")
    report.count_rows("neither female nor male", persons.filter(pl.col("gender").is_null()), concept)
    births = persons.select("line", "subject_id", code=pl.lit(BIRTH_CODE), time="birth_time")
    genders = persons.select("line", "subject_id", code="gender", result_id="person/" + _PERSON)
    deaths = _list_deaths(cells.filter(~is_placeholder_text(select_time("death"))), report)
    return pl.concat([births.drop_nulls("time"), genders.drop_nulls("code"), deaths], how="diagonal").sort(
        "line", maintain_order=True
    )


def _list_deaths(cells: pl.DataFrame, report: ReadReport) -> pl.DataFrame:
    time = pl.when(~is_placeholder_text(select_time("death"))).then(select_time("death"))
    report.count_rows(codes.UNDATED_DEATH_REMARK, cells.filter(time.is_null()), "death_date")
    return cells.select(
        "line",
        subject_id=_PERSON,
        code=pl.when(time.is_null()).then(pl.lit(codes.UNDATED_DEATH)).otherwise(pl.lit(codes.DEATH)),
        time=time.fill_null(codes.UNDATED_DEATH_TIME),
        result_id=_PERSON,
    )
