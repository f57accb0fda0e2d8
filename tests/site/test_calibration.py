"""Who is told that a head is miscalibrated at one site."""

import asyncio

from mtfed.protocol import site_api
from mtfed.protocol.site_api import Miscalibration
from mtfed.site.activity import read_activity
from mtfed.site.configuration import Policy
from mtfed.site.egress_log import read_records
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.records import RequestRecord
from mtfed.site.rounds.calibration import CHECK_INTERVAL
from tests.site.federation import (
    get_site_status,
    wait_for_installation,
    wait_until,
    write_dataset,
    write_labels,
)
from tests.support.commands import invoke_successfully

SILENT_POLICIES = {
    "no-metrics": Policy(reports_metrics=False),
    "budget": Policy(privacy_budget=PrivacyBudget(epsilon=3)),
    "few-positives": Policy(minimum_subject_count=31),
}


async def test_the_operator_is_always_told_and_the_administrator_if_the_policy_allows(
    start_federation, tmp_path
):
    federation = await start_federation(last_version=CHECK_INTERVAL)
    trained = await federation.enroll_site("trained")
    federation.start_site(trained)
    await wait_for_installation(trained, CHECK_INTERVAL)
    sites = {}
    for site_id, policy in (SILENT_POLICIES | {"reporting": Policy()}).items():
        write_dataset(tmp_path / f"{site_id}-data")
        write_labels(tmp_path / f"{site_id}-data", "sepsis", 300, positive_interval=10)
        sites[site_id] = state = await federation.enroll_site(site_id, policy=policy)
        federation.start_site(state)
        assert list(await wait_until(lambda state=state: read_activity(state).miscalibrated_tasks)) == [
            "sepsis"
        ]

    async def get_flags():
        return (await get_site_status(federation.admin, "reporting")).miscalibrated_tasks

    assert await wait_until(get_flags) == {"sepsis": Miscalibration.TOO_HIGH}
    alerts = (await federation.admin.get_status()).alerts
    assert any("task sepsis is too high at sites: reporting." in alert for alert in alerts)
    arguments = ("site", "status", "--state-directory", sites["no-metrics"].directory)
    output = " ".join((await asyncio.to_thread(invoke_successfully, *arguments)).stdout.split())
    assert "Task sepsis is miscalibrated" in output and "mean label is 0.1." in output

    write_labels(tmp_path / "reporting-data", "sepsis", 300)
    await federation.apply_settings(
        last_version=CHECK_INTERVAL - 1
    )  # A change of the settings ends the sites' polls.
    await wait_until(lambda: not read_activity(sites["reporting"]).miscalibrated_tasks)
    assert await get_flags() == {} == read_activity(trained).miscalibrated_tasks
    for site_id in SILENT_POLICIES:
        flags = [
            record.message["miscalibrated_tasks"]
            for record in read_records(sites[site_id].directory)
            if isinstance(record, RequestRecord) and record.path == site_api.REGISTER_TASKS.path
        ]
        assert flags and not any(flags)
