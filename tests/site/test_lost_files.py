"""A site whose files are deleted, replaced, damaged or unwritable, above all while it runs."""

import contextlib
import shutil
import socket
import threading

import pytest
from msgspec.structs import replace

from mtfed.protocol.base import encode
from mtfed.protocol.configuration import format_toml
from mtfed.protocol.errors import ConfigurationError, FormatError, StorageError
from mtfed.site.client import connect_site
from mtfed.site.commands.data_check import check_data
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings, Policy
from mtfed.site.state import AcceptedEpoch, Identity, SiteTrust, read_file
from mtfed.site.versions.retained import RetainedVersion
from mtfed.site.versions.store import InstalledVersion, read_installed_version
from mtfed.storage.blobs import BlobStore
from mtfed.storage.files import lock_directory
from tests.site.federation import wait_for_installation, wait_until
from tests.site.test_export import check_export, wait_for_retention
from tests.site.test_privacy import set_policy
from tests.site.test_privacy_budget import run_until_version


def flip_bit(path, pattern):
    """Flip the lowest bit of the last byte of `pattern`, so that the file still decodes."""
    data = bytearray(path.read_bytes())
    data[data.index(pattern) + len(pattern) - 1] ^= 1
    path.write_bytes(data)


@pytest.mark.parametrize("name", ["models", "retained"])
async def test_a_running_site_fills_a_deleted_directory_again(start_federation, name):
    federation = await start_federation(last_version=2)
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_retention(site, "installed", 2)
    await federation.admin.set_tag("clinical", 1)
    await wait_for_retention(site, "tagged", 1)
    (site.directory / name).rename(federation.directory / "deleted")
    await wait_for_retention(site, "installed", 2)
    await wait_for_retention(site, "tagged", 1)
    assert await check_export(federation, site, tag="clinical") == 1
    await federation.apply_settings(last_version=4)
    await wait_for_retention(site, "installed", 4)
    assert await check_export(federation, site) == 4


async def test_the_last_version_is_exported_once_the_disk_has_room(start_federation, monkeypatch):
    federation = await start_federation()
    site = await federation.enroll_site()
    put_blob, failed_versions = BlobStore.put_blob, []

    def fail_at_site(store, key, data):
        if store.get_path(key).is_relative_to(site.directory):
            failed_versions.append(key.round_number)
            raise StorageError("No space left on device")
        put_blob(store, key, data)

    with monkeypatch.context() as patch:
        patch.setattr(BlobStore, "put_blob", fail_at_site)
        federation.start_site(site)
        await wait_until(lambda: 1 in failed_versions)
    await wait_for_retention(site, "installed", 1)
    assert await check_export(federation, site) == 1


