"""The administration and read commands, against a running replica with real sites."""

import json
import re
import shutil
import stat

import pytest

from mtfed.admin.client import AdminClient
from mtfed.model.inference.export import load_export
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.errors import ConfigurationError, ErrorCode, RequestError, UnavailableError
from mtfed.simulation.cluster import run_cluster
from mtfed.simulation.processes.arguments import REVOKED_EXIT_CODE
from tests.admin.commands import read_json, run_command
from tests.admin.federation import (
    BACKUP_VERSION,
    TASKS,
    UNUSUAL_SITE,
    get_site_directories,
    write_federation,
)
from tests.support.commands import invoke_command


@pytest.fixture
async def cluster(tmp_path, monkeypatch):
    path = write_federation(tmp_path, last_version=2)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
        monkeypatch.chdir(tmp_path)
        yield cluster


async def test_add_a_task_and_revoke_a_site(cluster, tmp_path, sites_directory):
    assert "Waiting for sites: 0 of 2" in await run_command("status")
    await cluster.add_sites(get_site_directories(sites_directory))
    await cluster.wait_for_version(2)
    output = await run_command("status")
    assert "Finished: last_version is 2" in output
    assert UNUSUAL_SITE in output
    assert "Task sepsis: its head is untrained. It has 1 of the 2 sites of its quorum." in output

    path = write_federation(tmp_path, tasks={"mortality": TASKS["mortality"]})
    output = await run_command("admin", "apply", path, "--dry-run")
    assert "task sepsis is not in" in output and "Nothing was applied" in output

    await run_command("admin", "pause")
    path = write_federation(tmp_path, last_version=6, tasks=TASKS | {"delirium": {"type": "binary"}})
    assert "tasks.delirium.type" in await run_command("admin", "apply", path, "--dry-run")
    assert (await read_json("status"))["settings"]["last_version"] == 2
    await run_command("admin", "apply", path)
    await run_command("admin", "revoke", "alpha")
    status = await read_json("status")
    assert (status["is_paused"], status["current_round"], status["latest"]["version"]) == (True, None, 2)
    await run_command("admin", "resume")
    assert await cluster.sites["alpha"].wait() == REVOKED_EXIT_CODE
    log = cluster.sites["alpha"].log_path.read_text()
    assert (
        log.endswith("error: site alpha is revoked; it needs a new invitation\n") and "Traceback" not in log
    )
    await cluster.wait_for_version(6)

    manifest = await read_json("versions", 6)
    assert set(manifest["heads"]["delirium"]["site_weights"]) == {"beta", UNUSUAL_SITE}
    contributions = await read_json("versions", "--site", "alpha")
    assert [(item["version"], item["applied_tasks"], item["withheld_tasks"]) for item in contributions] == [
        (version, ["mortality"], ["sepsis"]) for version in (1, 2)
    ]
    report = await read_json("audit")
    assert (report["violations"], report["recomputed_versions"][-2:]) == ([], [5, 6])


async def test_refused_commands_change_nothing(cluster, tmp_path):
    settings = (await cluster.admin.get_status()).settings
    tasks = TASKS | {"sepsis": {"type": "regression", "std": 2.0}}
    path = write_federation(tmp_path, name="other", model={"encoder": "40m"}, tasks=tasks, round_seconds=5)
    (tmp_path / "features.csv").write_text("code,mean,std\nheart_rate,0,1\nlactate,0,1\ncreatinine,0,1\n")
    with pytest.raises(ConfigurationError) as error:
        await run_command("admin", "apply", path)
    for key in ("name", "tasks.sepsis.type", "tasks.sepsis.std"):
        assert f"\n  {key} is " in str(error.value)
    with pytest.raises(RequestError, match="site alhpa was never invited"):
        await run_command("admin", "revoke", "alhpa")
    with pytest.raises(ConfigurationError, match="invalid site ID"):
        await run_command("admin", "invite", "../alpha")
    with pytest.raises(ConfigurationError, match="is not an invitation for alpha"):
        await run_command("admin", "invite", "alpha", "--output", path)
    with pytest.raises(ConfigurationError, match="there is no version 3; the latest is 0"):
        await run_command("versions", 3)
    status = await cluster.admin.get_status()
    assert (status.settings, status.sites) == (settings, ())


