"""The spent total of a privacy budget never falls, whatever happens to the ledger."""

import asyncio
import shutil

import pytest

from mtfed.protocol import site_api
from mtfed.protocol.errors import ConfigurationError
from mtfed.site.activity import read_activity
from mtfed.site.client import connect_site
from mtfed.site.commands.status import get_site_status
from mtfed.site.configuration import Policy
from mtfed.site.privacy_ledger import LedgerFile, reconcile_ledger
from tests.site.federation import wait_for_installation, wait_until, write_labels
from tests.site.test_privacy import list_sent_updates, set_policy
from tests.site.test_privacy_budget import BUDGET, get_budget_status, run_until_version


async def count_training_updates_after_more_rounds(federation):
    """Let a second site train a new cycle, and count the updates that the site with the budget has sent."""
    version = (await federation.admin.get_latest()).version
    await federation.apply_settings(last_version=version + 4)
    await federation.wait_for_version(version + 4)
    updates = [update for update in list_sent_updates(federation) if update.site_id == "alpha"]
    return sum(bool(update.step_scales) for update in updates)


async def spend_budget(start_federation, copy_directory):
    """Return a federation whose running site has spent its budget, after a copy of its `privacy/`."""
    federation = await start_federation(minimum_site_count=2)
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    for state in (site, await federation.enroll_site("beta")):
        federation.start_site(state)
    await wait_for_installation(site, 1)
    shutil.copytree(site.ledger_path.parent, copy_directory)
    assert await count_training_updates_after_more_rounds(federation) == BUDGET.round_count
    return federation, site


@pytest.mark.usefixtures("endless_cycle")
@pytest.mark.parametrize("fault", ["deleted", "outdated", "corrupt"])
async def test_a_running_site_does_not_renew_its_budget(start_federation, tmp_path, fault):
    federation, site = await spend_budget(start_federation, tmp_path / "copy")
    expected = await get_budget_status(site)
    if fault == "deleted":
        site.ledger_path.parent.rename(tmp_path / "deleted")
    elif fault == "outdated":
        (tmp_path / "copy" / site.ledger_path.name).replace(site.ledger_path)
    else:
        site.ledger_path.write_text("corrupt")
    assert await get_budget_status(site) == expected
    assert await count_training_updates_after_more_rounds(federation) == BUDGET.round_count
    assert await get_budget_status(site) == expected and not expected.has_uncovered_releases


@pytest.mark.usefixtures("endless_cycle")
async def test_an_old_ledger_in_a_new_state_directory_does_not_renew_the_budget(start_federation, tmp_path):
    federation, site = await spend_budget(start_federation, tmp_path / "copy")
    await federation.stop_site(site)
    shutil.rmtree(site.directory)
    await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    shutil.copy(tmp_path / "copy" / site.ledger_path.name, site.ledger_path)
    federation.start_site(site)
    await wait_for_installation(site, 5)
    assert await count_training_updates_after_more_rounds(federation) == BUDGET.round_count


async def test_the_coordinator_has_the_cost_of_an_update_with_its_first_byte(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    is_received = asyncio.Event()

    async def stop_after_upload(exchange, forward):
        response = await forward()
        if exchange.path == site_api.UPLOAD.path:
            is_received.set()
            await asyncio.Event().wait()
        return response

    federation.proxy.intercept = stop_after_upload
    federation.start_site(site)
    await wait_until(is_received.is_set)
    await federation.stop_site(site)
    expected = await get_budget_status(site)
    shutil.rmtree(site.directory)
    await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    assert (await get_budget_status(site)).spent_epsilon == expected.spent_epsilon


@pytest.mark.parametrize("lost_part", ["directory", "configuration"])
async def test_a_budget_that_is_lost_with_site_toml_does_not_end_silently(start_federation, lost_part):
    federation = await start_federation()
    site = await federation.enroll_site()
    await run_until_version(federation, site, 1)
    set_policy(site, privacy_budget=BUDGET)
    await run_until_version(federation, site, 2)
    shutil.rmtree(site.directory) if lost_part == "directory" else site.configuration_path.unlink()
    site.policy_copy_path.unlink(missing_ok=True)
    if lost_part == "configuration":
        with pytest.raises(ConfigurationError, match="has lost its policy"):
            await federation.enroll_site()
        site.configuration_path.write_text('data_directory = "."\n')
    await federation.enroll_site()
    write_labels(federation.directory / "alpha-data", "sepsis", 250)
    federation.proxy.exchanges.clear()
    federation.start_site(site)
    await wait_until(
        lambda: (
            read_activity(site).blocking_error
            or federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)
        )
    )
    assert not federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)
    assert "had a privacy budget" in (await get_site_status(site.directory)).blocking_error
    set_policy(site, allows_updates_without_budget=True)
    await wait_until(lambda: federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path))


async def test_the_log_shows_the_exact_releases_that_an_outdated_ledger_lacks(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    outdated = site.ledger_path.read_bytes()
    await run_until_version(federation, site, 1)
    site.ledger_path.write_bytes(outdated)
    set_policy(site, privacy_budget=BUDGET)
    assert (await get_budget_status(site)).has_uncovered_releases


async def test_the_log_repairs_an_outdated_ledger_after_a_restore(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    outdated = site.ledger_path.read_bytes()
    async with connect_site(site) as client:
        restored_federation = await client.get_federation()
    await run_until_version(federation, site, 1)
    expected = LedgerFile(site.ledger_path).read_record().spent_cost
    site.ledger_path.write_bytes(outdated)
    reconcile_ledger(site, LedgerFile(site.ledger_path), restored_federation)
    assert LedgerFile(site.ledger_path).read_record().spent_cost == expected > 0
