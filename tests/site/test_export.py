"""`mtfed site export`, against the administrator's export of the same version."""

import asyncio

import pytest
from aiohttp import web

import mtfed
from mtfed.admin.export import export_version
from mtfed.protocol.errors import ConfigurationError, VerificationError
from mtfed.site.retained import RetainedFiles
from tests.site.federation import wait_for_installation, wait_until
from tests.support.commands import invoke_successfully


async def wait_for_retention(versions, version):
    await wait_until(lambda: versions.get_version(1, version).read_record())


async def check_export(federation, state, *, tag=None):
    """Export at the site, compare the files with the administrator's, and return the version."""
    actual, expected = federation.directory / "actual", federation.directory / "expected"
    version = await asyncio.to_thread(mtfed.export_site_version, state.directory, actual, tag=tag)
    await export_version(federation.admin, version, output_directory=expected)
    assert {path.name: path.read_bytes() for path in actual.iterdir()} == {
        path.name: path.read_bytes() for path in expected.iterdir()
    }
    return version


async def test_a_site_exports_while_it_trains(start_federation):
    federation = await start_federation(last_version=10_000)
    state = await federation.enroll()
    with pytest.raises(ConfigurationError, match="no version yet"):
        await check_export(federation, state)
    federation.start_site(state)
    version = 0
    for _ in range(3):
        await wait_for_installation(state, version + 1)
        previous_version, version = version, await check_export(federation, state)
        assert version > previous_version
    assert len(list(RetainedFiles(state).installed.directory.iterdir())) <= 2


async def test_a_missing_manifest_delays_no_round_and_leaves_the_previous_version(start_federation, tmp_path):
    federation = await start_federation()
    state = await federation.enroll()
    federation.start_site(state)
    await wait_for_retention(RetainedFiles(state).installed, 1)

    async def refuse_manifests(exchange, forward):
        return web.Response(status=503) if exchange.path.endswith("manifest") else await forward()

    federation.proxy.intercept = refuse_manifests
    await federation.apply(last_version=3)
    await wait_for_installation(state, 3)
    await federation.stop_site(state)
    log = (state.directory / "egress.jsonl").read_bytes()
    arguments = (
        "site",
        "export",
        "--state-directory",
        state.directory,
        "--output-directory",
        tmp_path / "model",
    )
    result = await asyncio.to_thread(invoke_successfully, *arguments)
    assert "Wrote version 1" in result.stdout and "installed version 3" in result.stderr
    assert (state.directory / "egress.jsonl").read_bytes() == log


@pytest.mark.parametrize("file_name", ["snapshot", "manifest.msgpack"])
async def test_a_corrupt_file_is_refused_and_replaced_at_the_next_start(start_federation, file_name):
    federation = await start_federation()
    state = await federation.enroll()
    federation.start_site(state)
    await wait_for_retention(RetainedFiles(state).installed, 1)
    await federation.stop_site(state)
    retained = RetainedFiles(state).installed.get_version(1, 1)
    record, path = retained.read_record(), retained.directory / file_name
    path.write_bytes(path.read_bytes()[::-1])
    with pytest.raises(VerificationError, match=file_name):
        await check_export(federation, state)
    federation.start_site(state)
    await wait_until(lambda: retained.matches_record(record))
    assert await check_export(federation, state) == 1
