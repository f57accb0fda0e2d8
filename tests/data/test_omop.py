"""Importing exports of the OMOP Common Data Model."""

import gzip
from datetime import datetime, timedelta

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.sources.omop.common_concepts import COMMON_CONCEPTS
from mtfed.protocol.errors import DataError
from tests.data.samples import list_events
from tests.support.exports import (
    CREATININE,
    LACTATE,
    create_omop_tables,
    create_patients,
    write_meds_export,
    write_omop_export,
)

PATIENTS = create_patients(12)
VISIT_HEADER = (
    "visit_occurrence_id,person_id,visit_concept_id,visit_type_concept_id,"
    "visit_start_date,visit_start_datetime,visit_end_datetime"
)
ADMISSION, DISCHARGE = datetime(2024, 5, 1, 16, 20), datetime(2024, 5, 6, 11, 5)
VISIT = [VISIT_HEADER, f"7,1,9201,32817,2024-05-01,{ADMISSION},{DISCHARGE}"]
CONDITION_HEADER = (
    "person_id,condition_concept_id,condition_start_date,condition_start_datetime,"
    "condition_type_concept_id,visit_occurrence_id"
)


@pytest.fixture
def import_export(tmp_path):
    def run_import(export=None, **tables):
        if export is None:
            (export := tmp_path / f"export_{len(list(tmp_path.iterdir()))}").mkdir()
        for name, lines in tables.items():
            (export / f"{name}.csv").write_text("\n".join([*lines, ""]))
        return import_csv(
            [export], tmp_path / "meds", options=ImportOptions(source_format="omop", is_append=True)
        )

    return run_import


def list_expected_events(tmp_path):
    """A laboratory result is known 2 hours after its specimen."""
    events = list_events(write_meds_export(tmp_path / "expected", PATIENTS))
    laboratory_codes = {f"LOINC//{code}" for code in (CREATININE, LACTATE)}
    delayed = [
        (subject, time + timedelta(hours=2) if code in laboratory_codes else time, code, value)
        for subject, time, code, value in events
    ]
    return sorted(delayed, key=lambda event: (event[0], event[1] or datetime.min, *event[2:]))


def write_upper_case_tabs(directory, name, table):
    table.rename(str.upper).write_csv(directory / f"{name.upper()}.csv", separator="\t", quote_style="never")


def write_spark_directories(directory, name, table):
    (directory / f"cdm.{name}").mkdir()
    (directory / f"cdm.{name}/_SUCCESS").touch()
    for index, part in enumerate(table.iter_slices(40)):
        part.write_parquet(directory / f"cdm.{name}/part-{index:05}-c000.snappy.parquet")


def write_compressed_shards_of_version_5_3(directory, name, table):
    table = table.rename(lambda column: column.replace("discharged_to", "discharge_to"))
    for index, part in enumerate(table.iter_slices(40)):
        (directory / f"{name}_{index:012}.csv.gz").write_bytes(gzip.compress(part.write_csv().encode()))
    (directory / "concept_relationship.csv").write_text("other,columns\n")


def write_german_spreadsheets(directory, name, table):
    formats = {"date_format": "%d.%m.%Y", "datetime_format": "%d.%m.%Y %H:%M"}
    table.write_csv(directory / f"{name}.csv", separator=";", decimal_comma=True, include_bom=True, **formats)


def write_float_identifiers(directory, name, table):
    table.with_columns(pl.col(pl.Int64).cast(pl.Float64)).write_csv(
        directory / f"{name}.txt", null_value="NULL"
    )


@pytest.mark.parametrize(
    "write_table",
    [
        write_upper_case_tabs,
        write_spark_directories,
        write_compressed_shards_of_version_5_3,
        write_german_spreadsheets,
        write_float_identifiers,
    ],
)
def test_each_form_of_an_export_gives_the_events_of_the_cohort(import_export, tmp_path, write_table):
    (export := tmp_path / "export").mkdir()
    for name, table in create_omop_tables(PATIENTS).items():
        write_table(export, name, table)
    options = ImportOptions(source_format="omop", date_order="day-first")
    assert not import_csv([export], tmp_path / "meds", options=options).warnings
    assert list_events(tmp_path / "meds") == list_expected_events(tmp_path)


