"""`mtfed serve --tag` and `mtfed site approve`, beside a running site and its coordinator."""

import asyncio
import json
import os
import shutil

import pytest

import mtfed
from mtfed.admin.backup import create_backup, open_backup
from mtfed.admin.restore import restore_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.errors import ConfigurationError
from mtfed.site.activity import ActivityRecorder, read_activity
from mtfed.site.commands.enrollment import accept_epoch
from mtfed.site.versions.retained import RetainedVersion
from mtfed.storage.files import write_atomically
from tests.serving.servers import list_predictions, run_server
from tests.site.conftest import start_federation as start_federation
from tests.site.federation import CODES, cancel_task, wait_until
from tests.site.test_export import wait_for_retention
from tests.support.commands import invoke_successfully
from tests.support.models import read_subject_events


@pytest.fixture
async def site(start_federation):
    """Return the federation, which has three versions and no tag, and the state of its running site."""
    federation = await start_federation(last_version=3)
    state = await federation.enroll_site()
    federation.start_site(state)
    await wait_for_retention(state, "installed", 3)
    return federation, state


def create_request(federation):
    events = read_subject_events(federation.directory / "alpha-data")[0]
    return {"prediction_time": "2024-01-02T00:00:00", "events": events.to_dicts()}


async def predict_with_site_export(federation, state):
    directory = federation.directory / "export"
    await asyncio.to_thread(mtfed.export_site_version, state.directory, directory, tag="clinical")
    rows = mtfed.load_model(directory).predict(federation.directory / "alpha-data").filter(subject_id=0)
    return pytest.approx(rows["prediction"].to_list(), rel=1e-5)


async def test_the_server_follows_the_tag_and_the_mapping_and_needs_no_coordinator(site, tmp_path):
    (federation, state), expected = site, {}
    request, options = create_request(federation), ("--tag", "clinical", "--state-directory", state.directory)
    async with run_server(tmp_path / "log", *options) as server:
        await server.wait_for_warning("knows no tag 'clinical'")
        assert (await server.send_request("/v1/score", request))[0] == 503
        assert (await server.send_request("/readyz"))[0] == 503
        await federation.admin.set_tag("clinical", 2)
        await server.wait_for_version(2)
        expected[2] = await predict_with_site_export(federation, state)
        async with server.apply_load([request]) as answers:
            await federation.admin.set_tag("clinical", 3, allows_move=True)
            await wait_until(lambda: answers and answers[-1][1]["version"] == 3)
        expected[3] = await predict_with_site_export(federation, state)

        events = [event | {"code": event["code"].replace("lactate", "LAC")} for event in request["events"]]
        assert (await server.score_patient(request | {"events": events}))["unknown_codes"] == ["LAC"]
        mapping_path = federation.directory / "alpha-data/metadata/code_mapping.csv"
        write_atomically(mapping_path, b"local_code,code\nLAC,lactate\n")

        async def is_mapped():
            return list_predictions(await server.score_patient(request | {"events": events})) == expected[3]

        await wait_until(is_mapped)
    assert {answer["version"] for _, answer in answers} == {2, 3}
    assert all(list_predictions(answer) == expected[answer["version"]] for _, answer in answers)

    await federation.stop_site(state)
    await cancel_task(federation.replica_task)
    shutil.rmtree(federation.directory / "alpha-data")
    os.utime(state.tags_path, (86_400, 86_400))
    async with run_server(tmp_path / "log", *options) as server:
        await server.wait_for_version(3)
        answer = await server.score_patient(request)
    assert list_predictions(answer) == expected[3]
    assert "has not heard from the coordinator since 1970-01-02" in answer["warnings"][0]


