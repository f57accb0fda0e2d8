"""Columns that change a row's meaning are used, or raise one question whose answer is stored."""

import contextlib
import io
import re
from datetime import UTC, date, datetime
from decimal import Decimal

import polars as pl
import pyarrow as pa
import pytest
from pyarrow import parquet

from mtfed.data.cohort import CohortReader
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.meds.reader import MedsReader
from mtfed.protocol.errors import DataError
from tests.support.open_bugs import mark_open_bug

HEADER = "subject_id,time,code,numeric_value"
TIME = datetime(2024, 6, 12, 6, 20)
ROW = f"1,{TIME},K"
END_OF_DAY = {"hour": 23, "minute": 59, "second": 59, "microsecond": 999_999}
LATER_TIME = datetime(2024, 6, 14, 10)
STAY_ROLES = {"dischtime": "end_time", "age": "at_start"}
ADMISSIONS = (
    "subject_id,time,dischtime,deathtime,insurance,discharge_location",
    "1,2024-06-11 19:40,2024-06-17 10:25,2024-06-17 11:00,Medicare,DIED",
    "2,2024-06-11 19:40,,,Other,HOME",
)


@pytest.fixture
def import_lines(tmp_path):
    def run_import(*lines, **options):
        (path := tmp_path / "events.csv").write_text("\n".join([*lines, ""]))
        return import_csv([path], tmp_path / "meds", options=ImportOptions(is_append=True, **options))

    return run_import


@pytest.fixture
def read_events(tmp_path):
    def read_columns(*columns):
        return sorted(CohortReader(tmp_path / "meds").read_events().select(columns).rows())

    return read_columns


@pytest.mark.parametrize(
    ("columns", "cells", "expected"),
    [
        ("storetime", "2024-06-12 13:05", TIME.replace(hour=13, minute=5)),
        ("Result Date/Time", "13.06.2024 01:00", datetime(2024, 6, 13, 1)),
        ("报告时间", "2024-06-12 06:05", TIME),
        ("issued", "", TIME),
        ("reported_date", "2024-06-14 00:00:00", datetime(2024, 6, 14, **END_OF_DAY)),
        ("result_date,result_time", "2024-06-13,08:15", datetime(2024, 6, 13, 8, 15)),
        ("storedate,storetime", "2024-06-13 00:00:00,2024-06-13 08:15:00", datetime(2024, 6, 13, 8, 15)),
        ("storedate,storetime", "2024-06-13 00:00:00,", datetime(2024, 6, 13, **END_OF_DAY)),
        ("verified_at,result_time", "2024-06-12 09:10,2024-06-12 08:10", datetime(2024, 6, 12, 9, 10)),
        ("result_time", "1:05 PM", TIME.replace(hour=13, minute=5)),
        ("result_time", "01:05", datetime(2024, 6, 13, 1, 5)),
        ("endtime", "2024-06-12 18:20", TIME.replace(hour=18)),
        ("order_time,birth_date,exported_at", "2024-06-12 05:50,1960-02-03,2025-01-01 03:00", TIME),
        ("measurement_date,specimen_id,note", "2024-06-12,20240714,seen 2025", TIME),
    ],
)
def test_a_result_is_known_from_the_later_of_its_times(import_lines, read_events, columns, cells, expected):
    import_lines(f"{HEADER},{columns}", f"{ROW},4,{cells}")
    assert read_events("time") == [(expected,)]


def test_an_offset_of_the_result_delays_it(import_lines, read_events):
    import_lines(f"{HEADER},labresultrevisedoffset", "1,30,K,4,95", time_unit="minutes")
    assert read_events("time") == [(datetime(2000, 1, 1, 1, 35),)]


def test_the_start_of_an_event_without_a_value_is_known_before_its_end(import_lines, read_events):
    import_lines("subject_id,time,code,stoptime", f"1,{TIME},HEPARIN,2024-06-19 08:00")
    assert read_events("time") == [(TIME,)]


@pytest.mark.parametrize(("role", "expected"), [("known_time", TIME.replace(day=14)), ("", TIME)])
def test_another_later_time_gets_one_question(import_lines, read_events, role, expected):
    with pytest.raises(
        DataError, match=r"line 2 .* 'befundet'.* --rename 'befundet=' .*'befundet=known_time'"
    ):
        import_lines(f"{HEADER},befundet", f"{ROW},4,2024-06-14 06:20")
    import_lines(f"{HEADER},befundet", f"{ROW},4,2024-06-14 06:20", renames={"befundet": role})
    import_lines(f"ward,Befundet,{HEADER}", f"ICU,2024-06-14 06:20,2,{TIME},K,5")
    assert read_events("time") == [(expected,)] * 2


