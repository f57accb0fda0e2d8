"""An excluded site whose fault its trial round does not show."""

from mtfed.site.activity import read_activity
from tests.site.federation import get_site_status, wait_until
from tests.site.test_exclusion import excluded_site  # noqa: F401
from tests.support.open_bugs import mark_open_bug


@mark_open_bug("a trial round sends no update")
async def test_a_site_whose_uploads_fail_stays_excluded(excluded_site):  # noqa: F811
    federation, site = excluded_site
    forward_request = federation.proxy.intercept

    async def drop_uploads(exchange, forward):
        if exchange.path.endswith("/upload"):
            raise ConnectionResetError
        return await forward_request(exchange, forward)

    async def get_label_counts():
        return (await get_site_status(federation.admin, "beta")).label_counts

    async def has_ended_trial():
        return read_activity(site).blocking_error or await get_label_counts()

    federation.proxy.intercept = drop_uploads
    federation.start_site(site)
    await wait_until(has_ended_trial)
    assert await get_label_counts() == {}
