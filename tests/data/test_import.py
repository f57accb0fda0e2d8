"""Importing CSV exports."""

import contextlib
import gzip
import json
import re
from datetime import datetime, timedelta

import meds
import polars as pl
import pytest
from pyarrow import parquet

from mtfed.data.cohort import CohortReader
from mtfed.data.dataset import list_tasks
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.sources import tables
from mtfed.data.store import batch_writer, shards
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import ConfigurationError, DataError, DataWarning
from tests.data.samples import load_features

HEADER = "subject_id,time,code,numeric_value\n"
EVENTS = HEADER + "1,,AGE,67\n1,2024-01-02 08:30:00,血糖,5.625\n2,2024-03-24 23:59:00,PLT,1250.5\n"
EXPECTED_ROWS = [
    (1, None, "AGE", 67, None),
    (1, datetime(2024, 1, 2, 8, 30), "血糖", 5.625, None),
    (2, datetime(2024, 3, 24, 23, 59), "PLT", 1250.5, None),
]
LABEL_HEADER = "subject_id,prediction_time,label\n"


@pytest.fixture
def run_import(tmp_path):
    def run(events, labels=None, *, task=None, name="events.csv", **options):
        (tmp_path / name).write_bytes(events.encode() if isinstance(events, str) else events)
        (tmp_path / "death.csv").write_text(labels or "", encoding="utf-8")
        sources = [LabelSource(tmp_path / "death.csv", task)] if labels else []
        return import_csv(
            [tmp_path / name], tmp_path / "meds", labels=sources, options=ImportOptions(**options)
        )

    return run


def read_rows(tmp_path, directory="data"):
    rows = pl.read_parquet(tmp_path / "meds" / directory).sort("subject_id", maintain_order=True)
    return [row[:5] for row in rows.rows()]


def read_units(tmp_path):
    return pl.read_parquet(tmp_path / "meds/data")["unit"].to_list()


def get_diagnostic_counts(summary):
    return {
        description: diagnostic.row_count for description, diagnostic in summary.files[-1].diagnostics.items()
    }


@pytest.mark.parametrize(
    "text",
    [
        EVENTS,
        "\ufeff" + EVENTS,
        "\ufeff" + re.sub(r"[^,\n]+", r'"\g<0>"', EVENTS),
        EVENTS.replace("\n", "\r\n"),
        EVENTS.replace("\n", "\r"),
        EVENTS.replace(",", "\t"),
        EVENTS.replace(",time,", ",date,time,").replace(",,", ",,,").replace(" ", ","),
        EVENTS.replace(",", " | "),
        EVENTS.replace("\n", ",\n\n,,,\n"),
        EVENTS.replace(",,", ",NULL,") + HEADER + "Total,,,1323.125\n",
        'Laboratory export, "ward 3\n\n' + EVENTS.replace(HEADER, "Subject ID,TIME, Code,numericValue\n"),
        "sep=;\nsubject_id;time;code;numeric_value\n1;;AGE;67\n"
        "1;02.01.2024 08:30;血糖;5,625\n2;24.03.2024 23:59;PLT;1.250,5",
        HEADER + '1.0,,AGE,67\n1,1/2/2024 8:30 AM,血糖,5.625\n2,3/24/2024 11:59 PM,PLT,"1,250.50"',
        'code,note,numeric_value,time,subject_id\nPLT,"a\nb",1250.5,24/3/2024 23:59,2\n'
        "血糖,,5.625,2/1/2024 8:30,1\nAGE,,67,,1",
    ],
)
def test_saved_forms_give_the_same_events(run_import, tmp_path, text):
    run_import(text)
    assert read_rows(tmp_path) == EXPECTED_ROWS
    assert read_original_identifiers(tmp_path / "meds") is None


def test_the_meds_package_accepts_every_file(run_import, tmp_path):
    run_import(EVENTS, LABEL_HEADER + "1,2024-05-01,1")
    for name, schema in {
        "data/0.parquet": meds.DataSchema,
        "labels/death/0.parquet": meds.LabelSchema,
        meds.code_metadata_filepath: meds.CodeMetadataSchema,
        meds.subject_splits_filepath: meds.SubjectSplitSchema,
    }.items():
        schema.validate(parquet.read_table(tmp_path / "meds" / name))
    metadata = json.loads((tmp_path / "meds" / meds.dataset_metadata_filepath).read_text())
    meds.DatasetMetadataSchema.validate(metadata)
    assert metadata["meds_version"].startswith("0.4")


def test_gzip_and_renamed_columns(run_import, tmp_path):
    run_import(
        gzip.compress(EVENTS.replace("subject_id", "住院号").encode()),
        name="e.csv.gz",
        renames={"住院号": "subject_id"},
    )
    assert read_rows(tmp_path) == EXPECTED_ROWS


