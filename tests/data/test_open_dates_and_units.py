"""Open bugs in how the times, units and result words of a directory are recognized."""

from datetime import datetime, timedelta

import polars as pl
import pytest

from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions
from mtfed.data.meds import MedsReader
from mtfed.protocol.errors import DataError
from tests.data.samples import create_labels, write_meds


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="dates count as offsets if the median subject's first event is in 1999 or 2000",
)
def test_a_date_ends_with_its_day_in_records_that_start_in_2000(tmp_path):
    subjects, day, prediction_time = range(60), datetime(2024, 3, 5), datetime(2024, 3, 5, 10, 30)
    events = [(subject, datetime(2000, 1, 2) + timedelta(days=5 * subject), "HR", 80) for subject in subjects]
    events += [(subject, day, "SHOCK", None) for subject in subjects]
    labels = create_labels([(subject, prediction_time, True) for subject in subjects])
    write_meds(tmp_path, events, {"death": labels})
    events = MedsReader(tmp_path).read_events()
    assert events.filter(pl.col("code") == "SHOCK", pl.col("time") <= prediction_time).is_empty()


def append_events(directory, rows):
    path = directory / "events.csv"
    path.write_text("\n".join(["subject_id,time,code,numeric_value,unit", *rows]))
    import_csv([path], directory / "meds", options=ImportOptions(is_append=True))


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="list_stored_liter_codes also lists a text_value that has no numeric_value",
)
def test_a_stored_text_that_ends_in_liters_refuses_no_append(tmp_path):
    rows = [f"{subject},2024-01-01 08:10,URINE,{300 + subject},mL" for subject in range(1, 200)]
    append_events(tmp_path, [*rows, "200,2024-01-01 09:20,URINE,about 2 L,"])
    try:
        append_events(tmp_path, ["1,2024-01-02 08:10,URINE,400,mL"])
    except DataError as error:
        raise AssertionError(f"the append is refused: {error}") from error


@pytest.mark.xfail(
    raises=AssertionError,
    strict=True,
    reason="a code with T, F and at least as many M as T counts as a sex",
)
def test_a_rare_flag_keeps_its_numbers_beside_the_letter_for_missing(tmp_path):
    letters = "T" * 10 + "M" * 12 + "F" * 290
    append_events(
        tmp_path, [f"{index},2024-01-01 08:10,SCREEN,{letter}," for index, letter in enumerate(letters)]
    )
    assert (pl.read_parquet(tmp_path / "meds/data")["numeric_value"] == 0).sum() == 290
