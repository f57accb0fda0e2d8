"""After `mtfed data remove --state-directory`, no file of a running site has the patient."""

import asyncio
import json
import os
import struct
from types import SimpleNamespace

import polars as pl
import pytest

from mtfed.admin.evaluation import evaluate_version
from mtfed.data.legacy import resolve_directory
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.site_api import DeclineReason
from mtfed.protocol.task_definitions.documents import hash_definition
from mtfed.protocol.validation import Baseline
from mtfed.runtime.failpoints import Failpoint
from mtfed.site.activity import ActivityRecorder, read_activity
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.rounds.baselines import StoredBaselines
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.state import SiteState
from mtfed.site.task_definitions import derive_site_labels, store_definition
from tests.admin.test_evaluation import write_site
from tests.data.samples import NOW, write_parquet
from tests.data.standard_records import run_command
from tests.site.federation import write_dataset
from tests.site.test_export import wait_for_retention
from tests.site.test_monitoring import write_admissions
from tests.site.test_policy_bypasses import MORTALITY, create_stay, write_stays
from tests.support.commands import invoke_command
from tests.support.open_bugs import check_setup

FIRST_ID = 5_432_109_876_000
"""Its eight bytes occur in no file by chance."""


@pytest.fixture(autouse=True)
def redirect_temporary_copies(tmp_path, monkeypatch):
    temporary_directory = SimpleNamespace(name=str(tmp_path / "temporary"))
    monkeypatch.setattr("mtfed.data.legacy._create_temporary_directory", lambda: temporary_directory)


def convert_to_earlier_import(directory):
    path, no_text = directory / "data/0.parquet", pl.lit(None, pl.String)
    pl.read_parquet(path).with_columns(unit=no_text, text_value=no_text).write_parquet(path)
    metadata = {"dataset_name": "meds", "etl_name": "mtfed", "meds_version": "0.4.1"}
    (directory / "metadata/dataset.json").write_text(json.dumps(metadata))
    return directory


def create_state(tmp_path):
    (state := SiteState(tmp_path / "state")).directory.mkdir()
    state.configuration_path.write_text('data_directory = "meds"\n')
    return state


def list_tables_with_subject(directory, subject_id):
    tables = {path: pl.read_parquet(path) for path in directory.rglob("*.parquet")}
    return [
        path for path, table in tables.items() if subject_id in table.get_column("subject_id", default=[])
    ]


def erase_subjects(directory, state, subject_ids):
    options = [item for subject_id in subject_ids for item in ("--subject", subject_id)]
    run_command("data", "remove", directory, *options, "--state-directory", state.directory)


@pytest.mark.parametrize("is_during_round", [False, True])
async def test_a_running_round_does_not_store_an_erased_patient(
    start_federation, install_hook, tmp_path, is_during_round
):
    def erase_in_first_round(step, round_number):
        if is_during_round and step is Failpoint.SITE_TRAINED and not erased_rounds:
            erase_subjects(directory, state, subject_ids)
            erased_rounds.append(round_number)

    write_dataset(directory := tmp_path / "alpha-data")
    for path in directory.rglob("*.parquet"):
        pl.read_parquet(path).with_columns(pl.col("subject_id") + FIRST_ID).write_parquet(path)
    subject_ids, erased_rounds = range(FIRST_ID, FIRST_ID + 20), []
    federation = await start_federation(last_version=1)
    state = await federation.enroll_site()
    install_hook(erase_in_first_round)
    federation.start_site(state)
    await wait_for_retention(state, "installed", 1)
    await federation.stop_site(state)
    check_setup(bool(erased_rounds) == is_during_round, "the round did not reach the failpoint")
    if not is_during_round:
        await asyncio.to_thread(erase_subjects, directory, state, subject_ids)
    contents = b"".join(path.read_bytes() for path in state.directory.glob("*.msgpack"))
    assert [item for item in subject_ids if struct.pack("<q", item) in contents] == []


@pytest.mark.parametrize("is_evaluated", [False, True])
async def test_an_evaluation_leaves_no_copy_of_an_erased_patient(start_federation, tmp_path, is_evaluated):
    """An earlier release has imported the directory, and the policy prevents its migration in place."""
    directory = convert_to_earlier_import(write_site(tmp_path / "alpha-data"))
    federation = await start_federation(last_version=2)
    state = await federation.enroll_site(policy=Policy(allowed_tasks=("mortality",)))
    federation.start_site(state)
    await federation.wait_for_version(2)
    await federation.admin.set_tag("clinical", 2)
    await wait_for_retention(state, "tagged", 2)
    if is_evaluated:
        await federation.apply_settings(last_version=None)
        await evaluate_version(federation.admin, 2)
    await federation.stop_site(state)
    await asyncio.to_thread(erase_subjects, directory, state, [17])
    assert list_tables_with_subject(tmp_path, 17) == []


