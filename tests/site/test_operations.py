"""The commands of hospital IT, and the environments that they meet."""

import asyncio
import base64
import json
import subprocess
import sys

import msgspec
import pytest

from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.protocol import site_api
from mtfed.protocol.base import decode
from mtfed.protocol.endpoint import PROTOCOL_HEADER, PROTOCOL_VERSION
from mtfed.protocol.errors import ConfigurationError, UnavailableError
from mtfed.protocol.site_api import DeclineReason, DeclineRequest
from mtfed.site.activity import read_activity
from mtfed.site.commands.check import check_site
from mtfed.site.commands.enrollment import accept_epoch
from mtfed.site.commands.status import get_site_status
from mtfed.site.configuration import NetworkSettings, Policy
from mtfed.site.egress_log import FILE_NAME
from mtfed.site.state import SiteState
from tests.site.encoders import WIDTH_VARIABLE
from tests.site.federation import (
    cancel_task,
    decode_piece,
    list_installations,
    wait_for_installation,
    wait_until,
    write_dataset,
)
from tests.site.inspecting_proxy import AUTHORITY_NAME

SITE_WITH_WRONG_CLOCK = """
import time
from mtfed.cli.main import main
from mtfed.runtime.failpoints import Failpoint, install_hook

offsets, get_time = [600], time.time
time.time = lambda: get_time() + sum(offsets)
install_hook(lambda step, _: offsets.append(-3600) if step == Failpoint.SITE_TRAINED else None)
main()
"""


async def start_command(*arguments, program=("-m", "mtfed")):
    return await asyncio.create_subprocess_exec(
        sys.executable, *program, "site", *arguments, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )


async def run_command(*arguments, **options):
    process = await start_command(*arguments, **options)
    output, _ = await process.communicate()
    return process.returncode, output.decode()


async def list_failed_checks(site):
    return [result async for result in check_site(site.directory) if result.status != "ok"]


