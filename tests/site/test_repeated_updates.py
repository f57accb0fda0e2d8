"""Two updates of one site for one round share no noise, and its budget is charged for both."""

import asyncio
import shutil

import numpy as np
import pytest
from aiohttp import web

from mtfed.aggregation.terms import parse_terms
from mtfed.codec.residues import CHECKSUM_LENGTH, decode_fixed_point
from mtfed.protocol import site_api
from mtfed.protocol.base import decode
from mtfed.site.activity import read_activity
from mtfed.site.client import connect_site
from mtfed.site.configuration import Policy
from mtfed.site.state import SiteState
from tests.formats.sample import update_site_configuration
from tests.site.federation import decode_piece, wait_until, write_dataset
from tests.site.test_privacy import list_sent_updates, set_policy
from tests.site.test_privacy_budget import BUDGET, run_until_version


def list_sent_noises(federation, site):
    """A matrix of curvatures is symmetric, so it differs from its transpose only by noise."""
    head_size, noises = site.read_definition().layout.head_size, []
    for update in list_sent_updates(federation):
        values = decode_fixed_point(np.frombuffer(update.segments["sepsis"], "<u8")[:-CHECKSUM_LENGTH])
        curvatures = parse_terms(values, head_size)["head"]["probe_curvatures"]
        noises.append(curvatures - curvatures.T)
    return noises


async def run_round_with_copy(start_federation, policy):
    """The copy has one more subject. Neither process uploads before both have trained round 2."""
    federation = await start_federation()
    site = await federation.enroll_site(policy=policy)
    await run_until_version(federation, site, 1)
    copy = SiteState(shutil.copytree(site.directory, federation.directory / "copy"))
    write_dataset(federation.directory / "newer-data", subject_count=301)
    update_site_configuration(copy, data_directory=federation.directory / "newer-data")
    digests = set()

    async def wait_for_both(exchange, forward):
        if exchange.path == site_api.UPLOAD.path:
            digests.add(decode(exchange.body, site_api.UploadRequest).digest)
            await wait_until(lambda: len(digests) >= 2)
        return await forward()

    federation.proxy.exchanges.clear()
    federation.proxy.intercept = wait_for_both
    last_round = read_activity(site).rounds[0].round_number
    await federation.apply_settings(last_version=2)
    for state in (site, copy):
        federation.start_site(state)
    await federation.wait_for_version(2)
    await wait_until(
        lambda: all(read_activity(item).rounds[0].round_number > last_round for item in (site, copy))
    )
    return federation, site


async def test_two_running_copies_of_a_site_release_no_more_than_is_charged(start_federation):
    federation, site = await run_round_with_copy(start_federation, Policy(privacy_budget=BUDGET))
    async with connect_site(site) as client:
        spent_cost = (await client.get_federation()).budget_spending.spent_cost
    charged_count = round((spent_cost - BUDGET.count_cost) / BUDGET.round_cost)
    assert 1 + len(list_sent_updates(federation)) == charged_count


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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="both copies have the same secret seed")
async def test_two_running_copies_with_different_data_have_different_noise(start_federation):
    first, second = list_sent_noises(*await run_round_with_copy(start_federation, Policy()))
    assert np.abs(first - second).max() > 0.1
