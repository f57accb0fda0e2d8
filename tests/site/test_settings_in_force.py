"""The administrator's settings and the site's policy apply to a running site, and where its data leaves."""

from datetime import datetime

import msgspec
import numpy as np
import polars as pl
import pytest
from aiohttp import web

from mtfed.protocol import site_api
from mtfed.protocol.base import decode, encode
from mtfed.protocol.site_api import ExclusionReason
from mtfed.site.activity import read_activity
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from tests.site.federation import get_site_status, wait_for_installation, wait_until, write_dataset
from tests.site.test_privacy import list_sent_updates, set_policy


@pytest.mark.parametrize("budget", [None, PrivacyBudget(epsilon=50)])
async def test_a_new_unit_excludes_the_labels_of_a_running_site(start_federation, budget):
    tasks = {"sepsis": {"type": "binary"}, "stay": {"type": "regression", "mean": 5, "std": 2}}
    federation = await start_federation(tasks=tasks)
    directory = federation.directory / "alpha-data"
    write_dataset(directory, tasks=("sepsis", "stay"))
    values = np.random.default_rng(0).normal(5, 2, 300).astype(np.float32)
    labels = {
        "subject_id": range(300),
        "prediction_time": [datetime(2024, 1, 2)] * 300,
        "float_value": values,
    }
    pl.DataFrame(labels).write_parquet(directory / "labels/stay/0.parquet")
    (directory / "labels/stay/unit.txt").write_text("hours")
    site = await federation.enroll_site(policy=Policy(privacy_budget=budget))
    federation.start_site(site)
    await wait_for_installation(site, 1)

    tasks = (await federation.admin.get_status()).settings.tasks
    tasks["stay"] = msgspec.structs.replace(tasks["stay"], unit="days")
    await federation.apply_settings(tasks=tasks, last_version=3)
    await federation.wait_for_version(3)
    assert ["stay" in update.segments for update in list_sent_updates(federation)] == [True, False, False]
    status = await get_site_status(federation.admin, "alpha")
    assert status.excluded_tasks == {"stay": ExclusionReason.WRONG_LABEL_SCALE}


@pytest.mark.parametrize("endpoint", [site_api.UPLOAD, site_api.REGISTER_TASKS], ids=["update", "counts"])
async def test_nothing_of_a_task_leaves_after_it_is_forbidden_during_an_outage(start_federation, endpoint):
    federation = await start_federation()
    site = await federation.enroll_site()
    has_edited = False

    async def edit_policy_and_fail_once(exchange, forward):
        nonlocal has_edited
        if exchange.path != endpoint.path or has_edited:
            return await forward()
        set_policy(site, allowed_tasks=("sepsis",))
        has_edited = True
        federation.proxy.exchanges.clear()
        return web.Response(status=503)

    federation.proxy.intercept = edit_policy_and_fail_once
    federation.start_site(site)
    await federation.wait_for_version(1)
    registrations = federation.proxy.select_exchanges(site_api.REGISTER_TASKS.path)
    counts = [decode(item.body, site_api.RegisterTasksRequest).label_counts for item in registrations]
    assert has_edited and {task for entry in counts for task in entry} == {"sepsis"}
    assert {task for update in list_sent_updates(federation) for task in update.segments if task} == {
        "sepsis"
    }


@pytest.mark.parametrize("lost_file", [None, "marker", "log"])
async def test_a_site_that_has_seen_masks_needs_consent_for_a_plain_round(start_federation, lost_file):
    """The proxy removes the terms from the assignments, as a coordinator would that has forgotten them."""
    federation = await start_federation(
        minimum_site_count=5, encoder_quorum=3, tasks={"sepsis": {"type": "binary"}}
    )
    site, *others = [await federation.enroll_site(f"site-{index}") for index in range(5)]
    for state in (site, *others):
        federation.start_site(state)
    await wait_for_installation(site, 1)
    for state in (site, *others):
        await federation.stop_site(state)
    assert all(update.envelopes for update in list_sent_updates(federation))
    if lost_file == "marker":  # As in a state directory of release 0.3.1.
        (site.directory / "identity/masked").unlink(missing_ok=True)
    elif lost_file == "log":
        (site.directory / "egress.jsonl").unlink()

    async def remove_masking_terms(exchange, forward):
        response = await forward()
        if exchange.path == site_api.POLL.path and response.status == 200:
            poll = decode(response.body, site_api.PollResponse)
            if poll.assignment is not None:
                assignment = msgspec.structs.replace(poll.assignment, masking=None)
                response.body = encode(msgspec.structs.replace(poll, assignment=assignment))
        return response

    def has_answered(state):
        rounds = read_activity(state).rounds
        return bool(rounds) and rounds[0].round_number > 1

    set_policy(others[0], allows_unmasked_updates=True)
    federation.proxy.intercept = remove_masking_terms
    for state in (site, *others):
        federation.start_site(state)
    await federation.apply_settings(last_version=2)

    def list_plain_senders():
        return {update.site_id for update in list_sent_updates(federation) if not update.envelopes}

    await wait_until(lambda: has_answered(site) and has_answered(others[0]))
    assert list_plain_senders() == {"site-1"}
    assert "allows_unmasked_updates" in read_activity(site).rounds[0].detail


async def test_a_site_sends_no_update_that_one_key_holder_could_unmask(start_federation):
    federation = await start_federation(minimum_site_count=5, tasks={"sepsis": {"type": "binary"}})

    async def repeat_first_key_holder(exchange, forward):
        response = await forward()
        if exchange.path == site_api.POLL.path and response.status == 200:
            poll = decode(response.body, site_api.PollResponse)
            if poll.assignment is not None:
                first, second, _ = poll.assignment.masking.key_holders
                terms = msgspec.structs.replace(poll.assignment.masking, key_holders=(first, second, first))
                assignment = msgspec.structs.replace(poll.assignment, masking=terms)
                response.body = encode(msgspec.structs.replace(poll, assignment=assignment))
        return response

    federation.proxy.intercept = repeat_first_key_holder
    states = [await federation.enroll_site(f"site-{index}") for index in range(5)]
    for state in states:
        federation.start_site(state)
    await wait_until(lambda: list_sent_updates(federation) or read_activity(states[0]).rounds)
    assert not list_sent_updates(federation)
    assert "are not distinct" in read_activity(states[0]).rounds[0].detail
