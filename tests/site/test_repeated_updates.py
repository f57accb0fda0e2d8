"""Two updates of one site for one round share no noise, and its budget is charged for both."""

import asyncio
import functools
import shutil
from unittest.mock import AsyncMock

import numpy as np
import pytest
from aiohttp import web
from msgspec.structs import replace

from mtfed.coordinator.cluster import registry
from mtfed.protocol import site_api
from mtfed.protocol.base import decode, encode
from mtfed.protocol.cluster import ReplicaConfiguration
from mtfed.site.activity import read_activity
from mtfed.site.client import connect_site
from mtfed.site.configuration import Policy
from mtfed.site.state import SiteState
from tests.aggregation.federation import decode_statistics
from tests.formats.sample import update_site_configuration
from tests.site.federation import decode_piece, wait_until, write_dataset
from tests.site.test_privacy import list_sent_updates, set_policy
from tests.site.test_privacy_budget import BUDGET, SPENT_TASKS, run_until_version


def extract_noise(update, site):
    """A matrix of curvatures is symmetric, so it differs from its transpose only by noise."""
    residues = np.frombuffer(update.segments["sepsis"], "<u8")
    curvatures = decode_statistics(residues, site.read_definition().layout.head_size)["head"][
        "probe_curvatures"
    ]
    return curvatures - curvatures.T


def list_sent_noises(federation, site):
    return [extract_noise(update, site) for update in list_sent_updates(federation)]


def count_sent_updates(federation):
    return len({piece.digest for piece in federation.list_pieces()})


def copy_site(federation, site):
    """The copy has one more subject."""
    copy = SiteState(shutil.copytree(site.directory, federation.directory / "copy"))
    write_dataset(federation.directory / "newer-data", subject_count=301)
    update_site_configuration(copy, data_directory=federation.directory / "newer-data")
    return copy


async def get_spent_cost(site):
    async with connect_site(site) as client:
        return (await client.get_federation()).budget_spending.spent_cost


async def run_round_with_copy(start_federation, policy, *, holds_pieces=False):
    """Neither process uploads before both have trained round 2.

    With `holds_pieces`, no receipt is issued before the other process has sent a piece or dropped its update.
    """
    federation = await start_federation()
    site = await federation.enroll_site(policy=policy)
    await run_until_version(federation, site, 1)
    copy = copy_site(federation, site)
    digests = set()

    def list_finished_states():
        return [item for item in (site, copy) if read_activity(item).rounds[0].round_number > last_round]

    async def wait_for_both(exchange, forward):
        if exchange.path == site_api.UPLOAD.path:
            digests.add(decode(exchange.body, site_api.UploadRequest).digest)
            await wait_until(lambda: len(digests) >= 2)
        if holds_pieces and decode_piece(exchange):
            await wait_until(lambda: count_sent_updates(federation) >= 2 or list_finished_states())
        return await forward()

    federation.proxy.exchanges.clear()
    federation.proxy.intercept = wait_for_both
    last_round = read_activity(site).rounds[0].round_number
    await federation.apply_settings(last_version=2)
    for state in (site, copy):
        federation.start_site(state)
    await federation.wait_for_version(2)
    await wait_until(lambda: len(list_finished_states()) == 2)
    return federation, site


async def test_two_running_copies_of_a_site_release_no_more_than_is_charged(start_federation):
    federation, site = await run_round_with_copy(start_federation, Policy(privacy_budget=BUDGET))
    charged_count = round((await get_spent_cost(site) - BUDGET.count_cost) / BUDGET.round_cost)
    assert 1 + len(list_sent_updates(federation)) == charged_count