@pytest.mark.parametrize("encoding", ["gb18030", "utf-16"])
def test_other_encodings_take_the_option(run_import, tmp_path, encoding):
    with pytest.raises(DataError, match="--encoding"):
        run_import(EVENTS.encode(encoding))
    run_import(EVENTS.encode(encoding), encoding=encoding)
    assert read_rows(tmp_path) == EXPECTED_ROWS


def test_bounds_and_text_results_are_counted_and_never_zero(run_import, tmp_path):
    cells = ["<10", "> 89", "≤0.5", ">=-2", "\uff1c3", "hemolyzed", "<LOD", "N/A"]
    summary = run_import(HEADER + "".join(f"1,2024-01-01 0:00,LAB,{cell}\n" for cell in cells))
    assert [row[3:] for row in read_rows(tmp_path)] == [
        *zip([10, 89, 0.5, -2, 3, None, None], cells, strict=False),
        (None, None),
    ]
    assert get_diagnostic_counts(summary) == {
        "value read as its bound": 5,
        "value is not a number, kept only as text_value": 2,
        "no value, although the code has numbers": 1,
    }


def test_summary_accounts_for_every_row(run_import):
    summary = run_import(EVENTS + "\n,2024-01-01,HR,1\n3,2024-01-01,,1\n3,2024-01-01,HR,1\n")
    assert (summary.files[0].imported_row_count, summary.files[0].empty_row_count) == (4, 1)
    assert {
        description: diagnostic.first_line for description, diagnostic in summary.files[0].diagnostics.items()
    } == {
        "no time, imported as static": 2,
        "skipped: no subject_id": 6,
        "skipped: no code": 7,
        "no time of day, read as the end of that day": 8,
    }


@pytest.mark.parametrize(
    ("rows", "options", "expected"),
    [
        ("1,01/02/2024 0:00,A,1", {"date_order": "day-first"}, (datetime(2024, 2, 1), "A", 1)),
        ("1,01/02/24 0:00,A,1", {"date_order": "month-first"}, (datetime(2024, 1, 2), "A", 1)),
        ("1,12.01.2024 0:00,A,1", {"date_order": "month-first"}, (datetime(2024, 12, 1), "A", 1)),
        ('1,,A,"1,250"', {"number_format": "decimal-point"}, (None, "A", 1250)),
        ('1,,A,"1,250"\n2,,A,"1,5"\n2,,A,1.5', {"number_format": "decimal-comma"}, (None, "A", 1.25)),
    ],
)
def test_ambiguous_cells_need_an_option(run_import, tmp_path, rows, options, expected):
    option = "--" + next(iter(options)).replace("_", "-")
    with pytest.raises(DataError, match=f"line 2: .*{option}"):
        run_import(HEADER + rows)
    run_import(HEADER + rows, **options)
    assert read_rows(tmp_path)[0][1:4] == expected


def test_batches_and_shards_do_not_change_the_result(run_import, tmp_path, monkeypatch):
    monkeypatch.setattr(tables, "BATCH_CELL_COUNT", 35)
    monkeypatch.setattr(batch_writer, "GROUP_ROW_COUNT", 30)
    monkeypatch.setattr(shards, "SHARD_ROW_COUNT", 20)
    # Only the last row shows that the day comes first and that commas are decimal marks.
    rows = [f'{subject},{day}/1/2024 0:00,A,"1,250"' for day in (9, 5, 2) for subject in range(20)]
    run_import(HEADER + "\n".join([*rows, '20,13/1/2024 0:00,A,"1,25"']))
    parts = [pl.read_parquet(path) for path in (tmp_path / "meds/data").iterdir()]
    assert len(parts) > 1
    assert all(shard.equals(shard.sort("subject_id", "time")) for shard in parts)
    assert sum(shard["subject_id"].n_unique() for shard in parts) == 21
    expected = [
        (subject, datetime(2024, 1, day), "A", 1.25, None) for subject in range(20) for day in (2, 5, 9)
    ]
    assert read_rows(tmp_path) == [*expected, (20, datetime(2024, 1, 13), "A", 1.25, None)]


def test_text_identifiers_map_back_to_the_originals(run_import, tmp_path):
    identifiers = ["002-1039", "007", "7", "病人 <1>", "12345678901234567890123", "=1+1"]
    events = HEADER + "".join(f"{name},,INDEX,{index}\n" for index, name in enumerate(identifiers))
    summary = run_import(events, LABEL_HEADER + "002-1039,2024-01-01,1\n", similar_identifiers="distinct")
    originals = dict(read_original_identifiers(tmp_path / "meds").rows())
    assert {row[3]: originals[row[0]] for row in read_rows(tmp_path)} == dict(enumerate(identifiers))
    assert originals[read_rows(tmp_path, "labels/death")[0][0]] == "002-1039"
    assert summary.mapped_identifier_count == 5


