"""An open bug in the copy of a site's policy."""

import pytest

from mtfed.site.client import connect_site
from mtfed.site.commands.data_check import check_data
from tests.site.test_privacy import set_policy


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="only a running, connected site copies an edited policy"
)
async def test_an_enrollment_keeps_the_policy_that_site_check_has_read(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    set_policy(site, allowed_tasks=("sepsis",))
    async with connect_site(site) as client:
        list(check_data(site, await client.get_federation()))
    site.configuration_path.unlink()
    await federation.enroll_site()
    assert site.read_configuration().policy.allowed_tasks == ("sepsis",)
