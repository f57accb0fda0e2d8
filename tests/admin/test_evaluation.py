"""`mtfed admin evaluate`, `mtfed report` and the dashboard's model card, on real replicas and sites."""

import asyncio
import contextlib
import json

import numpy as np
import polars as pl
import pytest

import mtfed
from mtfed.admin import accounts
from mtfed.protocol import site_api
from mtfed.protocol.cluster import Service
from mtfed.protocol.errors import ConfigurationError, RequestError
from mtfed.protocol.roles import Role
from mtfed.simulation.cluster import run_cluster
from mtfed.simulation.members import SiteOptions
from mtfed.site.configuration import Policy
from mtfed.site.egress_log import read_records
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.records import RequestRecord
from tests.admin.browsers import open_in_chromium, sign_in, wait_for_text
from tests.admin.commands import run_command
from tests.admin.federation import write_federation
from tests.coordinator.clusters import apply_settings
from tests.site.federation import write_dataset
from tests.site.test_privacy import set_policy
from tests.support.commands import invoke_successfully

MARKUP = "<img src=x onerror=alert(1)>"
TASKS = ("mortality", MARKUP)
TAGGED_VERSION = 4
HELD_OUT_COUNT = 400


def write_site(directory, *, has_held_out_split=True):
    write_dataset(directory, tasks=TASKS, subject_count=300 + HELD_OUT_COUNT)
    if has_held_out_split:
        splits = pl.DataFrame({"subject_id": range(300, 300 + HELD_OUT_COUNT), "split": "held_out"})
        splits.write_parquet(directory / "metadata/subject_splits.parquet", mkdir=True)
    return directory


@pytest.fixture
def start_tagged_cluster(tmp_path, monkeypatch):
    """The tag `clinical` names the latest version, and the rounds continue once the block has begun."""

    @contextlib.asynccontextmanager
    async def start(sites, *, replica_count=1, **other_tasks):
        tasks = {task: {"type": "binary"} for task in TASKS} | other_tasks
        path = write_federation(tmp_path, name=MARKUP, tasks=tasks, last_version=TAGGED_VERSION)
        async with run_cluster(path, tmp_path / "run", replica_count=replica_count) as cluster:
            monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
            await cluster.add_sites({f"site-{index}": site for index, site in enumerate(sites)})
            await cluster.wait_for_version(TAGGED_VERSION)
            await cluster.admin.set_tag("clinical", TAGGED_VERSION)
            with pytest.raises(ConfigurationError, match="last_version is 4"):
                await run_command("admin", "evaluate", "--tag", "clinical")
            await apply_settings(cluster, last_version=None)
            yield cluster

    return start


async def evaluate_tag(*options):
    arguments = ("admin", "evaluate", "--tag", "clinical", "--json", *options)
    return json.loads((await asyncio.to_thread(invoke_successfully, *arguments)).stdout)


def get_result(card):
    return card["tasks"]["mortality"]["held_out"]["mortality"]


async def test_a_masked_evaluation_covers_the_exact_metrics_and_survives_a_failover(
    start_tagged_cluster, tmp_path
):
    data_directory = write_site(tmp_path / "data")
    sites = [
        *[data_directory] * 3,
        write_site(tmp_path / "unsplit", has_held_out_split=False),
        SiteOptions(data_directory=data_directory, policy=Policy(allows_evaluation=False)),
    ]
    async with start_tagged_cluster(sites, replica_count=3) as cluster:
        await accounts.add_user(cluster.admin, "viewer", Role.VIEWER, tmp_path / "viewer")
        await accounts.add_user(cluster.admin, "approver", Role.APPROVER, tmp_path / "approver")
        with pytest.raises(RequestError, match="needs the role operator or approver"):
            await evaluate_tag("--admin-directory", tmp_path / "viewer")
        command = asyncio.create_task(evaluate_tag("--admin-directory", tmp_path / "approver"))
        while "evaluation" not in (await accounts.list_changes(cluster.admin))[-1].description:
            assert not command.done(), command.result()
        await cluster.replicas[cluster.get_leader_name()].kill()
        card = await command

        await asyncio.to_thread(
            mtfed.export_version, cluster.admin_directory, tmp_path / "model", tag="clinical"
        )
        exact = mtfed.load_model(tmp_path / "model").evaluate(data_directory, split="held_out")["mortality"]
        result = get_result(card)
        assert (card["version"], result["site_count"], card["tasks"]["mortality"]["member_count"]) == (
            4,
            3,
            5,
        )
        assert result["row_count"] == pytest.approx(3 * HELD_OUT_COUNT, abs=60)
        for name in ("auroc", "auprc"):
            estimate = result["metrics"][name]
            assert estimate["lower"] < getattr(exact, name) < estimate["upper"] < estimate["lower"] + 0.15
        manifest = await cluster.admin.get_manifest(card["evaluation_version"])
        assert manifest.answers and manifest.evaluation.tasks["mortality"][0].histograms[0].noise_scale > 2
        assert await evaluate_tag("--admin-directory", tmp_path / "viewer") == card

        await run_command("admin", "pause")
        await run_command("coordinator", "backup", "--output-directory", tmp_path / "backup")
        await run_command("audit", "--backup", tmp_path / "backup")
        await run_command("report", "--backup", tmp_path / "backup", "--output-directory", tmp_path / "card")
        assert json.loads((tmp_path / "card/metrics.json").read_text()) == card