def test_time_zones_are_converted_to_utc(run_import, tmp_path):
    summary = run_import(HEADER + "1,2024-01-01T08:00+08:00,A,1", LABEL_HEADER + "1,2024-01-01T01:00Z,yes")
    assert read_rows(tmp_path)[0][1] == datetime(2024, 1, 1)
    assert read_rows(tmp_path, "labels/death") == [(1, datetime(2024, 1, 1, 1), True)]
    assert summary.is_converted_to_utc


@pytest.mark.parametrize(
    ("labels", "task", "expected"),
    [
        (
            LABEL_HEADER + "1,2024-05-01,TRUE\n1,2024-05-01,1\n2,2024-05-01,No\n2,2024-05-02,",
            None,
            {"death": [True, False]},
        ),
        ("subject_id,prediction_time,float_value\n1,2024-05-01,1", "stay", {"stay": [1.0]}),
        ("subject_id,prediction_time,Death,Stay\n1,2024-05-01,1,4.5", "stay", {"stay": [4.5]}),
        (
            "subject_id,task,prediction_time,value\n1,a,2024-05-01,0\n1,b,2024-05-01,3",
            None,
            {"a": [False], "b": [3.0]},
        ),
    ],
)
def test_label_layouts(run_import, tmp_path, labels, task, expected):
    run_import(EVENTS, labels, task=task)
    actual = {
        name: [row[2] for row in read_rows(tmp_path, f"labels/{name}")]
        for name in list_tasks(tmp_path / "meds")
    }
    assert repr(actual) == repr(expected)


@pytest.mark.parametrize(
    ("events", "labels", "message"),
    [
        ("", None, "no header with column"),
        (HEADER, None, "no row with a subject_id and a code"),
        (EVENTS.replace("numeric_value", "result"), None, "'result'.* no column numeric_value"),
        (EVENTS.replace("subject_id", "MRN"), None, "pass --rename OLD=NEW"),
        (HEADER.replace("\n", ",Code\n") + "1,,A,1,B", None, "column code appears 2 times"),
        (HEADER + "1,,A,1,5", None, "line 2 has 5 cells"),
        (HEADER + '1,,"A,1\n2,,B,2\n', None, "line 2: .*quotation marks"),
        (HEADER + "1,,A,1\n1,yesterday,A,1", None, "line 3: time 'yesterday'"),
        (HEADER + "1.23457E+11,,A,1", None, "rounded by a spreadsheet"),
        (HEADER + "1,1/2/2024,A,1\n1,13/2/2024,A,1\n1,2/13/2024,A,1", None, "mixes both: line 3 .* line 4"),
        (HEADER.replace(",", ";") + "1;;A;1.250", None, "'1.250' is ambiguous"),
        (
            HEADER + "1,2024-01-01T08:00Z,A,1",
            LABEL_HEADER + "1,2024-01-02 08:00,1",
            "column time .*column prediction_time",
        ),
        (EVENTS, LABEL_HEADER + "1,2024-01-02T08:00Z,1", "column prediction_time .*column time"),
        (EVENTS, LABEL_HEADER + "1,2024-01-02,maybe", "line 2: label 'maybe'"),
        (
            EVENTS,
            LABEL_HEADER + "1,2024-01-02,1\n1,2024-01-02,0",
            "line 2 and .*line 3 give different death labels",
        ),
        (EVENTS, LABEL_HEADER + "9,2024-01-02,1", "no subject with a death label has events"),
        (
            EVENTS + "007,,A,1",
            LABEL_HEADER + "1,2024-01-02,1\n7,2024-01-02,1",
            "'7' and '007' may be one patient",
        ),
        (EVENTS, "subject_id,prediction_time,task,label\n1,2024-01-02,../a,1", "task name '../a'"),
    ],
)
def test_invalid_input_names_the_cause_and_leaves_no_output(run_import, tmp_path, events, labels, message):
    with pytest.raises(DataError, match=message):
        run_import(events, labels)
    assert not list((tmp_path / "meds").iterdir())


def test_option_that_contradicts_the_file_is_refused(run_import):
    with pytest.raises(DataError, match="not month-first as specified: line 3"):
        run_import(HEADER + "1,1/2/2024,A,1\n1,13/2/2024,A,1", date_order="month-first")


def test_existing_output_is_kept(run_import, tmp_path):
    run_import(EVENTS)
    with pytest.raises(ConfigurationError, match="is not empty"):
        run_import(HEADER + "9,,A,1")
    assert read_rows(tmp_path) == EXPECTED_ROWS