def test_an_answer_does_not_apply_to_another_table(import_lines, read_events):
    import_lines(f"{HEADER},status,bed", f"{ROW},4,cancelled,7", renames={"status": ""})
    import_lines(f"{HEADER},status,unit", f"2,{TIME},K,5,cancelled,mmol/L")
    assert read_events("subject_id") == [(1,)]


@pytest.mark.parametrize(
    ("column", "valid", "invalid"),
    [
        ("status", "final", "entered-in-error"),
        ("event_txt", "Administered", "Not Given"),
        ("event_txt", "Flushed", "Hold Dose"),
        ("statusdescription", "FinishedRunning", "Rewritten"),
        ("RESULT_STATUS", "", "CANCELED"),
        ("status", "Not yet verified", "Not done"),
        ("is_deleted", "false", "true"),
        ("状态", "已审核", "作废"),
    ],
)
def test_a_status_excludes_its_row(import_lines, read_events, column, valid, invalid):
    summary = import_lines(f"{HEADER},{column}", f"{ROW},4,{valid}", f"2,{TIME},K,5,{invalid}")
    assert read_events("subject_id") == [(1,)]
    assert summary.files[0].diagnostics["excluded by its status"].first_line == 3


@pytest.mark.parametrize("status", ["Non-Administered", "Unable to be given", "To be given"])
def test_a_phrase_does_not_state_the_event_by_one_word(import_lines, read_events, status):
    lines = [f"{HEADER},status", f"{ROW},4,Administered in Other Location", f"2,{TIME},K,7,{status}"]
    with pytest.raises(DataError, match=f"unknown status '{status}'"):
        import_lines(*lines)
    import_lines(*lines, statuses={status: False})
    assert read_events("subject_id") == [(1,)]


@pytest.mark.parametrize("status", ["Not Critical", "not resolved", "Never abnormal", "Not cancelled"])
def test_a_negation_of_another_word_than_the_event_gets_a_question(import_lines, read_events, status):
    lines = [f"{HEADER},critical_status", f"{ROW},4,{status}", f"2,{TIME},K,7,Critical"]
    lines += [f"3,{TIME},K,5,Not yet collected", f"4,{TIME},K,5,Cancelled - not indicated"]
    with pytest.raises(DataError, match=f"unknown status '{status}'[^,]"):
        import_lines(*lines)
    import_lines(*lines, statuses={status: True})
    assert read_events("subject_id") == [(1,), (2,)]


def test_an_unknown_status_gets_one_question(import_lines, read_events):
    lines = [f"{HEADER},status,marital_status", f"{ROW},4,A,single", f"2,{TIME},K,5,X,"]
    with pytest.raises(DataError, match=r"'status' has the unknown status 'A', 'X'.* --status 'A=include'"):
        import_lines(*lines)
    import_lines(*lines, statuses={"A": True, "X": False})
    import_lines(lines[0], f"3,{TIME},K,5,x,")
    assert read_events("subject_id") == [(1,)]


@pytest.mark.parametrize(
    ("column", "cells", "role"),
    [
        ("outcome", (",Given", ",Not Given"), "status"),
        ("dose_given", ("4,yes", "5,no"), "status"),
        ("mar_result", ("4,Given", "5,Patient Refused"), "status"),
        ("cancel_flag", ("4,N", "5,Y"), "retracted"),
        ("error", ("4,0", "5,1"), "retracted"),
        ("org_name", (",", ",E. COLI"), "text_value"),
        ("remark", (",", ",Positive"), "text_value"),
        ("shown_result", ("4,4", "9999999,<0.01"), "text_value"),
        ("value2", ("120,80", "130,85"), "second_value"),
        ("fluid", ("4,Blood", "40,Urine"), "modifier"),
        ("specimen_name", ("4,Blood Venous", "40,Urine Clean Catch"), "modifier"),
        ("Material", ("4,Serum", "40,Urine"), "modifier"),
    ],
)
def test_a_column_that_may_change_a_result_gets_one_question(import_lines, column, cells, role):
    lines = [f"{HEADER},{column}", f"{ROW},{cells[0]}", f"2,{TIME},K,{cells[1]}"]
    with pytest.raises(DataError, match=f"--rename '{column}={role}'"):
        import_lines(*lines)
    import_lines(*lines, renames={column: role}, statuses={"yes": True, "no": False})
    assert import_lines(*lines).event_changes.unchanged_row_count == 2


