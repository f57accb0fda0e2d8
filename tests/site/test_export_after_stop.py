"""`site export` at a site that was stopped just after it had installed a version."""

import asyncio

import pytest

from tests.site.federation import wait_for_installation
from tests.site.test_export import check_export, wait_for_retention


@pytest.mark.xfail(
    strict=False,  # A race: a poll can bring the manifest, and the site can store it before the stop.
    raises=AssertionError,
    reason="a site installs a version before it stores the manifest that an export needs",
)
async def test_a_stopped_site_exports_the_version_that_it_has_installed(start_federation):
    federation = await start_federation()
    federation.start_site(site := await federation.enroll_site())
    await wait_for_retention(site, "installed", 1)
    forward_request, is_stopped = federation.proxy.intercept, asyncio.Event()

    async def delay_manifests(exchange, forward):
        if exchange.path.endswith("/2/manifest"):
            await is_stopped.wait()
        return await forward_request(exchange, forward)

    federation.proxy.intercept = delay_manifests
    await federation.apply_settings(last_version=2)
    await wait_for_installation(site, 2)
    await federation.stop_site(site)
    is_stopped.set()
    assert await check_export(federation, site) == 2