@pytest.mark.parametrize(
    "spellings",
    [
        ("417", "00417"),
        ("3000", "3e3"),
        ("417", "417.00"),
        ("417", "\uff14\uff11\uff17"),
        ("ZY-0042", "zy42"),
        ("123456", "123 456"),
    ],
)
def test_two_spellings_of_an_identifier_need_an_option(run_import, tmp_path, spellings):
    events = HEADER + "".join(f"{identifier},,A,1\n" for identifier in spellings)
    with pytest.raises(DataError, match="{!r} and {!r} .*--similar-identifiers".format(*spellings)):
        run_import(events)
    assert run_import(events, similar_identifiers="same").subject_count == 1
    first, second = read_rows(tmp_path)
    assert first == second


def test_identifiers_that_only_share_digits_stay_distinct(run_import):
    identifiers = ["003-11234", "031-1234", "5", "-5", "50", "0a1bcdef", "a01bcdef", "A5", "5.5"]
    assert run_import(HEADER + "".join(f"{name},,A,1\n" for name in identifiers)).subject_count == 9


@pytest.mark.parametrize("separator", ",\t")
def test_stray_quotes_do_not_hide_rows(run_import, tmp_path, separator):
    events = HEADER.replace("\n", ",note\n") + '1,,A,1,"left arm\n2,,A,2,\n3,,A,3,wound of 2"\n'
    with pytest.raises(DataError, match=r"line 2 .*whole rows.*--literal-quotes"):
        run_import(events.replace(",", separator))
    run_import(events.replace(",", separator), has_literal_quotes=True)
    assert [row[3] for row in read_rows(tmp_path)] == [1, 2, 3]


def test_a_quoted_note_may_have_lines_with_separators(run_import, tmp_path):
    run_import(HEADER.replace("\n", ",note\n") + '1,,A,1,"seen\nfever, cough, BP 120, pale, weak"\n')
    assert read_rows(tmp_path) == [(1, None, "A", 1, None)]


@pytest.mark.parametrize(
    ("rows", "line_number"),
    [("1,,A,7,\n2,,A,2,400,", 3), ("2,,A,serum,24,\n1,,A,7,", 2), ("1,,A,4,5,\n2,,A,3,9,", 2)],
)
def test_an_unquoted_separator_is_refused_before_an_empty_column(run_import, rows, line_number):
    with pytest.raises(DataError, match=f"line {line_number} has 6 cells"):
        run_import(HEADER.replace("\n", ",note\n") + rows)


@pytest.mark.parametrize("task", [None, "kidney_injury"])
def test_spellings_of_a_task_are_one_task(run_import, task):
    labels = (
        "subject_id,prediction_time,task,label\n1,2024-05-01,kidney_injury,0\n2,2024-05-01,Kidney Injury,1"
    )
    tasks = run_import(EVENTS, labels, task=task).tasks
    assert {name: summary.label_count for name, summary in tasks.items()} == {"kidney_injury": 2}


@pytest.mark.parametrize("separator", ",;\t")
def test_a_list_of_one_code_does_not_settle_the_numbers_of_another(run_import, tmp_path, separator):
    events = (HEADER + '1,,PH,7.125\n1,,SEGMENTS,"3#4"').replace(",", separator).replace("#", ",")
    with pytest.raises(DataError, match=r"line 2: '7.125' .*--number-format"):
        run_import(events)
    run_import(events, number_format="decimal-point")
    assert [row[3:] for row in read_rows(tmp_path)] == [(7.125, None), (None, "3,4")]


def test_a_number_format_that_contradicts_the_file_is_refused(run_import):
    with pytest.raises(DataError, match="not decimal-comma as specified: line 3"):
        run_import(HEADER + "1,,PH,7.125\n2,,PH,7.4", number_format="decimal-comma")


def test_flagged_results_keep_their_number(run_import, tmp_path):
    cells = ["6.5↑", "6.5 L", "6.5(H)", "*6.5", "H 6.5", "6.5 HH", "6.5 偏高", "6.5 mmol/L H", "6.5 L mmol/L"]
    summary = run_import(HEADER + "".join(f"1,,K,{cell}\n" for cell in [*cells, "2+", "L4", "1/2"]))
    assert [row[3] for row in read_rows(tmp_path)] == [6.5] * len(cells) + [None] * 3
    assert get_diagnostic_counts(summary)["value read without its flag"] == len(cells)


def test_a_two_digit_birth_year_precedes_the_other_events(run_import, tmp_path):
    rows = "1,02-JAN-24,MEDS_BIRTH,\n1,05-MAY-23 08:00,A,1\n2,02-JAN-24,MEDS_BIRTH,\n2,03-JAN-24 08:00,A,1"
    run_import(HEADER + rows)
    assert [row[1].year for row in read_rows(tmp_path)] == [1924, 2023, 2024, 2024]