@pytest.mark.parametrize("cost_ratio", [1, 0.8], ids=["equal_cost", "lower_cost"])
async def test_a_site_charges_a_new_update_after_the_claim_of_a_stopped_copy(start_federation, cost_ratio):
    """The copy claims `cost_ratio` of the site's round cost from the same total, just before the site."""
    federation = await start_federation(round_seconds=3)
    budget = replace(BUDGET, round_count=30)
    site = await federation.enroll_site(policy=Policy(privacy_budget=budget))
    claims = []

    async def insert_claim(exchange, forward):
        if exchange.path == site_api.UPLOAD.path and not claims:
            spending = decode(exchange.body, site_api.UploadRequest).budget_spending
            spent_cost = spending.spent_cost - (1 - cost_ratio) * budget.round_cost
            claims.append(replace(spending, spent_cost=spent_cost, ledger_hash="c" * 64))
            async with connect_site(copy) as client:
                registration = site_api.get_registration(await client.get_federation())
                request = replace(registration, budget_spending=claims[0])
                await client.call_endpoint(site_api.REGISTER_TASKS, request)
        return await forward()

    def count_lost_claims():
        return sum("another process" in item.detail for item in read_activity(site).rounds)

    copy = copy_site(federation, site)
    federation.proxy.intercept = insert_claim
    federation.start_site(site)
    await wait_until(lambda: federation.list_pieces() or count_lost_claims() > 1)
    assert count_lost_claims() <= 1
    await federation.wait_for_version(1)
    assert await get_spent_cost(site) >= claims[0].spent_cost + budget.round_cost


async def test_refused_rounds_do_not_drain_the_budget_of_two_running_copies(start_federation, monkeypatch):
    monkeypatch.setattr(ReplicaConfiguration, "minimum_extension_seconds", 0)
    federation = await start_federation(
        round_seconds=3, encoder_quorum=2, tasks={"sepsis": {"type": "binary", "quorum": 2}}
    )
    budget = replace(BUDGET, round_count=30)
    site = await federation.enroll_site(policy=Policy(privacy_budget=budget), registers_tasks=True)
    await federation.enroll_site("absent", registers_tasks=True)

    def list_claims():
        uploads = [item for item in federation.proxy.exchanges if item.path == site_api.UPLOAD.path]
        return [decode(item.body, site_api.UploadRequest) for item in uploads]

    for state in (site, copy_site(federation, site)):
        federation.start_site(state)
    for index in range(12):
        await wait_until(lambda count=index + 1: len({item.round_number for item in list_claims()}) >= count)
    assert len({item.budget_spending.ledger_hash for item in list_claims()}) == 2
    assert len({item.budget_spending.spent_cost for item in list_claims()}) <= 6


