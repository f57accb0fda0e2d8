"""The advice for a task whose sum the key holders withhold, because it has only one site."""

import asyncio

from msgspec.structs import replace

from mtfed.protocol.configuration import FederationConfiguration, read_toml
from mtfed.protocol.settings import SiteSettings
from tests.cluster.test_migrations import apply_changes
from tests.support.commands import invoke_successfully


async def test_the_status_names_the_missing_consent_of_a_tasks_only_site(start_cluster):
    cluster = await start_cluster(site_count=5, last_version=2)
    await cluster.wait_for_version(2)
    heads = (await cluster.admin.get_manifest(2)).heads
    name = "length_of_stay"  # A regression has no classes.
    tasks = read_toml(cluster.directory / "federation.toml", FederationConfiguration).tasks
    only_site = max(heads[name].site_weights, key=heads[name].site_weights.get)
    others = SiteSettings(tasks=tuple(tasks.keys() - {name}))
    await apply_changes(
        cluster,
        tasks=tasks | {name: replace(tasks[name], quorum=1)},
        sites=dict.fromkeys(cluster.sites.keys() - {only_site}, others),
        last_version=5,
    )
    await cluster.wait_for_version(5)
    result = await asyncio.to_thread(
        invoke_successfully, "status", "--admin-directory", cluster.admin_directory
    )
    assert "allows_unmasked_updates" in result.output