def test_placeholder_dates_are_counted(run_import):
    summary = run_import(
        HEADER + "1,1899-12-30 09:00,A,1\n1,1970-01-01 00:00,A,1\n1,1970-01-01 00:00,MEDS_BIRTH,",
        LABEL_HEADER + "1,2024-01-01,1\n1,9999-12-31,0",
    )
    assert get_diagnostic_counts(summary) == {"placeholder date, which stands for an unknown time": 2}
    assert summary.tasks["death"].label_count == 1


@pytest.mark.parametrize("date", ["2024-01-02", "2024-01-02+08:00"])
def test_a_date_ends_at_the_offset_of_the_other_times(run_import, tmp_path, date):
    run_import(HEADER + f"1,{date},A,1\n2,2024-01-02T23:59:59.999999+08:00,A,1")
    assert [row[1] for row in read_rows(tmp_path)] == [datetime(2024, 1, 2, 15, 59, 59, 999999)] * 2


@pytest.mark.parametrize(
    ("events", "message", "options", "expected"),
    [
        (
            "subject_id,time,K,NA\n1,,4,140\n2,,5,",
            "--wide",
            {"is_wide": True},
            [(None, "K", 4), (None, "NA", 140), (None, "K", 5)],
        ),
        (
            HEADER + "1,-30,K,4\n1,90,K,5",
            "offsets.*--time-unit",
            {"time_unit": "minutes"},
            [(datetime(1999, 12, 31, 23, 30), "K", 4), (datetime(2000, 1, 1, 1, 30), "K", 5)],
        ),
        (
            "subject_id,time,code,rank\n1,,I10,1",
            "--rename 'rank='",
            {"renames": {"rank": ""}},
            [(None, "I10", None)],
        ),
    ],
)
def test_other_layouts_take_the_option_that_the_error_names(
    run_import, tmp_path, events, message, options, expected
):
    with pytest.raises(DataError, match=message):
        run_import(events)
    run_import(events, **options)
    assert [row[1:4] for row in read_rows(tmp_path)] == expected


def test_events_need_no_value_column_and_labels_may_have_empty_ones(run_import, tmp_path):
    run_import(
        "subject_id,visit_id,time,code,description\n1,77,,I10,hypertension",
        "subject_id,prediction_time,boolean_value,integer_value,float_value\n1,2024-01-01,true,,",
    )
    assert read_rows(tmp_path) == [(1, None, "I10", None, None)]
    assert repr(read_rows(tmp_path, "labels/death")[0][2]) == "True"


def test_two_units_of_a_code_need_a_mapping(run_import, tmp_path):
    events = HEADER.replace("\n", ",Units\n") + "1,,HB,12,g/dL\n2,,HB,13,G/DL\n3,,HB,140,g/L"
    mapping_path = tmp_path / "mapping.csv"
    mapping_path.write_text("local_code,code\nHB,HEMOGLOBIN")
    for options in ({}, {"mapping_path": mapping_path}):
        with pytest.raises(DataError, match=r"'g/dL' \(.*line 2\) and 'g/L' \(.*line 4\)"):
            run_import(events, **options)
    mapping_path.write_text("local_code,unit,code,factor\nHB,g/dL,HEMOGLOBIN,\nHB,g/L,HEMOGLOBIN,0.1")
    run_import(events, mapping_path=mapping_path)
    converted = CohortReader(tmp_path / "meds").read_events().select("code", "numeric_value")
    assert converted.rows() == [("HEMOGLOBIN", value) for value in (12, 13, 14)]


@pytest.mark.parametrize("step", [1, -1])
def test_files_of_different_layouts_import_in_any_order(tmp_path, step):
    texts = [
        HEADER + "1,2024-03-01 06:00,A,1",
        "subject_id,date,time,code,numeric_value,uom\n1,2024-03-01,07:00,B,2,kg",
        "subject_id,time,code\n1,2024-03-01 08:00,C",
        "D,time,date,subject_id\n4,09:00,2024-03-01,1",
    ]
    paths = [tmp_path / f"{index}.csv" for index in range(len(texts))]
    for path, text in zip(paths, texts, strict=True):
        path.write_text(text)
    import_csv(paths[::step], tmp_path / "meds", options=ImportOptions(is_wide=True))
    rows = [(row[1].hour, *row[2:4]) for row in read_rows(tmp_path)]
    assert rows == [(6, "A", 1), (7, "B", 2), (8, "C", None), (9, "D", 4)]


