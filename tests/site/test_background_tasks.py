"""A site's background task does not end silently."""

from mtfed.site.client import SiteClient
from tests.site.federation import wait_for_installation


async def test_a_running_site_logs_the_failure_of_a_background_task(start_federation, monkeypatch, caplog):
    async def raise_error(client):
        raise RuntimeError("an unexpected error")

    monkeypatch.setattr(SiteClient, "fail_back_periodically", raise_error)
    federation = await start_federation()
    federation.start_site(state := await federation.enroll_site())
    await wait_for_installation(state, 1)
    assert "an unexpected error" in caplog.text
