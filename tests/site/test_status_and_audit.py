"""What `mtfed site status` and `mtfed site audit` say is true."""

import asyncio
import os
import shutil

import pytest
from polars.exceptions import PanicException

from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.errors import RefusalReason
from mtfed.protocol.site_api import DeclineReason, OutcomeResponse
from mtfed.site.activity import RoundActivity, read_activity
from mtfed.site.commands.audit import audit_site
from mtfed.site.commands.enrollment import accept_epoch
from mtfed.site.commands.status import explain_round, get_site_status
from mtfed.site.egress_log import FILE_NAME, EgressLog, read_records
from mtfed.site.records import ResponseRecord
from mtfed.site.rounds.declines import DeclineError, translate_errors
from tests.site.federation import cancel_task, wait_until
from tests.site.test_privacy_budget import run_until_version
from tests.support.commands import invoke_successfully


def test_every_refusal_has_an_explanation_of_its_own():
    entry = RoundActivity(epoch=1, round_number=1, result="acknowledged", detail="", unix_time=0)
    outcomes = [OutcomeResponse(state="refused", receipt=None, refusal_reason=item) for item in RefusalReason]
    explanations = {explain_round(entry, outcome).explanation for outcome in outcomes}
    assert len(explanations) == len(RefusalReason) and not any("None" in text for text in explanations)


@pytest.mark.parametrize(
    "phrase", ["Bad Gateway", os.fsdecode("网关错误".encode("gbk"))], ids=["ascii", "gbk"]
)
async def test_a_running_site_reports_a_failing_proxy_and_recovers(start_federation, phrase):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.proxy.tunnel_status = f"502 {phrase}"
    task = federation.start_site(site)
    await wait_until(lambda: task.done() or read_activity(site).blocking_error)
    assert not task.done() and "502" in read_activity(site).blocking_error
    federation.proxy.tunnel_status = "200 Connection established"
    await federation.wait_for_version(1)
    await wait_until(lambda: read_activity(site).blocking_error is None)


async def test_a_damaged_file_whose_name_is_not_utf8_is_reported(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    path = federation.directory / "alpha-data/data" / os.fsdecode("检验.parquet".encode("gbk"))
    path.write_bytes(b"PAR1")
    task = federation.start_site(site)
    await wait_until(lambda: task.done() or read_activity(site).blocking_error)
    assert not task.done() and ".parquet" in read_activity(site).blocking_error
    path.unlink()
    await federation.wait_for_version(1)


@pytest.mark.parametrize("error_type", [PanicException, SystemExit])
def test_a_panic_or_an_exit_of_a_library_declines_the_round(error_type):
    with (
        pytest.raises(BaseException, match="out of range") as caught,
        translate_errors(DeclineReason.DATA_ERROR),
    ):
        raise error_type("out of range")
    assert caught.type is DeclineError


async def test_the_status_names_an_invalid_configuration(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    await run_until_version(federation, site, 1)
    site.configuration_path.write_text("[policy")
    status = await get_site_status(site.directory)
    assert status.installed_version == 1 and "site.toml" in status.blocking_error


@pytest.mark.parametrize("lost_part", ["state", "log"])
async def test_the_audit_names_the_versions_that_a_new_log_covers(start_federation, lost_part):
    federation = await start_federation()
    site = await federation.enroll_site()
    await run_until_version(federation, site, 3)
    if lost_part == "state":
        shutil.rmtree(site.directory)
        await federation.enroll_site()
    else:
        (site.directory / FILE_NAME).unlink()
    arguments = ("site", "audit", "--state-directory", site.directory)
    output = (await asyncio.to_thread(invoke_successfully, *arguments)).stdout
    assert "No version was checked" in output and "agree" not in output

    await run_until_version(federation, site, 5)
    report = await audit_site(site.directory)
    assert (report.first_version, report.included_versions, report.discrepancies) == (4, (4, 5), ())
    report = await audit_site(site.directory, first_version=1)
    assert (report.uncovered_versions, report.discrepancies) == ((1, 2, 3), ())


async def test_the_audit_covers_a_new_epoch_below_the_start_of_the_log(start_federation, tmp_path):
    federation = await start_federation()
    site = await federation.enroll_site()
    await run_until_version(federation, site, 1)
    await create_backup(federation.admin, tmp_path / "backup")
    await run_until_version(federation, site, 4)
    (site.directory / FILE_NAME).unlink()
    await run_until_version(federation, site, 5)
    await cancel_task(federation.replica_task)
    await restore_cluster(open_backup(tmp_path / "backup"), tmp_path / "admin", tmp_path / "restored")
    replica = asyncio.create_task(run_replica(tmp_path / "restored" / "replica"))
    try:
        await federation.admin.resume_training()
        await accept_epoch(site.directory, 2)
        federation.start_site(site)
        await federation.apply_settings(last_version=3)
        await federation.wait_for_version(3)
        await federation.stop_site(site)
        digest = (await federation.admin.get_manifest(2)).updates[0].receipt.digest
        lines = (site.directory / FILE_NAME).read_text().splitlines(keepends=True)
        (site.directory / FILE_NAME).write_text("".join(line for line in lines if digest not in line))
        report = await audit_site(site.directory)
        assert (report.first_version, report.included_versions) == (2, (2, 3))
        assert [text.split(" lists")[0] for text in report.discrepancies] == ["version 2"]
    finally:
        await cancel_task(replica)


def test_a_rotation_hides_no_record_from_a_reader(tmp_path):
    log = EgressLog(tmp_path, site_id="alpha", maximum_size=8000)
    for index in range(12):
        log.append_record(ResponseRecord, request_id=str(index), outcome="ok")
    records = read_records(tmp_path)
    indexes = [int(next(records).request_id)]
    for index in range(12, 24):
        log.append_record(ResponseRecord, request_id=str(index), outcome="ok")
    indexes += [int(record.request_id) for record in records]
    assert len(indexes) >= 10 and indexes == list(range(len(indexes)))
