"""`mtfed site monitor` when no event has arrived in the last window."""

import asyncio
from datetime import timedelta

import pytest

from mtfed.data.meds.reader import MedsReader
from mtfed.model.inference.input_drift import find_last_time
from mtfed.protocol.errors import DataError
from tests.data.standard_records import ADMISSION, DATA_END, ImportTarget
from tests.site.test_export import wait_for_retention
from tests.site.test_monitoring import END_TIME, write_admissions
from tests.support.commands import invoke_command

FINDING_STATUS = 3


@pytest.mark.parametrize(("days", "window"), [(40, "30d"), (30, "30d"), (40, "2d")])
async def test_a_feed_that_has_stopped_is_a_finding(start_federation, tmp_path, days, window):
    write_admissions(tmp_path / "alpha-data")
    federation = await start_federation(last_version=2)
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 2)
    await federation.stop_site(state)
    options = (
        "--state-directory",
        state.directory,
        "--window",
        window,
        "--until",
        (END_TIME + timedelta(days=days)).date(),
    )
    try:
        outcome = (await asyncio.to_thread(invoke_command, "site", "monitor", *options)).exit_code
    except DataError as error:
        outcome = error
    assert outcome == FINDING_STATUS


@pytest.mark.parametrize("cells", ["OUTPATIENT_VISIT,cancelled", "MEDS_DEATH,"])
def test_neither_an_excluded_row_nor_a_death_ends_the_last_window(tmp_path, cells):
    target = ImportTarget(tmp_path)
    target.import_text(f"subject_id,time,code,status\n1,{ADMISSION},HR,final\n1,{DATA_END},{cells}\n")
    assert find_last_time(MedsReader(target.directory)) == ADMISSION
