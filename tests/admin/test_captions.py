"""The captions of `mtfed status` and of the dashboard say what their figures are."""

import re

import pytest

from mtfed.simulation.cluster import run_cluster
from tests.admin.browsers import open_in_chromium, sign_in, wait_for_text
from tests.admin.commands import run_command
from tests.admin.federation import get_site_directories, write_federation
from tests.cluster.test_idling import wait_until_idle
from tests.coordinator.clusters import apply_settings
from tests.site.federation import wait_until


async def test_the_status_does_not_call_a_count_of_subjects_labels(start_cluster):
    output = await run_command("status", "--admin-directory", (await start_cluster()).admin_directory)
    (headings,) = (line.split() for line in output.splitlines() if re.search("Task .* Quorum", line))
    assert "Labels" not in headings


@pytest.mark.browser
async def test_the_dashboard_of_an_idle_federation_promises_no_earlier_round(tmp_path, sites_directory):
    async def read_idle_text(page):
        text = await wait_for_text(page, "#round", "")
        return "Encoder quorum" not in text and text

    path = write_federation(tmp_path, round_seconds=20)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        await apply_settings(cluster, last_version=None)
        await cluster.add_sites(get_site_directories(sites_directory))
        await wait_until_idle(cluster)
        async with open_in_chromium(cluster.replicas["replica-1"].url) as page:
            await sign_in(page, cluster.admin.directory.read_token())
            text = await wait_until(lambda: read_idle_text(page))
    assert "at least every 0:20" not in text
