"""A key holder whose egress log is unwritable for a part of a round."""

import asyncio

from mtfed.runtime.failpoints import Failpoint
from mtfed.site.egress_log import FILE_NAME
from tests.coordinator.clusters import apply_settings


async def test_a_key_holder_answers_once_its_log_is_writable_again(start_cluster):
    cluster = await start_cluster(site_count=6, minimum_site_count=6, last_version=1)
    await cluster.wait_for_version(1)
    arm_breakpoint = cluster.breakpoints.arm_breakpoint
    with arm_breakpoint(Failpoint.HOLDER_ANSWER_CREATED, lambda _: True) as answer_hold:
        with arm_breakpoint(Failpoint.HOLDER_NAMED, lambda _: True) as crash_hold:
            await apply_settings(cluster, last_version=2)
            await cluster.sites[(await crash_hold).arrival.name].kill()
        hold = await answer_hold
        log_path = cluster.sites[hold.arrival.name].state.directory / FILE_NAME
        saved_path = log_path.rename(log_path.with_suffix(".saved"))
        log_path.with_suffix(".full").symlink_to("/dev/full")
        log_path.with_suffix(".full").replace(log_path)
    await asyncio.sleep(0.5)
    saved_path.replace(log_path)
    await cluster.wait_for_version(2)
    manifests = [await cluster.admin.get_manifest(version) for version in (1, 2)]
    assert manifests[1].round_number == manifests[0].round_number + 1
    assert hold.arrival.name in {answer.site_id for answer in manifests[1].answers}
