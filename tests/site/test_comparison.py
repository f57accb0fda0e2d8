"""`mtfed site compare`."""

import asyncio
import json

import numpy as np
import polars as pl
import pytest
from msgspec.structs import replace

from mtfed.protocol.errors import DataError, UnavailableError
from mtfed.site.commands.comparison import compare_models
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.versions.retained import RetainedVersion
from tests.formats.sample import update_site_configuration
from tests.site.federation import wait_until, write_dataset, write_labels
from tests.support.commands import invoke_successfully


async def run_site_until(federation, version, **options):
    state = await federation.enroll_site(**options)
    federation.start_site(state)
    await wait_until(RetainedVersion(state, "installed", 1, version).read_record)
    await federation.stop_site(state)
    return state


async def test_a_model_of_other_labels_loses_on_the_held_out_subjects_and_nothing_is_sent(
    start_federation, tmp_path
):
    quorums = {"mortality": 1, "sepsis": 1, "delirium": 5}
    tasks = {name: {"type": "binary", "quorum": quorum} for name, quorum in quorums.items()}
    federation = await start_federation(tasks=tasks)
    write_dataset(tmp_path / "alpha-data", tasks=tasks)
    write_labels(tmp_path / "alpha-data", "sepsis", 200)
    splits = pl.DataFrame(
        {"subject_id": range(300), "split": np.repeat(["train", "tuning", "held_out"], [160, 40, 100])}
    )
    splits.write_parquet(tmp_path / "alpha-data/metadata/subject_splits.parquet", mkdir=True)
    state = await run_site_until(federation, 1)
    labels_path = tmp_path / "alpha-data/labels/mortality/0.parquet"
    pl.read_parquet(labels_path).with_columns(~pl.col("boolean_value")).write_parquet(labels_path)
    files = {path: path.read_bytes() for path in state.directory.rglob("*") if path.is_file()}

    arguments = ("site", "compare", "--state-directory", state.directory, "--shared")
    result = json.loads((await asyncio.to_thread(invoke_successfully, *arguments, "--json")).stdout)
    mortality = result["tasks"]["mortality"]
    assert (result["split"], mortality["subject_count"], mortality["verdict"]) == ("held_out", 100, "worse")
    assert mortality["metrics"]["auroc"]["federation"]["value"] < 0.5
    assert mortality["metrics"]["auroc"]["local"]["value"] > 0.8  # The optimum is 0.89.
    assert result["omitted_tasks"] == {
        "sepsis": "no test subject has its label",
        "delirium": "its head has never been trained in version 1",
    }
    text = await asyncio.to_thread(invoke_successfully, *arguments)
    assert "this site alone is better" in text.stdout
    adapted = (await asyncio.to_thread(compare_models, state.directory)).tasks["mortality"].metrics["auroc"]
    assert adapted.federation.value > mortality["metrics"]["auroc"]["federation"]["value"]
    # The egress log is one of these files.
    assert files == {path: path.read_bytes() for path in state.directory.rglob("*") if path.is_file()}


async def test_without_a_held_out_split_the_validation_subjects_are_the_test_set(start_federation):
    federation = await start_federation(last_version=5)
    state = await run_site_until(federation, 5, policy=Policy(allowed_tasks=("sepsis",)))
    comparison = await asyncio.to_thread(compare_models, state.directory)
    assert (comparison.version, comparison.split, list(comparison.tasks)) == (5, "tuning", ["sepsis"])
    assert comparison.tasks["sepsis"].subject_count == pytest.approx(30, abs=12)
    assert comparison.tasks["sepsis"].metrics["auroc"].federation.value > 0.7


async def test_a_stopped_site_compares_no_obsolete_tag(start_federation):
    federation = await start_federation(last_version=3)
    state = await federation.enroll_site(policy=Policy(allowed_tasks=("sepsis",)))
    federation.start_site(state)
    await wait_until(RetainedVersion(state, "installed", 1, 3).read_record)
    await federation.admin.set_tag("clinical", 1)
    await wait_until(RetainedVersion(state, "tagged", 1, 1).read_record)
    await federation.stop_site(state)
    await federation.admin.set_tag("clinical", 2, allows_move=True)

    arguments = ("site", "compare", "--state-directory", state.directory, "--tag", "clinical", "--json")
    with pytest.raises(UnavailableError, match="version 2, which tag 'clinical' names"):
        await asyncio.to_thread(invoke_successfully, *arguments)
    result = await asyncio.to_thread(invoke_successfully, *arguments, "--offline")
    assert json.loads(result.stdout)["version"] == 1
    assert "is not confirmed" in result.stderr


@pytest.mark.filterwarnings("ignore:the head of task sepsis is no_evidence")
@pytest.mark.parametrize("split", [None, "tuning", "held_out"])
async def test_a_site_with_a_privacy_budget_is_never_tested_on_its_training_subjects(
    start_federation, tmp_path, split
):
    federation = await start_federation()
    write_dataset(tmp_path / "alpha-data", subject_count=1000)
    if split:
        splits = pl.DataFrame({"subject_id": range(900, 1000), "split": split})
        splits.write_parquet(tmp_path / "alpha-data/metadata/subject_splits.parquet", mkdir=True)
    policy = Policy(allowed_tasks=("sepsis",), privacy_budget=PrivacyBudget(epsilon=8))
    state = await run_site_until(federation, 1, policy=policy)
    if split:
        comparison = await asyncio.to_thread(compare_models, state.directory)
        assert (comparison.split, comparison.tasks["sepsis"].subject_count) == (split, 100)
        return
    for current_policy in (policy, replace(policy, privacy_budget=None)):
        update_site_configuration(state, policy=current_policy)
        with pytest.raises(DataError, match="has trained on every subject"):
            await asyncio.to_thread(compare_models, state.directory)
