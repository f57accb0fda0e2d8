"""`mtfed site monitor` when no event has arrived in the last window."""

import asyncio
from datetime import timedelta

from mtfed.protocol.errors import DataError
from tests.site.test_export import wait_for_retention
from tests.site.test_monitoring import END_TIME, write_admissions
from tests.support.commands import invoke_command
from tests.support.open_bugs import mark_open_bug

FINDING_STATUS = 3


@mark_open_bug("an empty last window is refused as a wrong --window or --until")
async def test_a_feed_that_has_stopped_is_a_finding(start_federation, tmp_path):
    write_admissions(tmp_path / "alpha-data")
    federation = await start_federation(last_version=2)
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 2)
    await federation.stop_site(state)
    options = "--state-directory", state.directory, "--until", (END_TIME + timedelta(days=40)).date()
    try:
        outcome = (await asyncio.to_thread(invoke_command, "site", "monitor", *options)).exit_code
    except DataError as error:
        outcome = error
    assert outcome == FINDING_STATUS
