"""Differential privacy: the bound, the ledger, and a running site."""

import asyncio
import contextlib
import itertools
import shutil
from unittest import mock

import numpy as np
import pytest
import scipy.stats

from benchmarks.exposure.audit import audit_budget
from mtfed.codec.residues import FIXED_POINT_TYPE
from mtfed.model.encoders.architectures import EMBEDDING_SIZE
from mtfed.model.noise import convert_to_normal, draw_normal_vector
from mtfed.protocol.errors import FormatError, StorageError, UnavailableError
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import ExclusionReason
from mtfed.site.commands.check import check_site
from mtfed.site.commands.dry_run import perform_dry_run
from mtfed.site.commands.status import get_site_status
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import BudgetSpentError, LedgerFile, PrivacyLedger
from mtfed.tasks.statistics import flatten_statistics
from mtfed.updates import encoding
from tests.aggregation.federation import decode_statistics
from tests.model import training_setup
from tests.site.federation import TASKS, wait_for_installation, wait_until
from tests.site.test_privacy import list_sent_updates
from tests.support.commands import invoke_successfully

BUDGET = PrivacyBudget(epsilon=8, round_count=2)
SPENT_TASKS = dict.fromkeys(TASKS, ExclusionReason.PRIVACY_BUDGET_SPENT)


def create_ledger(path, budget=BUDGET):
    return PrivacyLedger(budget, secret_seed=bytes(32), file=LedgerFile(path))


@pytest.mark.parametrize("encoder", ["small", "Plain", "Irregular", "Checkpointed"])
def test_an_extreme_subject_reaches_but_does_not_exceed_the_bound(tmp_path, encoder):
    definition, model = training_setup.define_federation(tmp_path, encoder)
    budget, dataset = PrivacyBudget(epsilon=50, round_count=1), training_setup.create_dataset(400)
    result = audit_budget(definition, model, Settings(tasks=training_setup.TASKS), dataset, budget, 2000)
    assert 0.8 < result.separation / budget.round_cost**0.5 < 1.04  # The standard error is 0.012.


@pytest.mark.parametrize("delta", [1e-12, 1e-3])
def test_the_end_of_the_noise_is_negligible_under_the_largest_budget(delta):
    """An output beyond the noise's range proves that a subject is present."""
    lowest, highest = sorted(convert_to_normal(np.array([[0, 0], [0, 1]], np.uint64)))
    assert lowest == -highest
    shift = PrivacyBudget(epsilon=50, delta=delta).total_cost ** 0.5
    assert scipy.stats.norm.sf(highest - shift) < delta / 1000
    assert scipy.stats.kstest(draw_normal_vector(bytes(32), 100_000), "norm").statistic < 0.005


def test_a_reopened_ledger_spends_exactly_the_budget(tmp_path):
    path = tmp_path / "ledger"
    counts = create_ledger(path).release_counts({"sepsis": 100})
    assert counts["sepsis"] != 100 and create_ledger(path).release_counts({"sepsis": 101}) == counts
    first, second = (create_ledger(path).release_sums(np.zeros(3), BUDGET.round_cost) for _ in range(2))
    assert (first != second).all()
    with pytest.raises(BudgetSpentError):
        create_ledger(path).release_sums(np.zeros(3), BUDGET.round_cost)
    status = create_ledger(path).get_status()
    assert status.remaining_round_count == 0 and 7.999 < status.spent_epsilon <= 8
    assert 0 < create_ledger(path, PrivacyBudget(epsilon=12)).count_remaining_rounds() < 10


def test_a_rolled_back_ledger_does_not_repeat_its_noise_for_other_values():
    first, second = (
        create_ledger(None).release_sums(np.full(1000, value), BUDGET.round_cost) for value in (0.0, 1e-9)
    )
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.1


def test_nothing_is_released_without_a_durable_record(tmp_path):
    (tmp_path / "ledger").write_text("corrupt")
    with pytest.raises(FormatError):
        create_ledger(tmp_path / "ledger")
    ledger = create_ledger(tmp_path / "blocked" / "ledger")
    (tmp_path / "blocked").touch()
    with pytest.raises(StorageError):
        ledger.release_sums(np.zeros(3), BUDGET.round_cost)