async def test_the_commands_take_a_site_through_a_tls_inspecting_proxy(
    start_federation, tmp_path, monkeypatch
):
    federation = await start_federation()
    (tmp_path / "invitation.json").write_bytes(
        msgspec.json.encode(await federation.admin.invite_site("[st] mary"))
    )
    write_dataset(tmp_path / "data")
    for name in ("no_proxy", "NO_PROXY", "https_proxy"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("HTTPS_PROXY", federation.proxy.url.replace("//", "//it:s3cret%21@"))
    monkeypatch.setenv("MTFED_STATE_DIRECTORY", str(tmp_path / "state"))
    enroll = ("enroll", tmp_path / "invitation.json", "--data-directory", tmp_path / "data")

    exit_code, output = await run_command(*enroll)
    assert exit_code == 1 and "mtfed site check" in output and "Traceback" not in output
    exit_code, output = await run_command("check")
    assert exit_code == 1 and AUTHORITY_NAME in output and "ca_certificate" in output
    assert "s3cret" not in output and federation.proxy.exchanges == []

    exit_code, output = await run_command(*enroll, "--ca-certificate", federation.proxy.ca_certificate)
    assert exit_code == 0 and "Enrolled [st] mary" in output
    site = SiteState(tmp_path / "state")
    federation.start_site(site)
    await wait_for_installation(site, 1)
    check, status, dry_run, audit = await asyncio.gather(
        run_command("check", "--json"), run_command("status"), run_command("dry-run"), run_command("audit")
    )
    assert [check[0], status[0], dry_run[0], audit[0]] == [0, 0, 0, 0]
    expected_names = {"dns", "proxy", "tls", "identity", "clock", "versions", "link", "disk", "data", "model"}
    assert {result["name"] for result in json.loads(check[1])} == expected_names
    assert "[st] mary is running" in status[1] and "in version 1: encoder, mortality, sepsis" in status[1]
    assert "subject_count" in dry_run[1] and "agree" in audit[1]
    assert all(base64.b64encode(b"it:s3cret!") in request for request in federation.proxy.tunnel_requests)
    assert "s3cret" not in (site.directory / FILE_NAME).read_text()


async def test_a_site_with_a_wrong_clock_that_steps_takes_part_and_is_told(start_federation):
    federation = await start_federation(last_version=2)
    site = await federation.enroll_site()
    options = {"program": ("-c", SITE_WITH_WRONG_CLOCK)}
    process = await start_command("run", "--state-directory", site.directory, **options)
    try:
        exit_code, output = await run_command(
            "check", "--json", "--state-directory", site.directory, **options
        )
        await wait_for_installation(site, 2)
    finally:
        process.terminate()
        log, _ = await process.communicate()

    (clock,) = (result for result in json.loads(output) if result["name"] == "clock")
    assert (exit_code, clock["status"]) == (0, "warning")
    assert 600 <= int(clock["detail"].split()[0]) < 660 and "ahead" in clock["detail"]
    assert (await federation.admin.get_manifest(2)).round_number == 2
    assert "round 1 acknowledged" in "".join(json.loads(line)["message"] for line in log.splitlines())


async def test_another_protocol_version_is_refused_with_both_values(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()

    async def change_version(exchange, forward):
        exchange.headers[PROTOCOL_HEADER] = "77"
        return await forward()

    federation.proxy.intercept = change_version
    federation.start_site(site)
    blocking_error = await wait_until(lambda: read_activity(site).blocking_error)
    (result,) = await list_failed_checks(site)
    assert "77" in blocking_error and f"the coordinator has {PROTOCOL_VERSION}" in blocking_error
    assert (result.name, result.detail) == ("versions", blocking_error) and federation.list_pieces() == []


async def test_another_tensor_layout_is_declined_with_both_shapes(start_federation, monkeypatch):
    federation = await start_federation(encoder="tests.site.encoders:create_configurable")
    site = await federation.enroll_site(registers_tasks=True)
    monkeypatch.setenv(WIDTH_VARIABLE, "23")
    federation.start_site(site)
    declines = await wait_until(lambda: federation.proxy.select_exchanges(site_api.DECLINE.path))

    assert decode(declines[0].body, DeclineRequest).reason == DeclineReason.MODEL_MISMATCH
    (result,) = (result for result in await list_failed_checks(site) if result.status == "failed")
    assert result.name == "model" and "23" in result.detail and "16" in result.detail
    status = await get_site_status(site.directory)
    assert status.rounds[0].inclusion == "no" and result.detail in status.rounds[0].explanation


async def test_check_names_each_failure_and_its_fix(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(
        policy=Policy(minimum_subject_count=10_000, allowed_tasks=("sepsis", "Mortality"))
    )
    failed_checks = await list_failed_checks(site)
    assert all(result.fix for result in failed_checks)
    details = " ".join(result.detail for result in failed_checks)
    assert "task sepsis is left out" in details and "minimum_subject_count is 10000" in details
    assert "names Mortality" in details
    write_dataset(site.read_configuration().data_directory, scale=1000)
    (result,) = await list_failed_checks(site)
    assert result.status == "failed" and "creatinine" in result.detail

    await federation.admin.revoke_site("alpha")
    (result,) = await list_failed_checks(site)
    assert result.name == "identity" and "new invitation" in result.fix

    closed_port_url = f"http://127.0.0.1:{federation.address.port + 3}"
    with pytest.raises(UnavailableError):
        await federation.enroll_site(network=NetworkSettings(proxy=closed_port_url))
    assert {(result.name, result.status) for result in await list_failed_checks(site)} == {
        ("proxy", "failed")
    }


@pytest.mark.parametrize(
    "proxy", ["socks5://it:s3cret@host:1080", "http://it:s3cret#1@host:3128", "http://["]
)
async def test_an_invalid_proxy_is_refused_without_showing_its_password(start_federation, proxy):
    federation = await start_federation()
    with pytest.raises(ConfigurationError, match="must have the form") as refusal:
        await federation.enroll_site(network=NetworkSettings(proxy=proxy))
    assert "s3cret" not in str(refusal.value)


async def test_a_proxy_that_refuses_the_tunnel_is_named_without_its_password(start_federation):
    federation = await start_federation()
    federation.proxy.tunnel_status = "407 Proxy Authentication Required"
    network = msgspec.structs.replace(
        federation.network, proxy=federation.proxy.url.replace("//", "//it:s3cret@")
    )
    with pytest.raises(UnavailableError, match="407") as failure:
        await federation.enroll_site(network=network)
    site = SiteState(federation.directory / "alpha")
    failed_checks = await list_failed_checks(site)

    assert (
        all(result.name == "proxy" and "407" in result.detail for result in failed_checks) and failed_checks
    )
    assert "s3cret" not in f"{failure.value}{failed_checks}{(site.directory / FILE_NAME).read_text()}"


async def test_status_says_why_an_update_did_not_count(start_federation):
    tasks = {"mortality": {"type": "binary", "quorum": 1}, "sepsis": {"type": "binary", "quorum": 2}}
    federation = await start_federation(tasks=tasks, minimum_site_count=2, round_seconds=4)
    slow = await federation.enroll_site("alpha", registers_tasks=True)
    on_time = await federation.enroll_site("beta", network=NetworkSettings(proxy=""), registers_tasks=True)

    async def delay_upload_past_commit(exchange, forward):
        if decode_piece(exchange):
            await federation.wait_for_version(1)
        return await forward()

    federation.proxy.intercept = delay_upload_past_commit
    federation.start_site(slow)
    await wait_until(federation.list_pieces)
    federation.start_site(on_time)
    await wait_until(lambda: read_activity(slow).rounds and read_activity(on_time).rounds)
    await federation.wait_for_version(1)

    late = (await get_site_status(slow.directory)).rounds[0]
    assert late.inclusion == "no" and "late" in late.explanation
    included = (await get_site_status(on_time.directory)).rounds[0]
    assert included.inclusion == "yes" and included.explanation.endswith("head quorum: sepsis")

    await federation.stop_site(on_time)
    await cancel_task(federation.replica_task)
    offline = await get_site_status(on_time.directory)
    assert (offline.is_running, offline.rounds[0].inclusion) == (False, "unknown")
    assert offline.coordinator_error


async def test_a_restored_coordinator_is_followed_only_after_the_operator_accepts(start_federation, tmp_path):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_installation(site, 1)
    await create_backup(federation.admin, tmp_path / "backup")
    await federation.apply_settings(last_version=4)
    await wait_for_installation(site, 4)
    await cancel_task(federation.replica_task)
    await restore_cluster(open_backup(tmp_path / "backup"), tmp_path / "admin", tmp_path / "restored")
    replica = asyncio.create_task(run_replica(tmp_path / "restored" / "replica"))
    try:
        await wait_until(lambda: "accept-epoch 2" in (read_activity(site).blocking_error or ""))
        assert list_installations(site)[-1].version == 4
        with pytest.raises(ConfigurationError, match="the coordinator is in epoch 2"):
            await accept_epoch(site.directory, 3)

        await accept_epoch(site.directory, 2)
        await wait_until(lambda: list_installations(site)[-1].epoch == 2)
        await wait_until(lambda: read_activity(site).blocking_error is None)
        await federation.admin.resume_training()
        await federation.apply_settings(last_version=2)
        await wait_until(lambda: list_installations(site)[-1].version == 2)
        assert list_installations(site)[-1].model_hash == (await federation.admin.get_latest()).model_hash
    finally:
        await cancel_task(replica)