async def test_a_copy_pays_for_a_refused_round_only_once_the_other_has_stopped(start_federation, monkeypatch):
    """Each lower `encoder_quorum` refuses the open round, so that no round ends before both have answered."""
    monkeypatch.setattr(ReplicaConfiguration, "minimum_extension_seconds", 0)
    federation = await start_federation(encoder_quorum=6)
    site = await federation.enroll_site(
        policy=Policy(privacy_budget=replace(BUDGET, round_count=30)), registers_tasks=True
    )
    states, claims = [site, copy_site(federation, site)], []

    async def wait_for_both(exchange, forward):
        if exchange.path == site_api.UPLOAD.path:
            claims.append(claim := decode(exchange.body, site_api.UploadRequest))
            await wait_until(lambda: count_processes(claim.round_number) >= len(federation.site_tasks))
        return await forward()

    def count_processes(round_number):
        return len({item.budget_spending.ledger_hash for item in claims if item.round_number == round_number})

    def have_answered(round_number):
        return all(
            any(item.round_number == round_number for item in read_activity(state).rounds) for state in states
        )

    federation.proxy.intercept = wait_for_both
    for state in states:
        federation.start_site(state)
    for index in range(5):
        await federation.apply_settings(encoder_quorum=6 - index)
        await wait_until(functools.partial(have_answered, index + 1))
    assert len({item.budget_spending.spent_cost for item in claims}) == 1

    await federation.stop_site(
        next(state for state in states if read_activity(state).rounds[0].result == "acknowledged")
    )
    await federation.apply_settings(encoder_quorum=1, round_seconds=3)
    await federation.wait_for_version(1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the coordinator sees both copies")
async def test_two_copies_keep_the_budget_if_the_coordinator_stores_no_claim(start_federation, monkeypatch):
    monkeypatch.setattr(registry, "record_spending", AsyncMock())
    federation, _ = await run_round_with_copy(
        start_federation, Policy(privacy_budget=BUDGET), holds_pieces=True
    )
    assert 1 + count_sent_updates(federation) <= BUDGET.round_count


async def test_the_counts_of_two_running_copies_are_both_charged(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    totals = {}

    async def wait_for_both(exchange, forward):
        if exchange.path == site_api.REGISTER_TASKS.path:
            request = decode(exchange.body, site_api.RegisterTasksRequest)
            if request.noisy_counts:
                totals.setdefault(encode(request.noisy_counts), request.budget_spending.spent_cost)
                await wait_until(lambda: len(totals) >= 2)
        return await forward()

    federation.proxy.intercept = wait_for_both
    for state in (site, copy_site(federation, site)):
        federation.start_site(state)
    await wait_until(lambda: len(totals) >= 2)
    assert max(totals.values()) >= 2 * BUDGET.count_cost


async def test_counts_stay_at_the_site_if_a_copy_has_just_spent_the_budget(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    copy = copy_site(federation, site)

    async def spend_budget_first(exchange, forward):
        if b"spent_cost" in exchange.body:
            federation.proxy.intercept = lambda _, forward: forward()
            async with connect_site(copy) as client:
                spending = site_api.BudgetSpending(spent_cost=BUDGET.total_cost)
                request = site_api.RegisterTasksRequest(label_counts={}, budget_spending=spending)
                await client.call_endpoint(site_api.REGISTER_TASKS, request)
        return await forward()

    def list_registrations():
        exchanges = federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)
        requests = [decode(exchange.body, site_api.RegisterTasksRequest) for exchange in exchanges]
        return [request for request in requests if request.noise_scope == "budget"]

    federation.proxy.intercept = spend_budget_first
    federation.start_site(site)
    first, *_ = await wait_until(list_registrations)
    assert (first.label_counts, first.noisy_counts, first.excluded_tasks) == ({}, {}, SPENT_TASKS)


async def test_a_site_that_restarts_during_the_claim_of_its_counts_is_charged_once(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))
    is_granted = asyncio.Event()

    async def hold_response(exchange, forward):
        response = await forward()
        if exchange.path == site_api.CLAIM_SPENDING.path:
            is_granted.set()
            await asyncio.Event().wait()
        return response

    federation.proxy.intercept = hold_response
    federation.start_site(site)
    await wait_until(is_granted.is_set)
    await federation.stop_site(site)
    federation.proxy.intercept = lambda _, forward: forward()
    await run_until_version(federation, site, 1)
    expected = BUDGET.count_cost + count_sent_updates(federation) * BUDGET.round_cost
    assert await get_spent_cost(site) == pytest.approx(expected)


async def test_a_site_that_restarts_after_its_claim_sends_the_stored_update(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(privacy_budget=BUDGET))

    async def hold_pieces(exchange, forward):
        return await (asyncio.Event().wait() if decode_piece(exchange) else forward())

    federation.proxy.intercept = hold_pieces
    federation.start_site(site)
    await wait_until(federation.list_pieces)
    await federation.stop_site(site)
    federation.proxy.intercept = lambda _, forward: forward()
    await run_until_version(federation, site, 1)
    assert len(list_sent_updates(federation)) == 1


async def test_the_second_update_for_a_round_has_new_noise(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()

    async def edit_policy_and_fail_once(exchange, forward):
        if not decode_piece(exchange) or len(federation.list_pieces()) > 1:
            return await forward()
        write_dataset(federation.directory / "alpha-data", subject_count=301)
        set_policy(site, allowed_tasks=("sepsis",))
        return web.Response(status=503)

    federation.proxy.intercept = edit_policy_and_fail_once
    await run_until_version(federation, site, 1)
    first, second = list_sent_noises(federation, site)
    assert np.abs(first - second).max() > 0.1


@pytest.mark.parametrize(
    "changes",
    [{"allows_unmasked_updates": True}, {"reports_metrics": False}, {"allowed_tasks": ("sepsis",)}],
    ids=lambda changes: next(iter(changes)),
)
async def test_a_policy_edit_adds_no_new_noise_to_unchanged_terms(start_federation, changes):
    """The coordinator could average two noises."""
    federation = await start_federation()
    site = await federation.enroll_site()

    async def edit_policy_and_fail_once(exchange, forward):
        if not decode_piece(exchange) or len(federation.list_pieces()) > 1:
            return await forward()
        set_policy(site, **changes)
        return web.Response(status=503)

    federation.proxy.intercept = edit_policy_and_fail_once
    await run_until_version(federation, site, 1)
    assert len({noise.tobytes() for noise in list_sent_noises(federation, site)}) == 1


async def test_two_running_copies_with_different_data_have_different_noise(start_federation):
    first, second = list_sent_noises(*await run_round_with_copy(start_federation, Policy()))
    assert np.abs(first - second).max() > 0.1