def test_specimens_that_the_mapping_names_are_two_measurements(import_lines, read_events, tmp_path):
    (path := tmp_path / "mapping.csv").write_text("local_code,code\nK//Blood,K\nK//Urine,URINE_K\n")
    for cells in ("4,Blood", "40,Urine"):
        import_lines(f"{HEADER},fluid", f"{ROW},{cells}", mapping_path=path)
    assert read_events("code", "numeric_value") == [("K", 4), ("URINE_K", 40)]


def test_further_result_columns_complete_the_value(import_lines, tmp_path):
    rows = [f"{ROW},,,Positive", f"{ROW},0.5,<,", f"{ROW},428,=,428.0", f"{ROW},4,,Spontaneously"]
    import_lines(f"{HEADER},comparator,value_source_value", *rows)
    assert pl.read_parquet(tmp_path / "meds/data")["numeric_value", "text_value", "number_text"].rows() == [
        (None, "Positive", None),
        (0.5, "<0.5", None),
        (428, None, "428.0"),
        (4, "Spontaneously", "4"),
    ]


def test_the_columns_of_a_wide_row_wait_for_its_end(import_lines, read_events):
    with pytest.raises(DataError, match=r"'deathtime'.*'dischtime=end_time'.*'COLUMN=at_start'"):
        import_lines(*ADMISSIONS, is_wide=True)
    renames = {"dischtime": "end_time", "insurance": "at_start"}
    with pytest.raises(DataError, match="'deathtime'"):
        import_lines(*ADMISSIONS, is_wide=True, renames=renames)
    import_lines(*ADMISSIONS, is_wide=True, renames=renames | {"deathtime": ""})
    assert [row for row in read_events("code", "time") if "//" in row[0]] == [
        ("discharge_location//DIED", datetime(2024, 6, 17, 10, 25)),
        ("insurance//MEDICARE", datetime(2024, 6, 11, 19, 40)),
        ("insurance//OTHER", datetime(2024, 6, 11, 19, 40)),
    ]


def test_a_discharge_column_without_an_end_time_gets_a_question(import_lines):
    with pytest.raises(DataError, match="--rename 'hospital_expire_flag='"):
        import_lines("subject_id,time,hospital_expire_flag", f"1,{TIME},1", is_wide=True)


def test_a_table_of_patients_gives_births_and_asks_about_its_other_dates(import_lines, read_events):
    lines, options = ["subject_id,dob,dod", "1,1960-03-04,2025-01-09"], {"is_wide": True, "is_static": True}
    with pytest.raises(DataError, match=r"csv: line 2 has the later time '2025-01-09' in column 'dod'\. "):
        import_lines(*lines, **options)
    import_lines(*lines, **options, renames={"dob": "MEDS_BIRTH", "dod": ""})
    assert read_events("code", "time") == [("MEDS_BIRTH", datetime(1960, 3, 4))]


def test_a_table_without_times_is_static_only_by_an_answer(import_lines, read_events):
    with pytest.raises(DataError, match="--static"):
        import_lines("subject_id,AGE", "1,60", is_wide=True)
    import_lines("subject_id,AGE", "1,60", is_wide=True, is_static=True)
    import_lines("subject_id,AGE", "2,70", is_wide=True)
    assert read_events("numeric_value", "time") == [(60, None), (70, None)]


@pytest.mark.parametrize(("cell", "expected"), [("2023", date(2023, 12, 31)), ("2024-02", date(2024, 2, 29))])
def test_a_partial_date_is_known_when_its_period_ends(import_lines, read_events, cell, expected):
    import_lines(HEADER, f"1,{cell},STROKE,", f"1,{cell},MEDS_BIRTH,")
    start = datetime.fromisoformat(f"{cell}-01-01"[:10])
    assert read_events("time") == [(start,), (datetime.combine(expected, datetime.max.time()),)]


def test_a_fhir_reference_may_be_the_patient_that_it_names(import_lines):
    with pytest.raises(DataError, match=r"'Patient/p1' and 'p1' .*--similar-identifiers"):
        import_lines(HEADER, "Patient/p1,,AGE,60", "p1,,WEIGHT,70")


