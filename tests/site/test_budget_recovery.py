"""The privacy budget after a site's files were lost, outdated or corrupt."""

import asyncio
import contextlib
import shutil

import msgspec
import pytest
from msgspec.structs import replace

from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.protocol import site_api
from mtfed.protocol.errors import RequestError, UnavailableError
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.site.activity import read_activity
from mtfed.site.client import connect_site
from mtfed.site.commands.data_check import check_data
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import Policy
from mtfed.site.privacy_ledger import LedgerFile, reconcile_ledger
from tests.site.federation import wait_until
from tests.site.test_privacy import set_policy
from tests.site.test_privacy_budget import BUDGET, get_budget_status, run_until_version


async def fail_enrollment(federation, site):
    """Enroll with an invalid token, which the coordinator refuses."""
    invitation = replace(await federation.admin.invite_site("alpha"), token=bytes(32))
    with pytest.raises(RequestError):
        await enroll_site(
            invitation,
            state_directory=site.directory,
            data_directory=federation.directory / "alpha-data",
            network=federation.network,
        )


async def test_an_outdated_state_directory_does_not_end_a_budget(start_federation, tmp_path):
    federation = await start_federation()
    site = await federation.enroll_site()
    outdated_directory = shutil.copytree(site.directory, tmp_path / "outdated")
    set_policy(site, privacy_budget=BUDGET)
    await run_until_version(federation, site, 1)
    shutil.rmtree(site.directory)
    shutil.copytree(outdated_directory, site.directory)
    federation.proxy.exchanges.clear()
    federation.start_site(site)

    def list_registrations():
        return federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)

    await wait_until(lambda: read_activity(site).blocking_error or list_registrations())
    assert not list_registrations()


async def test_a_refused_enrollment_does_not_end_a_budget(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    await run_until_version(federation, site, 1)
    site.configuration_path.unlink()
    site.policy_copy_path.unlink()
    shutil.rmtree(site.identity_path.parent)
    await fail_enrollment(federation, site)
    await federation.enroll_site()
    federation.start_site(site)
    assert "had a privacy budget" in await wait_until(lambda: read_activity(site).blocking_error)


async def test_a_failed_enrollment_requires_no_budget_of_a_site_that_had_none(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    site.configuration_path.unlink()
    await fail_enrollment(federation, site)
    await federation.enroll_site()
    await run_until_version(federation, site, 1)
    assert await federation.list_contributors(1) == ["alpha"]


@pytest.mark.parametrize("corrupt_text", [b'"rpent_cost":0', b'"spent_cost":1'], ids=["name", "value"])
async def test_a_flipped_bit_in_the_egress_log_does_not_change_the_total(start_federation, corrupt_text):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    await run_until_version(federation, site, 1)
    expected, actual = await get_budget_status(site), None
    path = site.directory / "egress.jsonl"
    path.write_bytes(path.read_bytes().replace(b'"spent_cost":0', corrupt_text, 1))
    with contextlib.suppress(msgspec.ValidationError):
        actual = await get_budget_status(site)
    assert actual == expected


async def test_an_outdated_state_directory_does_not_deny_exact_releases(start_federation, tmp_path):
    federation = await start_federation()
    site = await federation.enroll_site()
    outdated_directory = shutil.copytree(site.directory, tmp_path / "outdated")
    await run_until_version(federation, site, 1)
    shutil.rmtree(site.directory)
    shutil.copytree(outdated_directory, site.directory)
    set_policy(site, privacy_budget=BUDGET)
    assert (await get_budget_status(site)).has_uncovered_releases


async def test_the_log_shows_a_budget_that_the_ledger_and_the_coordinator_lack(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    outdated_files = {path: path.read_bytes() for path in (site.ledger_path, site.configuration_path)}
    async with connect_site(site) as client:
        restored_federation = await client.get_federation()
    set_policy(site, privacy_budget=BUDGET)
    await run_until_version(federation, site, 1)
    expected = LedgerFile(site.ledger_path).read_record().spent_cost
    for path, contents in outdated_files.items():
        path.write_bytes(contents)
    reconcile_ledger(site, LedgerFile(site.ledger_path), restored_federation)
    assert LedgerFile(site.ledger_path).read_record().spent_cost == expected > 0


async def test_site_check_fails_while_a_lost_budget_blocks_the_site(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    await run_until_version(federation, site, 1)
    async with connect_site(site) as client:
        response = await client.get_federation()
    for has_consent in (False, True):
        set_policy(site, privacy_budget=None, allows_updates_without_budget=has_consent)
        assert any(result.status == "failed" for result in check_data(site, response)) is not has_consent


async def test_a_restore_and_a_new_state_directory_do_not_end_a_budget(start_federation, tmp_path):
    """The backup predates the site's first spending, so no copy of its total is left."""
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    await create_backup(federation.admin, tmp_path / "backup")
    await run_until_version(federation, site, 1)
    await cancel_tasks([federation.replica_task])
    await restore_cluster(open_backup(tmp_path / "backup"), tmp_path / "admin", tmp_path / "restored")
    federation.replica_task = replica = asyncio.create_task(run_replica(tmp_path / "restored" / "replica"))

    def list_registrations():
        return federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)

    async def has_excluded_tasks():
        return (await federation.admin.get_status()).sites[0].excluded_tasks

    async def start_new_site(**options):
        shutil.rmtree(site.directory)
        await federation.enroll_site(**options)
        federation.proxy.exchanges.clear()
        federation.start_site(site)

    try:
        while True:
            with contextlib.suppress(UnavailableError):
                await federation.admin.resume_training()
                break
            await asyncio.sleep(0.2)
        await start_new_site(policy=Policy(privacy_budget=BUDGET))
        await wait_until(has_excluded_tasks)  # That registration has no counts.
        await federation.stop_site(site)
        await start_new_site()
        await wait_until(lambda: read_activity(site).blocking_error or list_registrations())
        assert not list_registrations()
        assert "cannot tell whether the site has had one" in read_activity(site).blocking_error

        site.ledger_path.unlink()  # The operator accepts the coordinator's total.
        await federation.apply_settings(last_version=1)
        await federation.wait_for_version(1)
        await federation.stop_site(site)
        await start_new_site()  # The coordinator's copy is current again.
        await federation.apply_settings(last_version=2)
        await federation.wait_for_version(2)
    finally:
        await cancel_tasks([replica])