async def test_no_flipped_bit_of_a_state_file_is_trusted(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_retention(site, "installed", 1)
    await federation.stop_site(site)
    copy = federation.directory / "copy"
    for path, value_type in (
        (site.epoch_path, AcceptedEpoch),
        (site.identity_path, Identity),
        (site.trust_path, SiteTrust),
        (site.installed_version_path, InstalledVersion),
    ):
        data = path.read_bytes()
        for index in range(8 * len(data)):
            damaged = bytearray(data)
            damaged[index // 8] ^= 1 << index % 8
            copy.write_bytes(damaged)
            with pytest.raises(FormatError, match="corrupt"):
                read_file(copy, value_type)


@pytest.mark.parametrize("fault", ["flipped", "deleted", "outdated"])
async def test_a_faulty_version_file_neither_stops_a_site_nor_lowers_its_version(start_federation, fault):
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_retention(site, "installed", 1)
    path, outdated = site.installed_version_path, site.installed_version_path.read_bytes()
    await federation.apply_settings(last_version=2)
    await wait_for_retention(site, "installed", 2)
    await federation.stop_site(site)
    expected = read_installed_version(site, 1).record
    if fault == "flipped":
        digits = next(index for index, digit in enumerate(expected.manifest_hash) if digit.isdigit())
        flip_bit(path, b"manifest_hash\xd9\x40" + expected.manifest_hash[: digits + 1].encode())
    elif fault == "deleted":
        path.unlink()
    else:
        path.write_bytes(outdated)
    assert read_installed_version(site, 1).record == expected
    federation.start_site(site)
    await federation.apply_settings(last_version=3)
    await wait_for_installation(site, 3)


async def test_the_files_of_an_earlier_release_get_a_checksum(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    site.epoch_path.write_bytes(encode(AcceptedEpoch(format_version=1, epoch=1)))
    federation.start_site(site)
    await wait_for_installation(site, 1)
    await federation.stop_site(site)
    site.epoch_path.write_bytes(site.epoch_path.read_bytes().replace(b"epoch\x01", b"epoch\x03"))
    with pytest.raises(FormatError, match="corrupt"):
        site.read_epoch()


async def test_a_new_enrollment_repairs_a_corrupt_identity(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    flip_bit(site.identity_path, site.read_identity().credentials[0].private_key)
    flip_bit(site.epoch_path, b"epoch\x01")
    with pytest.raises(FormatError, match=r"identity\.msgpack is corrupt.*new invitation"):
        site.read_identity()
    await enroll_site(await federation.admin.invite_site("alpha"), state_directory=site.directory)
    federation.start_site(site)
    await wait_for_installation(site, 1)


async def test_an_export_never_returns_to_an_older_version(start_federation):
    """The site retains the tagged version 3, but is stopped before it has retained it as its own."""
    federation = await start_federation()
    site = await federation.enroll_site()
    federation.start_site(site)
    await wait_for_retention(site, "installed", 1)
    old_directory = RetainedVersion(site, "installed", 1, 1).directory
    shutil.copytree(old_directory, federation.directory / "copy")
    await federation.apply_settings(last_version=3)
    await wait_for_retention(site, "installed", 3)
    await federation.admin.set_tag("clinical", 3)
    await wait_for_retention(site, "tagged", 3)
    await federation.stop_site(site)
    shutil.rmtree(old_directory.parent)
    shutil.copytree(federation.directory / "copy", old_directory)
    first_version = await check_export(federation, site)
    shutil.rmtree(site.retained_directory / "tagged")  # As after `admin untag`.
    assert await check_export(federation, site) >= first_version


async def test_a_site_retains_each_version_of_a_fast_run(start_federation):
    """A manifest of 200 tasks has the size of one of 240 sites."""
    tasks = {f"task_{index}_{'x' * 50}": {"type": "binary"} for index in range(200)}
    federation = await start_federation(tasks=tasks | {"sepsis": {"type": "binary", "quorum": 1}})
    site = await federation.enroll_site()
    federation.start_site(site)
    await federation.apply_settings(last_version=30)
    await wait_for_installation(site, 30)
    await wait_until(RetainedVersion(site, "installed", 1, 30).read_record, timeout_seconds=30)
    await federation.stop_site(site)
    assert await check_export(federation, site) == 30


async def test_a_site_starts_while_its_status_is_read(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    with contextlib.ExitStack() as stack:
        stack.enter_context(lock_directory(site.directory))  # As `site status` does for a moment.
        threading.Timer(0.2, stack.pop_all().close).start()
    federation.start_site(site)
    await federation.wait_for_version(1)
    assert await federation.list_contributors(1) == ["alpha"]


@pytest.mark.parametrize("is_edited", [False, True])
async def test_an_enrollment_after_the_loss_of_site_toml_keeps_the_policy(start_federation, is_edited):
    federation = await start_federation()
    settings = {"allowed_tasks": ("sepsis",), "reports_metrics": False, "class_minimum_scope": "site"}
    site = await federation.enroll_site(policy=Policy() if is_edited else Policy(**settings))
    if is_edited:
        set_policy(site, **settings)
        await run_until_version(federation, site, 1)
    site.configuration_path.unlink()
    shutil.rmtree(site.identity_path.parent)
    await federation.enroll_site()
    assert site.read_configuration().policy == Policy(**settings)
    await run_until_version(federation, site, 2)
    assert list((await federation.admin.get_manifest(2)).list_applied_tasks("alpha")) == ["sepsis"]


async def test_an_enrollment_does_not_replace_a_lost_policy_by_the_default(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(allowed_tasks=("sepsis",)))
    site.configuration_path.unlink()
    site.policy_copy_path.write_bytes(b"corrupt")
    with pytest.raises(ConfigurationError, match="has lost its policy"):
        await federation.enroll_site()
    site.configuration_path.write_text('data_directory = "."\n[policy]\nallowed_tasks = ["sepsis"]\n')
    await federation.enroll_site()
    assert site.read_configuration().policy.allowed_tasks == ("sepsis",)


async def test_an_enrollment_keeps_the_policy_that_site_check_has_read(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    set_policy(site, allowed_tasks=("sepsis",))
    async with connect_site(site) as client:
        list(check_data(site, await client.get_federation()))
    site.configuration_path.unlink()
    await federation.enroll_site()
    assert site.read_configuration().policy.allowed_tasks == ("sepsis",)


async def test_a_disconnected_site_copies_an_edited_policy(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    with socket.socket() as closed_proxy:
        closed_proxy.bind(("127.0.0.1", 0))
        network = NetworkSettings(proxy=f"http://127.0.0.1:{closed_proxy.getsockname()[1]}")
        site.configuration_path.write_bytes(format_toml(replace(site.read_configuration(), network=network)))
        federation.start_site(site)
        await wait_until(site.activity_path.exists)
        set_policy(site, allowed_tasks=("sepsis",))
        await wait_until(lambda: site.read_policy_copy().allowed_tasks == ("sepsis",), timeout_seconds=30)