@pytest.mark.parametrize("is_one_import", [False, True])
def test_a_result_id_tells_a_second_result_from_a_correction(
    import_lines, read_events, tmp_path, is_one_import
):
    exports = [
        [f"{ROW},4,R1,final", f"2,{TIME},K,9,R3,final", f"3,{TIME},K,7,R4,final"],
        [f"{ROW},5,R2,final", "2,2024-06-13 07:10,K,3,R3,corrected", f"3,{TIME},K,,R4,entered-in-error"],
    ]
    paths = [tmp_path / f"{index}.csv" for index in range(2)]
    for path, rows in zip(paths, exports, strict=True):
        path.write_text("\n".join([f"{HEADER},result_id,status", *rows, ""]))
    for batch in [paths] if is_one_import else [[path] for path in paths]:
        import_csv(batch, tmp_path / "meds", options=ImportOptions(is_append=True))
    assert read_events("subject_id", "numeric_value") == [(1, 4), (1, 5), (2, 3)]


def test_result_ids_that_each_export_numbers_anew_are_refused(import_lines, read_events):
    def list_rows(day, step):
        return [
            f"{subject},2024-06-{day} 06:20,K,4,{index}" for index, subject in enumerate(range(31)[::step])
        ]

    import_lines(f"{HEADER},result_id", *list_rows(12, 1))
    with pytest.raises(DataError, match=r"line 2 has the result_id '0'.* --rename result_id="):
        import_lines(f"{HEADER},result_id", *list_rows(13, -1))
    import_lines(f"{HEADER},result_id", *list_rows(13, -1), renames={"result_id": ""})
    assert len(read_events("time")) == 62


def test_result_ids_that_each_subject_numbers_by_itself_are_keys(import_lines, read_events):
    for day, get_id in ((12, lambda subject: subject % 3), (13, lambda subject: subject % 3 + 1)):
        rows = (f"{subject},2024-06-{day} 06:20,K,4,{get_id(subject)}" for subject in range(60))
        import_lines(f"{HEADER},result_id", *rows)
    assert len(read_events("time")) == 120


def test_a_missed_export_with_result_times_undoes_no_correction(import_lines, read_events):
    import_lines(f"{HEADER},storetime", f"{ROW},4,2024-06-14 09:10")
    import_lines(f"{HEADER},storetime", f"{ROW},40,2024-06-12 07:10", f"2,{TIME},K,5,2024-06-12 07:10")
    assert read_events("subject_id", "numeric_value") == [(1, 4), (2, 5)]


def test_a_later_export_with_further_columns_completes_the_stored_rows(import_lines, read_events):
    import_lines(HEADER, f"{ROW},4", f"2,{TIME},K,5")
    lines = [f"{ROW},4,R1,final,2024-06-12 09:10,Blood", f"2,{TIME},K,5,R2,cancelled,,Blood"]
    import_lines(f"{HEADER},result_id,status,storetime,fluid", *lines)
    import_lines(HEADER, f"2,{TIME},K,5", f"{ROW},4")
    assert read_events("subject_id", "time") == [(1, datetime(2024, 6, 12, 9, 10))]


@pytest.mark.parametrize("time", [TIME, TIME.date()])
def test_a_file_that_an_earlier_release_imported_completes_its_rows(
    import_lines, read_events, tmp_path, time
):
    lines = [
        f"{HEADER},status,storetime",
        f"1,{time},K,4,final,2024-06-14 09:10",
        f"2,{time},HEPARIN,,Not Given,",
    ]
    import_lines(*lines, f"3,{time},K,50,final,", renames={"status": "", "storetime": ""})
    import_lines(HEADER, f"3,{time},K,5", dated_results="replace")
    path = tmp_path / "meds/batches/000001/batch.json"
    path.write_text(re.sub(r'"options_digest": "\w+"', '"options_digest": null', path.read_text()))
    import_lines(*lines, f"3,{time},K,50,final,", renames={"status": "status", "storetime": "known_time"})
    assert read_events("subject_id", "numeric_value") == [(1, 4), (3, 5)]
    assert read_events("subject_id", "time")[0] == (1, datetime(2024, 6, 14, 9, 10))


def test_a_dose_that_was_not_given_erases_no_other_of_its_date(import_lines, read_events):
    for status in ("Administered", "Not Given"):
        import_lines("subject_id,time,code,event_txt", f"1,2024-06-12,HEPARIN,{status}", dated_results="add")
    assert read_events("code") == [("HEPARIN",)]


