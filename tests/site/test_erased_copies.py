"""After `mtfed data remove --state-directory`, no file of a running site has the patient."""

import asyncio
import json
import struct
from types import SimpleNamespace

import polars as pl
import pytest

from mtfed.admin.evaluation import evaluate_version
from mtfed.runtime.failpoints import Failpoint
from mtfed.site.configuration import Policy
from tests.admin.test_evaluation import write_site
from tests.data.standard_records import run_command
from tests.site.federation import write_dataset
from tests.site.test_export import wait_for_retention
from tests.support.open_bugs import check_setup, create_open_case

FIRST_ID = 5_432_109_876_000
"""Its eight bytes occur in no file by chance."""


def erase_subjects(directory, state, subject_ids):
    options = [item for subject_id in subject_ids for item in ("--subject", subject_id)]
    run_command("data", "remove", directory, *options, "--state-directory", state.directory)


@pytest.mark.parametrize(
    "is_during_round",
    [False, create_open_case(True, reason="a round stores baselines of data that it loaded earlier")],
)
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


@pytest.mark.parametrize(
    "is_evaluated",
    [False, create_open_case(True, reason="an evaluation migrates a copy outside of the site's cache")],
)
async def test_an_evaluation_leaves_no_copy_of_an_erased_patient(
    start_federation, tmp_path, monkeypatch, is_evaluated
):
    """An earlier release has imported the directory, and the policy prevents its migration in place."""
    temporary_directory = SimpleNamespace(name=str(tmp_path / "temporary"))
    monkeypatch.setattr("mtfed.data.legacy._create_temporary_directory", lambda: temporary_directory)
    path = write_site(directory := tmp_path / "alpha-data") / "data/0.parquet"
    no_text = pl.lit(None, pl.String)
    pl.read_parquet(path).with_columns(unit=no_text, text_value=no_text).write_parquet(path)
    metadata = {"dataset_name": "meds", "etl_name": "mtfed", "meds_version": "0.4.1"}
    (directory / "metadata/dataset.json").write_text(json.dumps(metadata))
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
    tables = {path: pl.read_parquet(path) for path in tmp_path.rglob("*.parquet")}
    assert [path for path, table in tables.items() if 17 in table.get_column("subject_id", default=[])] == []