async def test_a_repeated_evaluation_keeps_two_thirds_of_its_noise(start_tagged_cluster, tmp_path):
    async with start_tagged_cluster([write_site(tmp_path / "data")] * 2) as cluster:
        counts = []
        for _ in range(3):
            manifest = await cluster.admin.get_manifest(
                (await evaluate_tag("--refresh"))["evaluation_version"]
            )
            # No prediction is this low, so these bins have only noise.
            histograms = [
                item for (output,) in manifest.evaluation.tasks.values() for item in output.histograms
            ]
            counts.append(np.concatenate([item.counts[:20] for item in histograms]))
    assert np.corrcoef(counts)[np.triu_indices(3, 1)].mean() == pytest.approx(2 / 3, abs=0.25)
    assert np.std(np.mean(counts, axis=0)) > 3


async def test_each_output_of_an_ordinal_task_has_its_own_result(start_tagged_cluster, tmp_path):
    data_directory = write_site(tmp_path / "data")
    rows = pl.read_parquet(data_directory / "labels/mortality/0.parquet")
    grades = pl.col("boolean_value") * (1 + (pl.col("subject_id") % 4 == 0))
    labels = rows.with_columns(integer_value=grades).drop("boolean_value")
    labels.write_parquet(data_directory / "labels/grade/0.parquet", mkdir=True)
    grade = {"type": "ordinal", "classes": ["none", "mild", "severe"]}
    async with start_tagged_cluster([data_directory] * 3, grade=grade):
        results = (await evaluate_tag())["tasks"]["grade"]["held_out"]
    prevalences = {name: result["metrics"]["prevalence"]["value"] for name, result in results.items()}
    assert prevalences == pytest.approx({"grade: above none": 0.5, "grade: above mild": 0.25}, abs=0.05)


async def test_a_site_with_a_budget_pays_for_its_counts(start_tagged_cluster, tmp_path):
    data_directory = write_site(tmp_path / "data")
    budget = PrivacyBudget(epsilon=8, round_count=200)
    sites = [data_directory, SiteOptions(data_directory=data_directory, policy=Policy(privacy_budget=budget))]
    async with start_tagged_cluster(sites) as cluster:
        card = await evaluate_tag()
        await run_command("admin", "pause")
        manifest = await cluster.admin.get_manifest(card["evaluation_version"])
        costs = {
            record.message["round_number"]: record.message["release_cost"]
            for record in read_records(cluster.sites["site-1"].state.directory)
            if getattr(record, "path", None) == site_api.UPLOAD.path and isinstance(record, RequestRecord)
        }
    assert get_result(card)["site_count"] == 2
    assert costs[manifest.round_number] == pytest.approx(2 * budget.round_cost)  # With the round's training.
    noise_scale = manifest.evaluation.tasks["mortality"][0].histograms[0].noise_scale
    assert noise_scale**2 > 2 * len(TASKS) / budget.round_cost


@pytest.mark.browser
async def test_the_dashboard_and_the_file_show_the_card_with_names_as_text(start_tagged_cluster, tmp_path):
    async def check_card(page):
        await wait_for_text(page, ".model-card", MARKUP)
        assert f"{auroc:.3f}" in await page.inner_text(".model-card table >> nth=0")
        assert await page.locator(".model-card img").count() == 0
        assert await page.locator(".model-card svg").count() == 3 * len(TASKS)
        box = await page.locator(".model-card .curve").first.bounding_box()
        assert min(box["width"], box["height"]) > 150
        await page.click(".model-card summary >> nth=0")
        assert "Specificity" in await page.inner_text(".model-card details >> nth=0")

    async with start_tagged_cluster([write_site(tmp_path / "data")] * 2) as cluster:
        url = cluster.admin.configuration.replicas[0].get_url(Service.API)
        async with open_in_chromium(url) as page:
            await sign_in(page, cluster.admin.directory.read_token())
            await wait_for_text(page, "#card", "No version has a held-out evaluation")
            auroc = get_result(await evaluate_tag())["metrics"]["auroc"]["value"]
            await check_card(page)
        await run_command("report", "--tag", "clinical", "--output-directory", tmp_path / "card")
    async with open_in_chromium((tmp_path / "card/model_card.html").as_uri()) as page:
        await check_card(page)


async def test_a_refresh_without_counts_keeps_the_earlier_figures(start_tagged_cluster, tmp_path):
    async with start_tagged_cluster([write_site(tmp_path / "data")] * 3) as cluster:
        first = await evaluate_tag()
        assert get_result(first)["metrics"]
        for site in cluster.sites.values():
            await site.kill()
            set_policy(site.state, allows_evaluation=False)
        for site in cluster.sites.values():
            await site.start()
        for _ in range(2):
            card = await evaluate_tag("--refresh")
            manifest = await cluster.admin.get_manifest(card["evaluation_version"])
            assert not any(outputs[0].site_count for outputs in manifest.evaluation.tasks.values())
            assert get_result(card) == get_result(first)
            assert card["tasks"]["mortality"]["earlier_evaluation_version"] == first["evaluation_version"]
