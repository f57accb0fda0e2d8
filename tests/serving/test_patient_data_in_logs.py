"""Text that may quote a patient reaches neither a log nor another caller. All are real processes."""

import asyncio
import json
import subprocess
import sys
from pathlib import Path

import polars as pl
import pytest

from mtfed.site.activity import read_activity
from tests.serving.servers import run_server
from tests.serving.test_one_patient import FEDERATION as FEDERATION_TEMPLATE
from tests.serving.test_one_patient import OPTIONS, REQUEST, STATE, run_command, run_site, write_text
from tests.serving.test_one_patient import coordinator as coordinator
from tests.site.federation import wait_until
from tests.site.test_export import wait_for_retention

SUBJECT_ID = 880417263
BODY = json.dumps({"subject_id": SUBJECT_ID, "prediction_time": "2027-01-10T08:00:00", "events": []})


@pytest.mark.parametrize("header", ["Transfer-Encoding: chunked", "Content-Length: 1"])
async def test_a_request_with_wrong_framing_is_not_logged(trained_exports, tmp_path, header):
    async with run_server(tmp_path / "log", trained_exports[0]) as server:
        reader, writer = await asyncio.open_connection("127.0.0.1", server.read_port())
        writer.write(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
        await reader.readuntil(b"ok\n")
        writer.write(f"POST /v1/score HTTP/1.1\r\nHost: localhost\r\n{header}\r\n\r\n{BODY}\r\n\r\n".encode())
        assert b" 400 " in await reader.read()
        writer.close()
    assert "aiohttp.server" in (log := server.log_path.read_text()) and str(SUBJECT_ID) not in log


async def test_a_defect_of_the_sites_data_is_named_only_by_its_commands(coordinator):
    async with run_server(Path("serve.log"), *OPTIONS) as server:
        await server.wait_for_version(4)
        async with run_site():
            await run_command("admin", "tag", "clinical", 2, "--move")
            await server.wait_for_version(2)
            splits = pl.read_parquet(path := Path("meds/metadata/subject_splits.parquet"))
            conflict = pl.DataFrame({"subject_id": SUBJECT_ID, "split": ["train", "held_out"]})
            pl.concat([splits, conflict], how="vertical_relaxed").write_parquet(path)
            await run_command("admin", "tag", "clinical", 4, "--move")
            await wait_for_retention(STATE, "tagged", 4)
            await server.wait_for_warning("cannot switch")
            write_text("federation.toml", FEDERATION_TEMPLATE.format(6))
            await run_command("admin", "apply", "federation.toml")
            await wait_until(
                lambda: any(str(SUBJECT_ID) in item.detail for item in read_activity(STATE).rounds)
            )
        answer = json.dumps(await server.score_patient(REQUEST))
    for text in (answer, server.log_path.read_text(), Path("site.log").read_text()):
        assert str(SUBJECT_ID) not in text and "`mtfed site " in text


def test_no_unexpected_error_or_warning_is_logged_with_its_text():
    program = """
import asyncio, logging, sys, warnings
from mtfed.protocol.errors import ConfigurationError, DataError, DataWarning
from mtfed.site.logs import configure_local_logging

async def raise_error():
    try:
        raise KeyError(sys.argv[1])
    except KeyError as error:
        raise ExceptionGroup("group", [DataError(sys.argv[1])]) from error

async def lose_error():
    asyncio.create_task(raise_error())
    await asyncio.sleep(0.01)

configure_local_logging()
logging.warning("%s and %s", DataError(sys.argv[1]), ConfigurationError("an invalid option"))
warnings.warn(sys.argv[1], DataWarning)
asyncio.run(lose_error())
asyncio.run(raise_error())
"""
    result = subprocess.run([sys.executable, "-c", program, str(SUBJECT_ID)], capture_output=True, text=True)
    assert len(list(map(json.loads, result.stderr.splitlines()))) == 4
    assert str(SUBJECT_ID) not in result.stderr
    for text in ("an invalid option", "DataError", "DataWarning", "KeyError", "in raise_error"):
        assert text in result.stderr