async def test_invitation_is_private_and_needs_the_token(cluster, tmp_path):
    await run_command("admin", "invite", UNUSUAL_SITE)
    path = tmp_path / f"{UNUSUAL_SITE}.invitation.json"
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    assert json.loads(path.read_bytes())["site_id"] == UNUSUAL_SITE
    assert "No version contains" in await run_command("versions", "--site", UNUSUAL_SITE)
    other_directory = shutil.copytree(cluster.admin_directory, tmp_path / "other")
    (other_directory / "token").write_text("incorrect")
    with pytest.raises(RequestError) as error:
        await run_command("admin", "invite", "beta", "--admin-directory", other_directory)
    assert error.value.code is ErrorCode.UNAUTHORIZED
    assert [site.site_id for site in (await cluster.admin.get_status()).sites] == [UNUSUAL_SITE]

    await cluster.replicas["replica-1"].kill()
    async with AdminClient(cluster.admin_directory, timeout_seconds=0) as client:
        with pytest.raises(UnavailableError, match=cluster.replicas["replica-1"].url):
            await client.get_status()


async def test_the_longest_site_ids_get_distinct_invitation_files(cluster, tmp_path):
    site_ids = {"\U00020bb7" * 63 + last for last in "\U00020bb7\U00020bb8"}
    await run_command("admin", "invite", *site_ids)
    paths = list(tmp_path.glob("*.invitation.json"))
    assert {json.loads(path.read_bytes())["site_id"] for path in paths} == site_ids


@pytest.mark.parametrize("version", [0, 7, BACKUP_VERSION - 2, BACKUP_VERSION])
def test_export_rebuilds_any_version(backup, tmp_path, version):
    source = ("--backup", backup.directory)
    destinations = ("--output-directory", tmp_path / "model", "--snapshot", tmp_path / "snapshot")
    result = invoke_command("export", "--version", version, *destinations, *source)
    record = json.loads(invoke_command("versions", "--json", *source).output)[version]
    assert load_export(tmp_path / "model").manifest.model_hash == record["model_hash"]
    assert hash_bytes((tmp_path / "snapshot").read_bytes()) == record["model_hash"]
    assert (f"stale in version {version}: sepsis" in result.output) == (version > 0)


def test_version_tables_print_names_literally(backup):
    source = ("--backup", backup.directory)
    assert UNUSUAL_SITE in invoke_command("versions", 1, *source).output
    assert (
        invoke_command("versions", "--limit", 4, *source).output.partition("Validation")[0].count("sepsis")
        == 4
    )
    assert (
        invoke_command("versions", "--site", UNUSUAL_SITE, *source).output.count("mortality")
        == BACKUP_VERSION
    )
    with pytest.raises(ConfigurationError, match="site Alpha was never invited"):
        invoke_command("versions", "--site", "Alpha", *source)


def test_missing_admin_directory_names_the_option(tmp_path):
    with pytest.raises(ConfigurationError, match="--admin-directory"):
        invoke_command("status", "--admin-directory", tmp_path)


async def test_the_release_is_shown():
    assert re.fullmatch(r"mtfed \d\S* \(protocol \d+\)\n", await run_command("--version"))


def test_running_the_cluster_directory_names_a_replica_directory(tmp_path):
    with pytest.raises(ConfigurationError, match="such as cluster/replica-1"):
        invoke_command("coordinator", "run", tmp_path)


async def test_a_dry_run_refuses_a_removed_task_that_returns_with_another_type(cluster, tmp_path):
    await run_command("admin", "apply", write_federation(tmp_path, tasks={"mortality": TASKS["mortality"]}))
    path = write_federation(tmp_path, tasks=TASKS | {"sepsis": {"type": "regression"}})
    with pytest.raises(ConfigurationError, match=r"tasks\.sepsis\.type is 'binary' in the federation"):
        await run_command("admin", "apply", path, "--dry-run")
    assert "Applied" in await run_command("admin", "apply", write_federation(tmp_path))