def test_dates_with_dots_may_have_the_month_first(run_import, tmp_path):
    run_import(HEADER + "1,03.04.2024 08:00,A,1\n2,03.25.2024 08:00,A,1")
    assert [row[1] for row in read_rows(tmp_path)] == [datetime(2024, 3, 4, 8), datetime(2024, 3, 25, 8)]


def test_a_unit_that_ends_in_l_is_not_a_flag(run_import, tmp_path):
    cells = {"A": "500 mL", "B": "90.5 fL", "C": "500mL H", "D": "4 mmol/L L", "E": "3 ml(L)"}
    run_import(HEADER + "".join(f"1,,{code},{cell}\n" for code, cell in cells.items()))
    assert read_units(tmp_path) == ["mL", "fL", "mL", "mmol/L", "ml"]


@pytest.mark.parametrize("is_stored", [False, True])
def test_liters_beside_milliliters_need_a_mapping(run_import, tmp_path, is_stored):
    header, rows = HEADER.replace("\n", ",unit\n"), "1,,URINE,500,mL\n1,,K,4,mmol/L\n"
    if is_stored:
        run_import(header + rows)
    events = header + "2,,URINE,1.5 L,\n2,,K,2.9 L,\n" + rows * (not is_stored)
    (warning,) = run_import(events, is_append=True).warnings
    assert re.match(r"code 'URINE' has results in the units(?=.* 'mL' ).* 'L' \(\S+ line 2\)", warning)
    (tmp_path / "mapping.csv").write_text("local_code,unit,code,factor\nURINE,L,URINE,1000\nURINE,mL,URINE,1")
    run_import(events, is_append=True, mapping_path=tmp_path / "mapping.csv")
    assert CohortReader(tmp_path / "meds").read_events().filter(code="URINE")["numeric_value"].to_list() == [
        500,
        1500,
    ]


def test_units_that_differ_in_an_annotation_are_refused(run_import):
    with pytest.raises(DataError, match=r"units 'ng/mL\{FEU\}' .* 'ng/mL\{DDU\}'"):
        run_import(HEADER.replace("\n", ",unit\n") + "1,,DIMER,500,ng/mL{FEU}\n2,,DIMER,250,ng/mL{DDU}")


@pytest.mark.parametrize("units", [("hours", "nights"), ("nights", "hours"), ("hours", "shifts")])
def test_labels_in_another_unit_are_not_appended(run_import, units):
    header = LABEL_HEADER.replace("\n", ",unit\n")
    run_import(EVENTS, f"{header}1,2024-05-01,72,{units[0]}")
    with pytest.raises(DataError, match="convert them to one unit"):
        run_import(EVENTS, f"{header}2,2024-05-01,3,{units[1]}", is_append=True)


def test_a_time_of_day_without_its_last_zero_is_refused(run_import):
    with pytest.raises(DataError, match=r"line 2: .* can be 14\.50"):
        run_import("subject_id,date,time,code\n1,2024-01-02,14.5,A")


def test_a_two_digit_year_gives_no_future_birth_and_no_past_appointment(run_import, tmp_path):
    days = [datetime.now().date() + timedelta(days=count) for count in (2, 365)]
    run_import(HEADER + f"1,{days[0]:%d-%b-%y},MEDS_BIRTH,\n2,{days[1]:%d-%b-%y},SURGERY,")
    assert [row[1].year for row in read_rows(tmp_path)] == [days[0].year - 100, days[1].year]


def test_one_code_does_not_settle_the_numbers_of_a_tab_separated_file(run_import):
    with pytest.raises(DataError, match="'7,352' is ambiguous"):
        run_import(HEADER.replace(",", "\t") + "1\t\tPH\t7,352\n1\t\tDIAGNOSIS\t401.9")


def test_a_text_value_keeps_a_leading_zero_and_a_second_pressure(run_import, tmp_path):
    run_import(HEADER.replace("\n", ",text_value\n") + "1,,DIAGNOSIS,,0389\n1,,BP,120,120/80")
    assert [row[3:] for row in read_rows(tmp_path)] == [(None, "0389"), (120, "120/80")]


def test_a_flag_may_follow_a_unit_without_a_space(run_import, tmp_path):
    cells = {"A": "29%L", "B": "150 mmHgH", "C": "70 fLL", "D": "45 secH"}
    run_import(HEADER + "".join(f"1,,{code},{cell}\n" for code, cell in cells.items()))
    assert [(row[3], unit) for row, unit in zip(read_rows(tmp_path), read_units(tmp_path), strict=True)] == [
        (29, "%"),
        (150, "mmHg"),
        (70, "fL"),
        (45, "sec"),
    ]


