"""The site's open bugs. README.md lists them under "Known issues"."""

import pytest

from mtfed.protocol.errors import RequestError
from mtfed.site.commands.audit import audit_site
from tests.site.test_privacy_budget import run_until_version


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a revoked key cannot read the manifests")
async def test_a_revoked_site_can_audit_its_earlier_updates(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site()
    await run_until_version(federation, site, 1)
    await federation.admin.revoke_site("alpha")
    try:
        included_versions = (await audit_site(site.directory)).included_versions
    except RequestError:
        included_versions = ()
    assert included_versions == (1,)