async def test_only_an_approved_version_is_served(site, tmp_path):
    federation, state = site
    request, options = create_request(federation), ("--tag", "clinical", "--state-directory", state.directory)

    async def approve_version(version):
        await wait_for_retention(state, "tagged", (await federation.admin.get_tags())["clinical"])
        arguments = ("site", "approve", *options, "--version", version, "--reason", f"Review {version}")
        await asyncio.to_thread(invoke_successfully, *arguments)

    await federation.admin.set_tag("clinical", 2)
    async with run_server(tmp_path / "log", *options, "--require-approval") as server:
        await server.wait_for_warning("run `mtfed site approve`")
        await approve_version(2)
        await server.wait_for_version(2)
        await federation.admin.set_tag("clinical", 3, allows_move=True)
        await server.wait_for_warning("now names version 3, which awaits")
        with pytest.raises(ConfigurationError, match="names version 3, not 2"):
            await approve_version(2)
        assert (await server.score_patient(request))["version"] == 2
        await approve_version(3)
        await server.wait_for_version(3)
        answer = await server.score_patient(request)
    assert list_predictions(answer) == await predict_with_site_export(federation, state)
    assert answer["warnings"] == [] and server.log_path.read_text().count("which awaits") == 1
    records = list(map(json.loads, (state.directory / "serving/approvals.jsonl").read_text().splitlines()))
    assert [(record["version"], record["reason"]) for record in records] == [(2, "Review 2"), (3, "Review 3")]
    assert records[-1]["model_hash"] == answer["model_hash"]


async def test_a_tag_of_another_epoch_with_the_approved_number_gives_a_warning(site, tmp_path):
    (federation, state), options = site, ("--tag", "clinical", "--state-directory", site[1].directory)
    await create_backup(federation.admin, tmp_path / "backup")
    await federation.apply_settings(last_version=4)
    await federation.wait_for_version(4)
    await federation.admin.set_tag("clinical", 4)
    await wait_for_retention(state, "tagged", 4)
    await asyncio.to_thread(invoke_successfully, "site", "approve", *options)
    await cancel_task(federation.replica_task)
    await restore_cluster(open_backup(tmp_path / "backup"), tmp_path / "admin", tmp_path / "restored")
    replica = asyncio.create_task(run_replica(tmp_path / "restored" / "replica"))
    try:
        await wait_until(lambda: "accept-epoch 2" in (read_activity(state).blocking_error or ""))
        await accept_epoch(state.directory, 2)
        await federation.admin.resume_training()
        await federation.apply_settings(last_version=4)
        await federation.wait_for_version(4)
        await federation.admin.set_tag("clinical", 4)
        await wait_until(RetainedVersion(state, "tagged", 2, 4).has_files)
        async with run_server(tmp_path / "log", *options, "--require-approval") as server:
            await server.wait_for_version(4)
            assert (await server.send_request("/v1/model"))[1]["warnings"] == [
                "tag 'clinical' now names version 4 of epoch 2, which awaits `mtfed site approve`"
            ]
    finally:
        await cancel_task(replica)


async def test_a_head_is_not_adapted_to_labels_that_the_site_withholds(site, tmp_path):
    (federation, state), options = site, ("--tag", "clinical", "--state-directory", site[1].directory)
    await federation.admin.set_tag("clinical", 3)
    await wait_for_retention(state, "tagged", 3)
    await federation.stop_site(state)

    async def list_adapted_tasks():
        answer = await server.score_patient(create_request(federation))
        return [item["task"] for item in answer["predictions"] if item["is_recalibrated"]]

    async def has_one_adapted_task():
        return await list_adapted_tasks() == ["sepsis"]

    async with run_server(tmp_path / "log", *options) as server:
        await server.wait_for_version(3)
        assert await list_adapted_tasks() == ["mortality", "sepsis"]
        ActivityRecorder(state).set_wrong_labels({"mortality": "its labels are inverted"})
        await wait_until(has_one_adapted_task)
    result = await asyncio.to_thread(invoke_successfully, "site", "approve", *options)
    assert "task mortality is not adapted: its labels are inverted" in result.output


async def test_the_running_site_applies_a_rule_of_its_state_directory(site):
    federation, state = site
    state.rules_path.write_text(
        f"[stated]\nlabel_codes = {{{', '.join(f'{code} = {code!r}' for code in CODES)}}}\n"
    )
    await federation.apply_settings(last_version=4)

    async def has_answered():
        return read_activity(state).blocking_error or (await federation.admin.get_latest()).version == 4

    await wait_until(has_answered)
    assert (await federation.admin.get_latest()).version == 3