@pytest.mark.parametrize("column", ["unit_source_value", "LabUnits"])
def test_two_units_of_a_code_are_refused_under_another_column_name(run_import, column):
    events = f"{HEADER.strip()},{column}\n1,,GLUCOSE,90,mg/dL\n2,,GLUCOSE,5,mmol/L\n"
    with pytest.raises(DataError, match=r"'mg/dL'.*'mmol/L'"):
        run_import(events)
    run_import(events, renames={column: ""})


def test_a_column_of_wards_is_no_unit(run_import, tmp_path):
    run_import(f"{HEADER.strip()},care_unit\n1,,K,4,MICU\n2,,K,5,SICU\n")
    assert len(read_rows(tmp_path)) == 2


def test_a_clock_with_a_dummy_date_is_refused_beside_a_date_column(run_import, tmp_path):
    events = "subject_id,date,time,code\n1,2024-08-27,2025-01-09 08:30,K\n2,2024-08-28,2025-01-09 09:30,K\n"
    with pytest.raises(DataError, match=r"line 2 has '2024-08-27' in column date.* --rename date="):
        run_import(events)
    run_import(events.replace("2024-08-28", "2025-01-09"))
    assert {row[1].year for row in read_rows(tmp_path)} == {2025}


@pytest.mark.parametrize("cell", ["2024-01-02", "2024-01-02 00:00"])
def test_a_mapped_birth_date_starts_with_its_day(run_import, tmp_path, cell):
    run_import(f"{HEADER}1,{cell},DOB,\n1,2024-01-02 08:30,K,4\n")
    (tmp_path / "meds/metadata/code_mapping.csv").write_text("local_code,code\nDOB,MEDS_BIRTH\n")
    births = CohortReader(tmp_path / "meds").read_events().filter(code="MEDS_BIRTH")
    assert births["time"].to_list() == [datetime(2024, 1, 2)]


def test_a_bound_beside_its_number_is_no_sentinel(run_import, tmp_path):
    run_import(f"{HEADER.strip()},text_value\n1,,GLUCOSE,999,>999\n2,,GLUCOSE,999,error\n")
    values = CohortReader(tmp_path / "meds").read_events()["numeric_value"]
    assert (values == 999).to_list() == [False, True] and values.round().to_list() == [999, 999]


@pytest.mark.parametrize("time", ["24:00", "2024-06-01T22:10:00Z"])
def test_a_daily_file_may_have_its_times_on_an_adjacent_date(run_import, tmp_path, time):
    with contextlib.suppress(DataError):
        run_import(f"subject_id,date,time,code\n1,2024-06-02,{time},K\n")
    assert (tmp_path / "meds/data").exists()


def test_wards_with_one_letter_are_no_units(run_import, tmp_path):
    with contextlib.suppress(DataError):
        run_import(f"{HEADER.strip()},nursing_unit\n1,,K,4,A\n2,,K,5,C\n")
    assert (tmp_path / "meds/data").exists()


def test_two_units_with_one_letter_in_an_unread_column_are_refused(run_import, tmp_path):
    with contextlib.suppress(DataError):
        run_import(f"{HEADER.strip()},unit_source_value\n1,,TEMP,37,C\n2,,TEMP,98.6,F\n")
    assert not (tmp_path / "meds/data").exists()


def test_wards_that_are_named_like_units_are_imported(run_import, tmp_path):
    with contextlib.suppress(DataError):
        run_import(f"{HEADER.strip()},nursing_unit\n1,,K,4,CC\n2,,K,5,MS\n")
    assert (tmp_path / "meds/data").exists()


def test_letters_that_may_be_units_get_one_question(run_import, tmp_path):
    events = f"{HEADER.strip()},unit_name\n1,,K,4,A\n2,,K,5,C\n3,,NA,140,B\n"
    with pytest.raises(DataError, match="--rename 'unit_name=' to ignore"):
        run_import(events)
    run_import(events, renames={"unit_name": ""})
    run_import(events.replace(",K,", ",CL,"), is_append=True)
    assert len(read_rows(tmp_path)) == 5


@pytest.mark.parametrize("column", ["nursing_unit", "hospital_unit", "unit_name"])
def test_wards_with_a_slash_are_no_units(run_import, tmp_path, column):
    run_import(f"{HEADER.strip()},{column}\n1,,K,4,M/S\n2,,K,5,L/D\n")
    assert read_units(tmp_path) == [None, None]