async def test_a_site_stops_at_its_budget_and_the_others_continue(start_federation, monkeypatch):
    monkeypatch.setattr(encoding, "pack_update", pack_update := mock.Mock(wraps=encoding.pack_update))
    federation = await start_federation(minimum_site_count=2)
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    await perform_dry_run(site.directory)
    assert (await get_site_status(site.directory)).privacy_budget.spent_epsilon == 0
    federation.start_site(site)
    federation.start_site(await federation.enroll_site("beta"))
    await federation.wait_for_version(1)
    await federation.stop_site(site)
    assert (await get_site_status(site.directory)).privacy_budget.remaining_round_count == 1

    async def is_excluded():
        return (await federation.admin.get_status()).sites[0].excluded_tasks == SPENT_TASKS

    federation.start_site(await federation.enroll_site())
    await federation.apply_settings(last_version=10**9)
    await wait_until(is_excluded)
    version = (await federation.admin.get_latest()).version + 2
    await federation.wait_for_version(version)
    assert await federation.list_contributors(version) == ["beta"]
    updates = [update for update in list_sent_updates(federation) if update.site_id == "alpha"]
    assert sum(bool(update.step_scales) for update in updates) == 2  # A validation round spends nothing.
    lane_lengths = {  # A linear path's lanes precede the statistics.
        call.args[0].round_number: call.kwargs["packed_lengths"] for call in pack_update.call_args_list
    }
    for update, task in itertools.product(updates, TASKS):
        residues = np.frombuffer(update.segments[task], FIXED_POINT_TYPE)[
            lane_lengths[update.round_number][task] :
        ]
        terms = decode_statistics(residues, EMBEDDING_SIZE + 1 if update.step_scales else None)
        assert not flatten_statistics(terms["validation"]).any()
    assert not (await get_budget_status(site)).has_uncovered_releases


async def run_until_version(federation, site, version):
    federation.start_site(site)
    await federation.apply_settings(last_version=version)
    await federation.wait_for_version(version)
    await wait_for_installation(site, version)
    await federation.stop_site(site)


async def get_budget_status(site):
    return (await get_site_status(site.directory)).privacy_budget


@pytest.mark.parametrize("is_excluded", [False, True])
async def test_a_new_state_directory_does_not_renew_the_budget(start_federation, is_excluded):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    await run_until_version(federation, site, 1)
    assert 300 not in (await federation.admin.get_status()).sites[0].label_counts.values()
    spent_epsilon = (await get_budget_status(site)).spent_epsilon
    shutil.rmtree(site.directory)

    async def exclude_site():
        with contextlib.suppress(UnavailableError):
            return await federation.admin.exclude_absent_sites()

    if is_excluded:
        await wait_until(exclude_site)
    await federation.enroll_site(policy=Policy(privacy_budget=BUDGET), registers_tasks=True)
    assert (await federation.admin.get_status()).sites[0].excluded_tasks == SPENT_TASKS
    assert (await get_budget_status(site)).remaining_round_count == 0

    site.ledger_path.unlink()  # The operator accepts the coordinator's total.
    status = await get_budget_status(site)
    assert (status.spent_epsilon, status.has_uncovered_releases) == (spent_epsilon, False)
    assert status.remaining_round_count == 0  # The lost counts would be released again.
    await federation.enroll_site(policy=Policy(privacy_budget=PrivacyBudget(epsilon=12, round_count=4)))
    await run_until_version(federation, site, 2)
    assert (await get_budget_status(site)).spent_epsilon > spent_epsilon


async def test_a_site_that_has_never_run_keeps_its_whole_budget_in_a_new_directory(start_federation):
    federation = await start_federation()
    shutil.rmtree((await federation.enroll_site()).directory)
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    status = await get_budget_status(site)
    assert (status.remaining_round_count, status.has_uncovered_releases) == (BUDGET.round_count, False)


@pytest.mark.parametrize("lost_directory", [".", "privacy"])
async def test_an_old_or_partial_copy_of_the_state_does_not_renew_the_budget(
    start_federation, tmp_path, lost_directory
):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=4)))
    shutil.copytree(site.directory, tmp_path / "copy")
    await run_until_version(federation, site, 1)
    expected = await get_budget_status(site)
    shutil.rmtree(site.directory / lost_directory)
    if lost_directory == ".":
        shutil.copytree(tmp_path / "copy", site.directory)
    await federation.enroll_site()
    await run_until_version(federation, site, 2)
    assert (await get_budget_status(site)).remaining_round_count < expected.remaining_round_count


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_the_status_says_that_a_budget_does_not_cover_earlier_updates(start_federation, is_upgraded):
    federation = await start_federation()
    site = await federation.enroll_site()
    await run_until_version(federation, site, 1)
    if is_upgraded:
        site.ledger_path.unlink(missing_ok=True)  # Release 0.2.0 kept no ledger without a budget.
    await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    result = await asyncio.to_thread(
        invoke_successfully, "site", "status", "--state-directory", site.directory
    )
    assert "no privacy guarantee" in " ".join(result.stdout.split())
    await run_until_version(federation, site, 2)
    assert (await get_budget_status(site)).has_uncovered_releases


@pytest.mark.parametrize(("options", "has_warning"), [({}, False), ({"round_count": 10}, True)])
async def test_the_check_warns_of_a_budget_that_ends_before_a_cycle(start_federation, options, has_warning):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=PrivacyBudget(epsilon=3, **options)))
    fixes = [result.fix or "" async for result in check_site(site.directory)]
    assert any("delete round_count" in fix for fix in fixes) == has_warning
