"""A site downloads no weights that it has held, and a cycle waits for a download that a head needs."""

import asyncio
import shutil

import pytest
from msgspec.structs import replace

from mtfed.admin.audit import audit_federation
from mtfed.codec import hash_model
from mtfed.protocol.cluster import ReplicaPaths
from mtfed.site.versions.retained import read_retained_version
from mtfed.storage.blobs import get_blob_path
from mtfed.storage.records import get_snapshot_key
from tests.admin.commands import run_command
from tests.site.encoders import WIDTH_VARIABLE
from tests.site.federation import CODES, list_installations, wait_for_installation, wait_until
from tests.site.test_export import wait_for_retention
from tests.site.test_versions import DIRECT

ENCODER = "tests.site.encoders:create_configurable"


@pytest.fixture(autouse=True)
def set_encoder_width(monkeypatch):
    """The weights then take about 400 kB."""
    monkeypatch.setenv(WIDTH_VARIABLE, "300")


def list_downloads(federation, suffix):
    return [item.path for item in federation.proxy.exchanges if item.path.endswith(suffix)]


async def get_snapshot_path(federation, version):
    key = get_snapshot_key(await federation.admin.get_version(version))
    return get_blob_path(ReplicaPaths(federation.directory / "replica").blob_directory, key)


async def restart_challenger(federation, site, name):
    """Forget a site that never ran. Return the record of the restart, once `site` has installed it."""
    await federation.enroll_site(name)
    await federation.admin.revoke_site(name, forgets=True)
    version = (await federation.admin.get_latest()).version + 1
    await federation.apply_settings(last_version=version)
    await wait_for_installation(site, version)
    record = await federation.admin.get_version(version)
    assert record.step_size > 0.99 * (await federation.admin.get_version(0)).snapshot_size
    return record


async def reverse_features(federation):
    version = (await federation.admin.get_latest()).version + 1
    path = federation.directory / "features.csv"
    header, *lines = path.read_text().splitlines()
    path.write_text("\n".join([header, *reversed(lines), f"{CODES[0]}_{version},0,1", ""]))
    options = ("--admin-directory", federation.directory / "admin")
    await run_command("admin", "apply", federation.directory / "federation.toml", *options)
    await federation.wait_for_version(version)


@pytest.mark.parametrize("is_migrated", [False, True])
async def test_a_restart_downloads_no_initial_weights(start_federation, is_migrated):
    federation = await start_federation(encoder=ENCODER)
    federation.start_site(site := await federation.enroll_site())
    await wait_for_installation(site, 1)
    await federation.stop_site(site)
    if is_migrated:
        await reverse_features(federation)
    federation.start_site(site)
    for name in ("beta", "gamma"):
        record = await restart_challenger(federation, site, name)
        assert list_downloads(federation, f"/{record.version}/step") == []
    assert len(list_downloads(federation, "/snapshot")) == 1
    assert (await audit_federation(federation.admin)).violations == ()


@pytest.mark.parametrize("damage", ["deleted", "corrupt"])
async def test_a_site_without_the_initial_weights_downloads_them_once(start_federation, damage):
    federation = await start_federation(encoder=ENCODER)
    federation.start_site(site := await federation.enroll_site())
    await wait_for_installation(site, 1)
    for path in (directory := site.directory / "initial").glob("*"):
        path.write_bytes(path.read_bytes()[:-4] + bytes(4))
    if damage == "deleted":
        shutil.rmtree(directory, ignore_errors=True)
    records = [await restart_challenger(federation, site, name) for name in ("beta", "gamma")]
    await reverse_features(federation)
    records.append(await restart_challenger(federation, site, "delta"))
    assert [len(list_downloads(federation, f"/{record.version}/step")) for record in records] == [1, 0, 0]


@pytest.mark.usefixtures("endless_cycle")
async def test_a_snapshot_that_skips_a_migration_leaves_the_initial_weights_usable(start_federation):
    federation = await start_federation(encoder=ENCODER, codec={"downlink_bits": 32})
    federation.start_site(await federation.enroll_site("steady", network=DIRECT))
    federation.start_site(site := await federation.enroll_site(tasks=()))
    await wait_for_installation(site, 1)
    await federation.stop_site(site)
    await reverse_features(federation)
    await federation.apply_settings(last_version=17)
    await federation.wait_for_version(17)
    await wait_until((await get_snapshot_path(federation, 16)).exists)
    federation.start_site(site)
    await wait_for_installation(site, 17)
    assert list_downloads(federation, "/16/snapshot")
    await restart_challenger(federation, site, "beta")
    assert list_downloads(federation, "/18/step") == []