def test_a_nightly_export_may_renumber_its_rows_and_omit_the_vocabulary(import_export, tmp_path):
    import_export(write_omop_export(tmp_path / "first", create_omop_tables(PATIENTS[:8])))
    tables = create_omop_tables(PATIENTS)
    del tables["concept"]
    tables = {name: table.with_columns(pl.col("^visit_occurrence_id$") + 1) for name, table in tables.items()}
    summary = import_export(write_omop_export(tmp_path / "second", tables))
    assert (summary.event_changes.replaced_row_count, summary.warnings) == (0, [])
    assert list_events(tmp_path / "meds") == list_expected_events(tmp_path)


@pytest.mark.parametrize(
    ("start", "other_start"),
    [
        ("2024-05-01T16:20", "2024-06-23 08:00"),
        ("01.05.2024 16:20", "23.06.2024 08:00"),
        ("5/1/2024 4:20 PM", "6/23/2024 8:00 AM"),
    ],
)
def test_a_visit_is_stored_once_in_any_spelling_of_its_start(import_export, tmp_path, start, other_start):
    header = "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_start_datetime"
    import_export(visit_occurrence=[header, f"7,1,9201,,{ADMISSION}", "8,1,9201,,2024-06-23 08:00:00"])
    expected = list_events(tmp_path / "meds")
    import_export(visit_occurrence=[header, f"7,1,9201,,{start}", f"8,1,9201,,{other_start}"])
    assert list_events(tmp_path / "meds") == expected
    assert pl.read_parquet(tmp_path / "meds/data").height == 2


@pytest.mark.parametrize("date_format", ["%d.%m.%Y", "%m/%d/%Y"])
def test_an_emergency_visit_over_midnight_is_no_stay_in_either_date_order(
    import_export, tmp_path, date_format
):
    dates = [datetime(2024, 5, day).strftime(date_format) for day in (1, 2, 12, 13)]
    lines = [f"{index},1,9203,32817,,{dates[index]} 23:00,{dates[index + 1]} 02:00" for index in (0, 2)]
    import_export(visit_occurrence=[VISIT_HEADER, *lines])
    assert sorted(pl.read_parquet(tmp_path / "meds/data")["code"]) == 2 * ["ED_OUT"] + 2 * ["ED_REGISTRATION"]


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ("2024-05-01 14:00,32821,7", DISCHARGE),
        ("2024-05-03 14:00,32855,7", DISCHARGE),
        (f"{ADMISSION},32817,7", DISCHARGE),
        ("2024-05-03 00:00,32817,7", DISCHARGE),
        (",32817,", DISCHARGE),
        ("2024-05-03 14:00,32817,7", datetime(2024, 5, 3, 14)),
        (f"{ADMISSION},32840,7", ADMISSION),
        ("2024-05-09 14:00,32821,", datetime(2024, 5, 9, 14)),
    ],
)
def test_a_diagnosis_is_known_at_discharge_unless_it_was_charted(import_export, tmp_path, cells, expected):
    import_export(visit_occurrence=VISIT, condition_occurrence=[CONDITION_HEADER, f"1,4,2024-05-01,{cells}"])
    assert list_events(tmp_path / "meds", "OMOP//4") == [(1, expected, "OMOP//4", None)]


@pytest.mark.parametrize("is_repeated", [False, True])
def test_a_diagnosis_of_an_ongoing_stay_waits_for_a_later_export(import_export, tmp_path, is_repeated):
    conditions = {"condition_occurrence": [CONDITION_HEADER, f"1,4,2024-05-01,{ADMISSION},32821,7"]}
    import_export(
        visit_occurrence=[VISIT_HEADER, f"7,1,9201,32220,2024-05-01,{ADMISSION},2024-05-02 02:00"],
        **conditions,
    )
    assert [time.year for _, time, *_ in list_events(tmp_path / "meds")] == [2024, 9999]
    import_export(visit_occurrence=VISIT, **(conditions if is_repeated else {}))
    import_export(condition_occurrence=[CONDITION_HEADER, f"1,5,2024-05-01,{ADMISSION},32821,7"])
    assert [event[1:3] for event in list_events(tmp_path / "meds")] == [
        (ADMISSION, "HOSPITAL_ADMISSION"),
        *((DISCHARGE, code) for code in ("HOSPITAL_DISCHARGE", "OMOP//4", "OMOP//5")),
    ]


@pytest.mark.parametrize(("concept", "code"), [("9203", "ED_REGISTRATION"), ("0", "OUTPATIENT_VISIT")])
def test_a_visit_of_several_days_is_an_admission_that_is_known_at_its_end(
    import_export, tmp_path, concept, code
):
    import_export(visit_occurrence=[VISIT_HEADER, VISIT[1].replace("9201", concept)])
    assert [event[1:3] for event in list_events(tmp_path / "meds")] == [
        (ADMISSION, code),
        (DISCHARGE, "HOSPITAL_ADMISSION"),
        (DISCHARGE, "HOSPITAL_DISCHARGE"),
    ]