def test_mixed_units_of_an_unneeded_code_stop_nothing(run_import, tmp_path):
    rows = "1,,K,4,mmol/L\n1,,GLUCOSE,90,mg/dL\n2,,GLUCOSE,5,mmol/L\n2,,HB,9,g/dL\n1,,HB,90,g/L\n"
    (warning,) = run_import(f"{HEADER.strip()},unit\n{rows}", LABEL_HEADER + "1,2024-01-01,1").warnings
    assert re.search("'GLUCOSE' .*'mg/dL'.*'mmol/L'.*'HB' .*'g/dL'.*'g/L'", warning)
    assert load_features(tmp_path / "meds", [FeatureSpec(code="K", mean=4, std=1)]).any()
    with pytest.raises(DataError, match="GLUCOSE"):
        load_features(tmp_path / "meds", [FeatureSpec(code="GLUCOSE", mean=90, std=30)])


@pytest.mark.parametrize("column", ["result_text", "value_as_string"])
def test_text_results_are_read_under_another_column_name(run_import, tmp_path, column):
    run_import(f"{HEADER.strip()},{column}\n1,,MRSA,,positive\n2,,MRSA,,negative\n3,,K,4,normal\n")
    assert CohortReader(tmp_path / "meds").read_events()["numeric_value"].to_list() == [1, 0, 4]


def test_a_repeated_column_of_a_wide_file_must_repeat_its_values(run_import):
    with pytest.raises(DataError, match=r"line 2 has '120' and '80' in two columns named 'BP'"):
        run_import("subject_id,time,BP,BP\n1,,120,80\n", is_wide=True)
    run_import("subject_id,time,BP,BP\n1,,120,120\n2,,,130\n", is_wide=True)


@pytest.mark.parametrize("name", ["Total", "Grand total:", "合计"])
def test_the_total_row_of_a_wide_file_is_no_subject(run_import, tmp_path, name):
    summary = run_import(f"subject_id,time,HR\n1,,60\n2,,80\n{name},,140\n", is_wide=True)
    assert read_rows(tmp_path) == [(1, None, "HR", 60, None), (2, None, "HR", 80, None)]
    assert get_diagnostic_counts(summary)["skipped: total row"] == 1


UNPIVOTED_EVENTS = f"{HEADER}1,,K,4\n1,,HR,NA\n2,,K,NA\n2,,HR,80\n"


def test_the_summary_counts_the_rows_without_a_value_of_codes_with_values(run_import):
    diagnostics = run_import(f"{UNPIVOTED_EVENTS}2,,VENT,NA\n").files[0].diagnostics
    assert [entry.row_count for name, entry in diagnostics.items() if name.startswith("no value")] == [2]


def test_an_unmeasured_cell_of_an_unpivoted_table_is_no_measurement(run_import, tmp_path):
    labels = LABEL_HEADER + "1,2024-01-01,1\n2,2024-01-01,0\n"
    features = [
        FeatureSpec(code=code, mean=mean, std=10, kind="measurement") for code, mean in (("K", 4), ("HR", 80))
    ]
    run_import(re.sub(r".*,NA\n", "", UNPIVOTED_EVENTS), labels)
    expected = load_features(tmp_path / "meds", features)
    assert run_import(UNPIVOTED_EVENTS, is_append=True).event_changes.added_row_count == 2
    with pytest.warns(DataWarning, match="have no result"):
        assert (load_features(tmp_path / "meds", features) == expected).all()


@pytest.mark.parametrize(
    "numbers",
    [
        {"3/15": 3, "9 / 15": 9, "14/15": 14},
        {"0/10": 0, "10/10": 10},
        {"1/40": None, "1/160": None},
        {
            "Positive (A)": 1,
            "阳性↑": 1,
            "阳性\uff08+\uff09": 1,
            "*Detected": 1,
            "Negative": 0,
            "A positive": None,
        },
    ],
)
def test_the_abnormal_results_of_a_scale_or_flag_have_values(run_import, tmp_path, numbers):
    run_import(HEADER + "".join(f"{index},,X,{cell}\n" for index, cell in enumerate(numbers)))
    events = CohortReader(tmp_path / "meds").read_events().filter(code="X")
    assert events["numeric_value"].to_list() == list(numbers.values())


@pytest.mark.parametrize(
    ("column", "units"), [("hospital_uom", ("kg", "lb")), ("hospital_unit", ("g/L", "g/dL"))]
)
def test_two_units_are_refused_under_a_name_that_resembles_wards(run_import, column, units):
    with pytest.raises(DataError, match="--rename"):
        run_import(f"{HEADER.strip()},{column}\n1,,X,90,{units[0]}\n2,,X,9,{units[1]}\n")


def test_two_units_with_one_letter_are_refused_beside_an_unknown_one(run_import, tmp_path):
    with contextlib.suppress(DataError):
        run_import(f"{HEADER.strip()},unit_name\n1,,TEMP,37,C\n2,,TEMP,98.6,F\n3,,TEMP,37,deg\n")
    assert not (tmp_path / "meds/data").exists()
