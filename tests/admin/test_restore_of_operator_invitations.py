"""A restore must not forget the sites that an operator's account has invited since the backup."""

import contextlib

from mtfed.protocol.errors import RequestError
from mtfed.protocol.masking import MINIMUM_MASKED_SITE_COUNT
from tests.admin.commands import read_json, run_command
from tests.admin.test_site_keys import restore_backup


async def test_a_site_that_an_operator_invited_after_the_backup_still_counts_toward_the_masks(
    start_cluster, small_cohort, tmp_path, monkeypatch
):
    cluster = await start_cluster()
    monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
    monkeypatch.chdir(tmp_path)
    await run_command("admin", "user", "add", "olga", "--role", "operator")
    await run_command(
        "admin", "invite", *(f"early-{index}" for index in range(MINIMUM_MASKED_SITE_COUNT - 1))
    )
    await run_command("coordinator", "backup", "--output-directory", "backup")
    await run_command("admin", "invite", "late", "--admin-directory", "admin-olga")
    options = ("--data-directory", small_cohort / "sites/site-000", "--state-directory", "late")
    await run_command("site", "enroll", "late.invitation.json", *options)
    async with restore_backup(cluster, tmp_path):
        with contextlib.suppress(RequestError):
            await run_command("site", "accept-epoch", 2, "--state-directory", "late")
        site_ids = [site["site_id"] for site in (await read_json("status"))["sites"]]
    assert len(site_ids) == MINIMUM_MASKED_SITE_COUNT, site_ids