def test_results_have_their_clock_times_answers_bounds_and_source_codes(import_export, tmp_path):
    header = "person_id,measurement_concept_id,measurement_date,measurement_datetime,measurement_time,"
    header += (
        "operator_concept_id,value_as_number,value_as_concept_id,measurement_source_value,unit_source_value"
    )
    time = "2024-05-01,2024-05-01 00:00:00,16:20"
    summary = import_export(
        concept=[
            "concept_id,concept_name,domain_id,vocabulary_id,concept_code",
            "9191,Positive,Meas Value,SNOMED,10828004",
        ],
        measurement=[
            header,
            f"1,3020460,{time},4171756,5,,,mg/L",
            f"1,0,{time},,,9191,HCG,",
            f"1,3020460,{time},,1,,,mg/dL",
        ],
    )
    (warning,) = summary.warnings
    assert "'LOINC//1988-5' has results in the units" in warning
    assert pl.read_parquet(tmp_path / "meds/data").select(
        "time", "code", "numeric_value", "text_value"
    ).rows() == [
        (ADMISSION, "LOINC//1988-5", 5, "<5"),
        (ADMISSION, "MEASUREMENT//HCG", None, "Positive"),
        (ADMISSION, "LOINC//1988-5", 1, None),
    ]


def test_a_concept_keeps_its_first_code_and_a_billing_code_is_a_second_event(import_export, tmp_path):
    header = "person_id,condition_concept_id,condition_start_date,condition_source_concept_id"
    (warning,) = import_export(condition_occurrence=[header, "1,4,2024-05-01,0"]).warnings
    assert "codes such as OMOP//4" in warning
    concepts = ["concept_id,vocabulary_id,concept_code", "4,SNOMED,44", "5,SNOMED,55", "6,ICD10CM,A41.9"]
    import_export(concept=concepts, condition_occurrence=[header, "1,4,2024-05-02,0", "1,5,2024-05-03,6"])
    assert [code for *_, code, _ in list_events(tmp_path / "meds")] == [
        "OMOP//4",
        "OMOP//4",
        "ICD10CM//A41.9",
        "SNOMED//55",
    ]


@pytest.mark.parametrize(
    ("tables", "message"),
    [
        ({"other": ["a,b"]}, "has no CSV or Parquet file of the OMOP tables person, death"),
        ({"death": ["person_id,date"]}, "death.csv has no header with column death_date"),
        ({"death": ["person_id,death_date", "1,soon"]}, "death.csv, line 2: time 'soon'"),
        (
            {"condition_occurrence": [CONDITION_HEADER, "1,A41,2024-05-01,,,"]},
            "condition_concept_id 'A41' is not an integer",
        ),
    ],
)
def test_an_invalid_export_is_refused(import_export, tables, message):
    with pytest.raises(DataError, match=message):
        import_export(**tables)


def test_each_common_loinc_code_has_its_check_digit():
    for code in (
        code.removeprefix("LOINC//") for code in COMMON_CONCEPTS.values() if code.startswith("LOINC")
    ):
        digits = (int(digit) * (1 + index % 2) for index, digit in enumerate(reversed(code.replace("-", ""))))
        assert sum(digit // 10 + digit % 10 for digit in digits) % 10 == 0, code


def test_a_file_that_may_be_a_table_is_read_or_named(import_export, tmp_path):
    tables = {
        name: ["person_id,death_date", f"{index},2024-05-01"]
        for index, name in enumerate(["death_2024_q1", "death-9f3a", "deaths"])
    }
    summary = import_export(observation_period=["a"], death_ext=["a"], **tables)
    (warning,) = summary.warnings
    assert (
        summary.subject_count == 2 and "1 files such as" in warning and "deaths.csv are not read" in warning
    )


@pytest.mark.parametrize("end", ["2099-12-31 00:00", "2024-04-28 09:00"])
def test_an_end_in_the_future_or_before_the_start_is_no_discharge(import_export, tmp_path, end):
    import_export(visit_occurrence=[VISIT_HEADER, VISIT[1].replace(str(DISCHARGE), end)])
    assert [event[1:3] for event in list_events(tmp_path / "meds")] == [(ADMISSION, "HOSPITAL_ADMISSION")]