async def test_no_command_of_an_upgraded_site_opens_other_labels_or_leaves_a_copy(start_federation, tmp_path):
    write_admissions(directory := tmp_path / "alpha-data")
    splits = pl.DataFrame({"subject_id": range(100, 300), "split": "held_out"})
    write_parquet(directory / "metadata/subject_splits.parquet", splits)
    convert_to_earlier_import(directory)
    (path := directory / "labels/hiv/0.parquet").parent.mkdir()
    path.write_bytes(b"Any read of this file fails.")
    federation = await start_federation(last_version=2)
    state = await federation.enroll_site(policy=Policy(allowed_tasks=("mortality",)))
    federation.start_site(state)
    await wait_for_retention(state, "installed", 2)
    await federation.stop_site(state)
    for command in (["export", "--output-directory", tmp_path / "export"], ["compare"], ["monitor"]):
        result = await asyncio.to_thread(
            invoke_command, "site", *command, "--state-directory", state.directory
        )
        assert result.exit_code in (0, 3), result.output  # 3 is a finding of the monitor.
    assert not (tmp_path / "temporary").exists()
    path.unlink()
    await asyncio.to_thread(erase_subjects, directory, state, [17])
    assert list_tables_with_subject(tmp_path, 17) == []


def test_an_upgraded_site_derives_labels_without_opening_other_labels(tmp_path):
    directory = convert_to_earlier_import(write_stays(tmp_path / "meds", create_stay(60, NOW, "MEDS_DEATH")))
    (directory / "labels/hiv").mkdir(parents=True)
    (directory / "labels/hiv/0.parquet").write_bytes(b"Any read of this file fails.")
    state, key = SiteState(tmp_path / "state"), hash_definition(MORTALITY)
    store_definition(state, MORTALITY)
    policy = Policy(allowed_tasks=("task",), accepted_definitions={"task": key})
    tasks = {"task": TaskSettings(type="binary", definition=key)}
    assert not derive_site_labels(
        state, SiteConfiguration(data_directory=directory, policy=policy), tasks
    ).exclusions
    (path,) = state.cache_directory.glob("migrated/*/labels/task/*.parquet")
    assert pl.read_parquet(path)["boolean_value"].sum() == 1


def test_a_long_running_reader_deletes_its_temporary_copy_after_an_erasure(tmp_path):
    directory = convert_to_earlier_import(write_site(tmp_path / "meds"))
    policy = ReadPolicy(allowed_tasks=("mortality",))
    assert resolve_directory(directory, policy=policy).is_relative_to(tmp_path / "temporary")
    run_command("data", "remove", directory, "--subject", 17)
    assert resolve_directory(directory, policy=policy) == directory
    assert list_tables_with_subject(tmp_path, 17) == []


def test_no_stored_error_names_an_erased_patient(tmp_path):
    directory, state = write_site(tmp_path / "meds"), create_state(tmp_path)
    recorder = ActivityRecorder(state)
    error = DeclineError(DeclineReason.DATA_ERROR, "labels/sepsis: subject_id 17 has different labels")
    recorder.record_round(1, 1, "declined", error)
    recorder.set_blocking_error(error)
    recorder.set_wrong_labels({"sepsis": "its labels contradict the median site's"})
    assert b"subject_id 17" in state.activity_path.read_bytes()
    assert state.activity_path.stat().st_mode & 0o777 == 0o600
    erase_subjects(directory, state, [17])
    assert b"subject_id 17" not in state.activity_path.read_bytes()
    recorder.record_round(1, 2, "acknowledged", "1 byte")
    assert b"subject_id 17" not in state.activity_path.read_bytes()
    assert read_activity(state).wrong_labels == {"sepsis": "its labels contradict the median site's"}


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can write another user's state directory")
def test_the_sites_user_keeps_its_files_when_root_erases(tmp_path):
    directory, state = write_site(tmp_path / "meds"), create_state(tmp_path)
    subjects = struct.pack("<qqfI", 17, 0, 1, 0)
    state.write_file(
        state.baselines_path, StoredBaselines(tasks={"task": Baseline(version=1, subjects=subjects)})
    )
    for path in [state.directory, *state.directory.rglob("*")]:
        os.chown(path, 4321, 4321)
    erase_subjects(directory, state, [17])
    assert subjects not in state.baselines_path.read_bytes()
    assert {path.stat().st_uid for path in state.directory.rglob("*")} == {4321}
