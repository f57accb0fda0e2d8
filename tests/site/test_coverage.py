"""`coverage` counts the subjects of a site with a privacy budget, which reports no metrics."""

import numpy as np
import pytest

from mtfed.protocol import site_api
from mtfed.protocol.base import decode
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import LedgerFile, PrivacyLedger
from mtfed.site.rounds.admission import admit_tasks_privately
from tests.model.training_setup import create_dataset
from tests.site.federation import get_site_status, wait_for_installation, wait_until


async def test_a_site_with_a_budget_counts_toward_coverage_and_registers_once(start_federation):
    federation = await start_federation(minimum_site_count=2, encoder_quorum=2, last_version=4)
    site = await federation.enroll_site("beta", policy=Policy(privacy_budget=PrivacyBudget(epsilon=3)))
    federation.start_site(site)
    federation.start_site(await federation.enroll_site("alpha"))
    await wait_for_installation(site, 4)
    summary = (await federation.admin.get_manifest(4)).heads["mortality"].parent_validation
    assert summary.coverage == pytest.approx(0.5, abs=0.07)
    bodies = [exchange.body for exchange in federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)]
    assert len(set(bodies)) == len(bodies)


async def test_a_site_counts_toward_coverage_after_its_budget_is_spent_until_it_is_revoked(start_federation):
    federation = await start_federation(minimum_site_count=2, encoder_quorum=2, last_version=1)
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=3, round_count=1))
    federation.start_site(await federation.enroll_site("beta", policy=policy))
    federation.start_site(await federation.enroll_site("alpha"))

    async def has_withdrawn():
        return (await get_site_status(federation.admin, "beta")).excluded_tasks

    async def measure_coverage(version):
        await federation.apply_settings(last_version=version, encoder_quorum=1)
        await federation.wait_for_version(version)
        return (await federation.admin.get_manifest(version)).heads["mortality"].parent_validation.coverage

    await wait_until(has_withdrawn)
    assert await measure_coverage(3) == pytest.approx(0.5, abs=0.07)
    await federation.stop_site(next(iter(federation.site_tasks)))
    await federation.admin.revoke_site("beta")
    assert await measure_coverage(4) == 1


async def test_a_site_registers_its_released_counts_after_its_budget_is_spent(start_federation):
    """The coordinator lacks them if the budget was spent under release 0.4.0."""
    federation = await start_federation()
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=3, round_count=1))
    federation.start_site(await federation.enroll_site(policy=policy))

    def list_registrations():
        exchanges = federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)
        return [decode(exchange.body, site_api.RegisterTasksRequest) for exchange in exchanges]

    await wait_until(lambda: any(request.excluded_tasks for request in list_registrations()))
    first, *_, last = list_registrations()
    assert last.noisy_counts == first.noisy_counts != {}


def test_a_count_below_its_standard_error_is_registered_alike_after_the_budget_is_spent():
    budget, dataset = PrivacyBudget(epsilon=0.5, round_count=1), create_dataset(30)
    ledger, policy = PrivacyLedger(budget, secret_seed=bytes(32)), Policy(privacy_budget=budget)
    expected = admit_tasks_privately(policy, dataset, ledger).registration.noisy_counts
    ledger.release_sums(np.zeros(1), budget.round_cost)
    registration = admit_tasks_privately(policy, dataset, ledger).registration
    assert registration.noisy_counts == expected != {} == registration.label_counts


def test_lowering_epsilon_after_the_budget_is_spent_keeps_the_registered_count():
    dataset, file, counts = create_dataset(60), LedgerFile(), []
    for epsilon in (3, 0.1):
        budget = PrivacyBudget(epsilon=epsilon, round_count=1)
        ledger = PrivacyLedger(budget, secret_seed=bytes(32), file=file)
        admission = admit_tasks_privately(Policy(privacy_budget=budget), dataset, ledger)
        counts.append(admission.registration.noisy_counts)
        if admission.label_counts:
            ledger.release_sums(np.zeros(1), budget.round_cost)
    assert counts[1] == counts[0] != {}
