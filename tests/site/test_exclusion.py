"""What a site does after `admin exclude-absent` has excluded it."""

import contextlib

from mtfed.protocol.errors import UnavailableError
from mtfed.site.activity import read_activity
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from tests.site.federation import get_site_status, wait_until
from tests.site.test_privacy import set_policy


async def test_a_trial_spends_no_budget_and_a_site_without_consent_stays_excluded(start_federation):
    federation = await start_federation(minimum_site_count=3)
    admin, budget = federation.admin, PrivacyBudget(epsilon=8, round_count=10)
    healthy = await federation.enroll_site("alpha", registers_tasks=True)
    absent = await federation.enroll_site("beta", policy=Policy(privacy_budget=budget), registers_tasks=True)
    declining = await federation.enroll_site("gamma", registers_tasks=True)
    declining.masking_marker_path.touch()
    federation.start_site(declining)
    await wait_until(lambda: read_activity(declining).rounds)
    for site in (healthy, absent):
        federation.start_site(site)
    await federation.wait_for_version(1)
    await federation.stop_site(absent)
    excluded_ids = set()

    async def exclude_sites():
        with contextlib.suppress(UnavailableError):
            excluded_ids.update(await admin.exclude_absent_sites())
        return excluded_ids == {"beta", "gamma"}

    async def is_member(site_id):
        return bool((await get_site_status(admin, site_id)).label_counts)

    await wait_until(exclude_sites)
    ledger, piece_count = absent.ledger_path.read_bytes(), len(federation.list_pieces())
    federation.start_site(absent)
    await wait_until(lambda: is_member("beta"))
    assert (absent.ledger_path.read_bytes(), len(federation.list_pieces())) == (ledger, piece_count)

    await federation.apply_settings(last_version=2)
    await federation.wait_for_version(2)
    assert not await is_member("gamma")
    await wait_until(lambda: "the site is excluded" in (read_activity(declining).blocking_error or ""))
    set_policy(declining, allows_unmasked_updates=True)
    await federation.apply_settings(last_version=3)
    await wait_until(lambda: is_member("gamma"))