async def test_a_replica_keeps_a_snapshot_that_a_site_is_downloading(start_federation):
    federation = await start_federation(encoder=ENCODER, codec={"downlink_bits": 32}, last_version=17)
    federation.start_site(await federation.enroll_site("steady", network=DIRECT))
    await federation.wait_for_version(17)
    await wait_until((await get_snapshot_path(federation, 16)).exists)
    statuses = []

    async def delay_third_segment(exchange, forward):
        if not exchange.path.endswith("/16/snapshot"):
            return await forward()
        if len(statuses) == 2:
            await federation.apply_settings(last_version=50)
            await wait_for_installation(next(iter(federation.site_tasks)), 50)
        statuses.append((response := await forward()).status)
        return response

    federation.proxy.intercept = delay_third_segment
    network = replace(federation.network, maximum_kilobits_per_second=500)
    federation.start_site(late := await federation.enroll_site("late", tasks=(), network=network))
    await wait_until(lambda: len(statuses) > 2 or list_installations(late), timeout_seconds=300)
    assert len(statuses) > 2 and set(statuses) == {206}


@pytest.mark.parametrize("has_challenger", [False, True])
async def test_a_tag_of_a_held_model_downloads_no_weights(start_federation, has_challenger):
    federation = await start_federation(encoder=ENCODER, last_version=10**9)
    federation.start_site(site := await federation.enroll_site())

    async def has_converged():
        cycle = (await federation.admin.get_status()).cycle
        return cycle and cycle.state == "converged"

    await wait_until(has_converged, timeout_seconds=300)
    await federation.admin.pause_training()
    tagged = await federation.admin.get_latest()
    await federation.apply_settings(last_version=tagged.version + 3)
    await federation.admin.resume_training()
    await wait_for_installation(site, tagged.version + 3)
    if has_challenger:
        await restart_challenger(federation, site, "beta")
    federation.proxy.exchanges.clear()
    await federation.admin.set_tag("candidate", tagged.version)
    await wait_for_retention(site, "tagged", tagged.version)
    assert hash_model(read_retained_version(site, tag="candidate")[2]) == tagged.model_hash
    assert list_downloads(federation, ("/snapshot", "/step")) == []


async def test_a_tag_of_an_early_version_starts_from_the_held_initial_weights(start_federation):
    federation = await start_federation(encoder=ENCODER, last_version=3)
    federation.start_site(site := await federation.enroll_site())
    await wait_for_installation(site, 3)
    await federation.admin.set_tag("early", 1)
    await wait_for_retention(site, "tagged", 1)
    assert len(list_downloads(federation, "/snapshot")) == 1


@pytest.mark.parametrize("pace", ["continuous", "fixed"])
async def test_the_first_round_waits_for_the_only_site_of_a_task_to_download(start_federation, pace):
    federation = await start_federation(encoder=ENCODER, pace=pace, round_seconds=20)
    await federation.admin.pause_training()
    federation.start_site(fast := await federation.enroll_site("fast", tasks=("mortality",)))
    await wait_for_installation(fast, 0)
    is_downloading, is_released = asyncio.Event(), asyncio.Event()

    async def trickle_snapshot(exchange, forward):
        """Answer each request with one more byte, so that the download advances."""
        if exchange.path.endswith("/snapshot") and not is_released.is_set():
            is_downloading.set()
            await asyncio.sleep(1)
            offset = int(exchange.headers.get("Range", "bytes=0-").removeprefix("bytes=").split("-")[0])
            exchange.headers["Range"] = f"bytes={offset}-{offset + 1}"
        return await forward()

    async def is_overdue():
        status = await federation.admin.get_status()
        current = status.current_round
        return status.latest.version or (current and current.is_extended and current.receipt_count)

    federation.proxy.intercept = trickle_snapshot
    federation.start_site(await federation.enroll_site("slow", tasks=("sepsis",), registers_tasks=True))
    await is_downloading.wait()
    await federation.admin.resume_training()
    await wait_until(is_overdue)
    is_released.set()
    await federation.wait_for_version(1)
    assert await federation.list_contributors(1) == ["fast", "slow"]