def test_parquet_tables_give_the_rows_of_their_csv_exports(tmp_path):
    times = pa.array([datetime(2024, 6, 11, 16, tzinfo=UTC), None], pa.timestamp("ns", "Asia/Shanghai"))
    events = {
        "MRN": pa.array(["A-1", "A-1"]).dictionary_encode(),
        "time": times,
        "code": [50912.0, 7.0],
        "numeric_value": [Decimal("7.350"), None],
        "result_date": [date(2024, 6, 14), None],
        "tags": [[1], []],
        "image": [b"\xff", None],
    }
    parquet.write_table(pa.table(events), tmp_path / "events.parquet")
    parquet.write_table(
        pa.table({"MRN": ["A-1"], "prediction_time": times[:1], "label": [True]}), tmp_path / "death.parquet"
    )
    (tmp_path / "events.csv").write_text(
        "MRN,time,code,numeric_value,result_date\n"
        "A-1,2024-06-12 00:00+08:00,50912,7.350,2024-06-14\nA-1,,7,,\n"
    )
    (tmp_path / "death.csv").write_text("MRN,prediction_time,label\nA-1,2024-06-12 00:00+08:00,1\n")
    results = []
    for suffix in ("csv", "parquet"):
        labels, options = (
            [LabelSource(tmp_path / f"death.{suffix}")],
            ImportOptions(renames={"MRN": "subject_id"}),
        )
        import_csv([tmp_path / f"events.{suffix}"], tmp_path / suffix, labels=labels, options=options)
        rows = pl.read_parquet(tmp_path / suffix / "data").drop("source_line").rows()
        results.append((rows, MedsReader(tmp_path / suffix).read_labels("death", "binary").rows()))
    assert results[0] == results[1]


def test_a_damaged_parquet_table_is_refused_by_name(tmp_path):
    pl.DataFrame({"subject_id": [1], "time": [TIME], "code": ["K"]}).write_parquet(content := io.BytesIO())
    (path := tmp_path / "events.parquet").write_bytes(content.getvalue()[:-9])
    with pytest.raises(DataError, match=r"cannot read .*events.parquet"):
        import_csv([path], tmp_path / "meds")


@pytest.mark.parametrize(("columns", "cells", "value"), [("", "5", 5), (",status", "4,final", 4)])
def test_a_correction_without_a_known_time_keeps_the_stored_one(
    import_lines, read_events, columns, cells, value
):
    import_lines(f"{HEADER},storetime", f"{ROW},4,{LATER_TIME}")
    import_lines(HEADER + columns, f"1,{TIME},X,{cells}", f"{ROW},{cells}", changed_results="replace")
    assert read_events("code", "time", "numeric_value") == [("K", LATER_TIME, value), ("X", TIME, value)]


def test_a_correction_may_have_an_earlier_end_time(import_lines, read_events):
    for cells in ("500,2024-06-15 20:00", f"100,{LATER_TIME}", "500,2024-06-15 20:00"):
        import_lines(f"{HEADER},endtime", f"{ROW},{cells}")
    assert read_events("code", "time", "numeric_value") == [("K", LATER_TIME, 100)]


def test_a_correction_of_a_wide_table_may_have_an_earlier_discharge(import_lines, read_events):
    for cells in ("2024-06-20 10:00,60,8", f"{LATER_TIME},60,2"):
        import_lines(
            "subject_id,time,dischtime,age,los", f"1,{TIME},{cells}", is_wide=True, renames=STAY_ROLES
        )
    assert read_events("code", "time", "numeric_value") == [("age", TIME, 60), ("los", LATER_TIME, 2)]


def test_a_wide_table_that_lacks_its_stored_end_column_raises_a_question(import_lines, read_events):
    header = "subject_id,time,dischtime,age,cost"
    import_lines(header, f"1,{TIME},{LATER_TIME},60,8", is_wide=True, renames=STAY_ROLES)
    lines = ("subject_id,time,age,cost", f"2,{TIME},70,4")
    with pytest.raises(DataError, match=r"'cost=at_start' if .* needs an end_time"):
        import_lines(*lines, is_wide=True)
    import_lines(*lines, is_wide=True, renames={"cost": ""})
    assert read_events("code", "time", "numeric_value") == [
        ("age", TIME, 60),
        ("age", TIME, 70),
        ("cost", LATER_TIME, 8),
    ]


