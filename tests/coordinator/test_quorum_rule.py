"""In any order of events, only the administrator's recomputation or a site's statement lowers a quorum."""

import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from mtfed.coordinator.cluster import changes, registry
from mtfed.coordinator.cluster.quorums import compute_next_quorums
from mtfed.coordinator.cluster.view import ClusterView
from mtfed.protocol.admin_api import RevokeRequest
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.protocol.site_api import EnrollRequest, RegisterTasksRequest
from mtfed.storage.records import (
    FEDERATION_KEY,
    SETTINGS_KEY,
    SITE_PREFIX,
    FederationRecord,
    SettingsRecord,
    SiteRecord,
)
from mtfed.storage.sqlite import SqliteStore
from tests.formats.sample import run_in_background

TASKS = ("first", "second", "third")
TOKEN = bytes(32)


def create_settings(tasks):
    return Settings(tasks=dict.fromkeys(tasks, TaskSettings(type="binary")))


@pytest.fixture
async def view(tmp_path):
    """Seven sites, a to g, that have registered the task `first`."""
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        federation = FederationRecord(epoch=1, definition_hash="0" * 64, initial_snapshot_hash=None)
        settings = SettingsRecord(settings=create_settings(TASKS[:1]))
        puts = {FEDERATION_KEY: encode(federation), SETTINGS_KEY: encode(settings)}
        await store.commit_transaction(conditions={}, puts=puts)
        view = ClusterView(timeout_seconds=60, minimum_extension_seconds=30)
        await view.attach_store(store)
        async with run_in_background(view.follow_changes()):
            for site_id in "abcdefg":
                await enroll_site(view, site_id)
                await registry.register_tasks(view, site_id, RegisterTasksRequest(label_counts={"first": 50}))
            yield view


async def enroll_site(view, site_id):
    site = replace(view.sites.get(site_id, SiteRecord()), unused_token_hash=hash_bytes(TOKEN))
    await view.commit_transaction(conditions={}, puts={SITE_PREFIX + site_id: encode(site)})
    await registry.enroll_site(view, site_id, EnrollRequest(token=TOKEN, public_key=bytes(32)))


async def revoke_site(view, site_id):
    change = await changes.revoke_site(view, RevokeRequest(site_id=site_id))
    await view.commit_transaction(conditions={}, puts=change.puts)


async def drop_tasks_silently(view, site_id):
    if not view.sites[site_id].is_revoked:
        await registry.register_tasks(view, site_id, RegisterTasksRequest(label_counts={}))


async def register_all_tasks(view, site_id):
    if not view.sites[site_id].is_revoked:
        request = RegisterTasksRequest(label_counts=dict.fromkeys(TASKS, 50), checked_tasks=TASKS)
        await registry.register_tasks(view, site_id, request)


async def apply_tasks(view, tasks):
    record = changes.create_settings_record(view.settings, create_settings(tasks))
    await view.commit_transaction(conditions={}, puts={SETTINGS_KEY: encode(record)})


def get_quorums(view):
    quorums = compute_next_quorums(view.sites, view.settings, SimpleNamespace(quorums=None))
    return {"encoder": quorums.encoder, **quorums.heads}


@pytest.mark.parametrize("is_applied_again", [False, True])
async def test_a_site_that_enrolls_again_counts_toward_an_added_task_until_it_has_looked(
    view, is_applied_again
):
    await apply_tasks(view, TASKS[:2])
    await revoke_site(view, "g")
    await enroll_site(view, "g")
    if is_applied_again:
        await apply_tasks(view, TASKS[:2])
    assert get_quorums(view)["second"] == 5
    request = RegisterTasksRequest(label_counts={"first": 50}, checked_tasks=("second",))
    await registry.register_tasks(view, "g", request)
    assert get_quorums(view)["second"] == 4


@pytest.mark.parametrize("seed", range(3))
async def test_no_order_of_losses_and_returns_lowers_a_quorum(view, seed):
    generator, events = random.Random(seed), []
    for _ in range(12):
        await apply_tasks(view, generator.sample(TASKS, generator.randint(1, 3)))
        for _ in range(12):
            event = generator.choice([enroll_site, revoke_site, drop_tasks_silently, register_all_tasks])
            site_id, before = generator.choice("abcdefg"), get_quorums(view)
            events.append((event.__name__, site_id))
            await event(view, site_id)
            assert all(quorum >= before[name] for name, quorum in get_quorums(view).items()), events


@pytest.mark.parametrize(("loss_generations", "previous_quorum"), [({"first": 3}, None), ({}, 5)])
def test_a_revocation_that_an_earlier_release_stored_still_counts(loss_generations, previous_quorum):
    record = SettingsRecord(settings=create_settings(TASKS[:1]), generation=3)
    site = SiteRecord(public_key=bytes(32), label_counts={"first": 50})
    revoked = replace(site, is_revoked=True, loss_generations=loss_generations).pin_quorum_tasks(record)
    quorums = previous_quorum and SimpleNamespace(encoder=4, heads={"first": previous_quorum})
    previous = SimpleNamespace(quorums=quorums, settings_generation=3)
    sites = dict.fromkeys("abcd", site) | dict.fromkeys("efg", revoked)
    assert compute_next_quorums(sites, record, previous).heads == {"first": 5}
