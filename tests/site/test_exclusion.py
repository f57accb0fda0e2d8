"""What a site does after `admin exclude-absent` has excluded it."""

import contextlib

import pytest

from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.settings import SiteSettings
from mtfed.protocol.site_api import DeclineReason
from mtfed.site.activity import read_activity
from mtfed.site.client import SiteClient
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.rounds.training import SiteTrainer
from tests.site.federation import get_site_status, wait_for_installation, wait_until
from tests.site.test_privacy import set_policy


async def test_a_trial_spends_no_budget_and_a_site_without_consent_stays_excluded(start_federation):
    federation = await start_federation(minimum_site_count=3)
    admin, budget = federation.admin, PrivacyBudget(epsilon=8, round_count=10)
    healthy = await federation.enroll_site("alpha", registers_tasks=True)
    absent = await federation.enroll_site("beta", policy=Policy(privacy_budget=budget), registers_tasks=True)
    declining = await federation.enroll_site("gamma", registers_tasks=True)
    declining.masking_marker_path.touch()
    federation.start_site(declining)
    await wait_until(lambda: read_activity(declining).rounds)
    for site in (healthy, absent):
        federation.start_site(site)
    await federation.wait_for_version(1)
    await federation.stop_site(absent)
    excluded_ids = set()

    async def exclude_sites():
        with contextlib.suppress(UnavailableError):
            excluded_ids.update(await admin.exclude_absent_sites())
        return excluded_ids == {"beta", "gamma"}

    async def is_member(site_id):
        return bool((await get_site_status(admin, site_id)).label_counts)

    await wait_until(exclude_sites)
    ledger, piece_count = absent.ledger_path.read_bytes(), len(federation.list_pieces())
    federation.start_site(absent)
    await wait_until(lambda: is_member("beta"))
    assert (absent.ledger_path.read_bytes(), len(federation.list_pieces())) == (ledger, piece_count)

    await federation.apply_settings(last_version=2)
    await federation.wait_for_version(2)
    assert not await is_member("gamma")
    await wait_until(lambda: "the site is excluded" in (read_activity(declining).blocking_error or ""))
    set_policy(declining, allows_unmasked_updates=True)
    await federation.apply_settings(last_version=3)
    await wait_until(lambda: is_member("gamma"))


@pytest.fixture
async def excluded_site(start_federation):
    """Return a federation at version 1, and its excluded site `beta`, which has never run."""
    federation = await start_federation(minimum_site_count=2)
    site = await federation.enroll_site("beta", registers_tasks=True)
    federation.start_site(await federation.enroll_site("alpha"))
    await federation.wait_for_version(1)
    await wait_for_installation(next(iter(federation.site_tasks)), 1)

    async def exclude_site():
        with contextlib.suppress(UnavailableError):
            return "beta" in await federation.admin.exclude_absent_sites()

    await wait_until(exclude_site)
    return federation, site


def break_task(monkeypatch, task):
    run_round = SiteTrainer.run_round

    def run_failing_round(trainer, base, assignment, **options):
        if task in assignment.task_shares:
            raise DeclineError(DeclineReason.TRAINING_ERROR, "out of memory")
        return run_round(trainer, base, assignment, **options)

    monkeypatch.setattr(SiteTrainer, "run_round", run_failing_round)


async def test_a_trial_omits_the_tasks_that_the_site_is_not_to_train(excluded_site, monkeypatch):
    federation, site = excluded_site
    break_task(monkeypatch, "sepsis")
    await federation.apply_settings(sites={"beta": SiteSettings(tasks=("mortality",))})
    federation.start_site(site)

    async def get_trial_result():
        status = await get_site_status(federation.admin, "beta")
        return status.decline_reason or list(status.label_counts)

    assert await wait_until(get_trial_result) == ["mortality"]


async def test_a_site_that_cannot_download_versions_stays_excluded(excluded_site):
    federation, site = excluded_site
    federation.proxy.exchanges.clear()

    async def corrupt_downloads(exchange, forward):
        response = await forward()
        if exchange.path.endswith(("step", "snapshot")):
            response.body = bytes(len(response.body))
        return response

    async def get_label_counts():
        return (await get_site_status(federation.admin, "beta")).label_counts

    forward_request, federation.proxy.intercept = federation.proxy.intercept, corrupt_downloads
    federation.start_site(site)
    await wait_until(lambda: read_activity(site).blocking_error)
    assert await get_label_counts() == {}
    federation.proxy.intercept = forward_request
    await wait_until(get_label_counts)


async def test_a_tolerated_error_does_not_hide_a_failed_trial(excluded_site, monkeypatch):
    federation, site = excluded_site
    break_task(monkeypatch, "sepsis")
    poll_coordinator, reasons = SiteClient.poll_coordinator, []

    async def fail_once_after_trial(client, **options):
        if reasons or client.egress.failure_reason is DeclineReason.TRAINING_ERROR:
            reasons.append(client.egress.failure_reason)
            if len(reasons) == 1:
                raise UnavailableError("the response is invalid")
        return await poll_coordinator(client, **options)

    monkeypatch.setattr(SiteClient, "poll_coordinator", fail_once_after_trial)
    federation.start_site(site)
    await wait_until(lambda: len(reasons) >= 2)
    assert reasons[1] is DeclineReason.TRAINING_ERROR