def test_a_repeated_retraction_keeps_the_result_that_replaced_it(import_lines, read_events):
    import_lines(f"{HEADER},status", f"{ROW},4,cancelled", f"{ROW},4.5,final")
    import_lines(f"{HEADER},status", f"{ROW},4,cancelled")
    assert read_events("code", "time", "numeric_value") == [("K", TIME, 4.5)]


def test_a_cleared_retraction_flag_restores_its_result(import_lines, read_events):
    import_lines(f"{HEADER},is_deleted", f"{ROW},4,1", f"1,{TIME},X,1,0")
    import_lines(HEADER, f"{ROW},4")
    assert read_events("code", "time", "numeric_value") == [("X", TIME, 1)]
    import_lines(f"{HEADER},is_deleted", f"{ROW},4,0")
    assert read_events("code", "time", "numeric_value") == [("K", TIME, 4), ("X", TIME, 1)]


def test_a_repeated_file_does_not_restore_a_result_that_was_retracted_later(import_lines, read_events):
    for cell in "010":
        import_lines(f"{HEADER},is_deleted", f"{ROW},4,{cell}", f"1,{TIME},X,1,0")
    assert read_events("code", "time", "numeric_value") == [("X", TIME, 1)]


@pytest.mark.parametrize("cell", ["06/07/2024 10:00", "07/06/2024 10:00"])
def test_a_time_that_is_later_in_either_date_order_raises_a_question(import_lines, cell):
    with pytest.raises(DataError, match=f"later time '{cell}' in column 'lab_completed'"):
        import_lines(f"{HEADER},lab_completed", f"{ROW},4,{cell}")


@pytest.mark.parametrize(("value", "unit"), [(5, "mg/dL"), (6, None)])
def test_a_correction_keeps_the_omitted_specimen_and_the_unit_of_an_equal_result(
    tmp_path, import_lines, value, unit
):
    import_lines(f"{HEADER},unit,specimen", f"{ROW},5,mg/dL,Urine")
    import_lines(f"{HEADER},status", f"{ROW},{value},final", changed_results="replace")
    stored = pl.read_parquet(tmp_path / "meds/data").select("numeric_value", "unit", "modifier", "status")
    assert stored.rows() == [(value, unit, "Urine", "final")]


@pytest.mark.parametrize("cells", ["13:05", "1:05 PM", "23:59:30"])
def test_a_later_time_of_day_without_a_date_raises_a_question(import_lines, cells):
    with pytest.raises(DataError, match=f"later time '2024-06-12 {cells}' in column 'checked'"):
        import_lines(f"{HEADER},checked", f"{ROW},4,{cells}")


def test_a_time_of_day_after_midnight_raises_a_question_and_then_delays_its_row(import_lines, read_events):
    lines = f"{HEADER},checked", "1,2024-06-12 23:20,K,4,00:40"
    with pytest.raises(DataError, match="--rename 'checked=known_time'"):
        import_lines(*lines)
    import_lines(*lines, renames={"checked": "known_time"})
    assert read_events("time") == [(datetime(2024, 6, 13, 0, 40),)]


@pytest.mark.parametrize(
    ("columns", "cells"),
    [
        ("ordered", "05:50"),
        ("ordered", "06:20"),
        ("order_date,order_time", "2024-06-11,13:05"),
        ("duration", "10:00"),
    ],
)
def test_an_earlier_time_of_day_raises_no_question(import_lines, read_events, columns, cells):
    import_lines(f"{HEADER},{columns}", f"{ROW},4,{cells}")
    assert read_events("time") == [(TIME,)]


@mark_open_bug("it equals any other unused column")
def test_a_retraction_flag_with_an_unknown_name_and_values_excludes_its_row(import_lines, read_events):
    with contextlib.suppress(DataError):
        import_lines(f"{HEADER},stkz", f"{ROW},4,", f"2,{TIME},K,5,S")
        assert read_events("subject_id") == [(1,)]


@mark_open_bug("it equals a fact that is known at the row's time")
def test_an_outcome_with_an_unknown_name_in_a_wide_table_is_no_feature(import_lines, read_events):
    with contextlib.suppress(DataError):
        import_lines("subject_id,time,age,exitus", f"1,{TIME},70,1", is_wide=True)
        assert ("exitus", TIME) not in read_events("code", "time")
