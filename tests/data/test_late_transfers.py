"""The label of a fatal stay with a transfer and no last discharge. Unmarked cases are controls."""

from datetime import date, timedelta

import pytest

from tests.data.standard_records import ImportTarget
from tests.support.open_bugs import create_open_case


@pytest.mark.parametrize(
    "transfer_day",
    [5, create_open_case(100, reason="after 90 days, a discharge beside an admission is another stay")],
)
def test_a_death_without_a_discharge_ends_a_transferred_stay(tmp_path, transfer_day):
    events = [
        (0, "HOSPITAL_ADMISSION"),
        (transfer_day, "HOSPITAL_DISCHARGE"),
        (transfer_day, "HOSPITAL_ADMISSION"),
        (transfer_day + 10, "MEDS_DEATH"),
    ]
    rows = "".join(f"1,{date(2024, 1, 1) + timedelta(day)},{code},\n" for day, code in events)
    target = ImportTarget(tmp_path)
    target.import_text(f"subject_id,time,code,numeric_value\n{rows}2,2024-12-01,HR,80\n")
    assert target.derive_values("mortality") == [True]
