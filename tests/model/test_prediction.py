"""Export, `mtfed evaluate`, `mtfed predict` and the Python API."""

import asyncio
import dataclasses
import json
import shutil
import subprocess
import sys
from datetime import datetime

import numpy as np
import polars as pl
import pytest
import safetensors.torch
from msgspec.structs import replace

import mtfed
from mtfed.codec import hash_model
from mtfed.model.inference.export import Export, export_model, load_export, shift_head, write_export
from mtfed.protocol.base import hash_bytes
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration, read_toml
from mtfed.protocol.errors import ConfigurationError, DataError, FormatError, VerificationError
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import InProcessFederation, define_federation, load_sites
from mtfed.site.configuration import Policy
from mtfed.tasks import create_task_type
from tests.support.commands import invoke_successfully

STALE_TASK = "pulmonary_embolism"


@pytest.fixture(scope="module")
def configuration(small_cohort):
    return read_toml(small_cohort / "federation.toml", FederationConfiguration)


@pytest.fixture(scope="module")
def export_directory(small_cohort, configuration, tmp_path_factory):
    """Version 6, in which the rare task's head is stale since version 5."""
    definition, model = define_federation(configuration)
    settings = replace(configuration.get_settings(), encoder_quorum=1)
    datasets = load_sites(small_cohort / "sites", definition, settings)
    federation = InProcessFederation(
        definition, model, settings=settings, datasets=datasets, policy=Policy(minimum_subject_count=0)
    )
    for _ in range(5):
        federation.run_round()
    tasks = settings.tasks | {STALE_TASK: TaskSettings(type="binary", quorum=99)}
    federation.apply_settings(replace(settings, tasks=tasks))
    manifest = federation.run_round()
    directory = tmp_path_factory.mktemp("export")
    export_model(directory, definition=definition, manifest=manifest, model=federation.model)
    return directory


def test_an_export_holds_the_exact_version_and_its_stale_marks(export_directory):
    export = load_export(export_directory)
    assert hash_model(export.model) == export.manifest.model_hash
    tasks = json.loads((export_directory / "export.json").read_text())["tasks"]
    assert [name for name, task in tasks.items() if task["is_stale"]] == [STALE_TASK]
    tensors = safetensors.torch.load_file(export_directory / "model.safetensors")
    assert tensors["heads.mortality.weight"].shape == (1, export.definition.layout.head_size - 1)


@pytest.mark.parametrize(
    ("file_name", "damage", "error"),
    [
        ("model.safetensors", lambda data: data[:-1] + bytes([data[-1] ^ 1]), VerificationError),
        ("model.safetensors", lambda data: data[:1000], FormatError),
        (
            "manifest.json",
            lambda data: data.replace(b'"is_stale": true', b'"is_stale": false'),
            VerificationError,
        ),
        ("definition.json", lambda data: data.replace(b"AGE", b"Age"), VerificationError),
        (
            "export.json",
            lambda data: data.replace(b'"format_version": ', b'"format_version": 9'),
            FormatError,
        ),
    ],
)
def test_a_damaged_export_is_refused_by_file_name(export_directory, tmp_path, file_name, damage, error):
    path = shutil.copytree(export_directory, tmp_path / "copy") / file_name
    path.write_bytes(damage(path.read_bytes()))
    with pytest.raises(error, match=file_name):
        mtfed.load_model(path.parent)


def test_an_export_from_before_a_setting_was_added_still_loads(export_directory, tmp_path):
    directory = shutil.copytree(export_directory, tmp_path / "copy")
    manifest, summary = (
        json.loads((directory / name).read_text()) for name in ("manifest.json", "export.json")
    )
    del manifest["settings"]["training"]["anchor_strength"]
    (directory / "manifest.json").write_text(json.dumps(manifest))
    summary["file_hashes"]["manifest.json"] = hash_bytes(json.dumps(manifest).encode())
    (directory / "export.json").write_text(json.dumps(summary | {"manifest_hash": "0" * 64}))
    assert mtfed.load_model(directory).version == 6


@pytest.mark.parametrize("encoder", ["small", "tests.model.encoders:WithConstants"])
def test_an_export_serves_as_starting_weights(configuration, tmp_path, encoder):
    definition, model = define_federation(replace(configuration, model=ModelConfiguration(encoder=encoder)))
    federation = InProcessFederation(definition, model, settings=configuration.get_settings(), datasets={})
    export_model(tmp_path, definition=definition, manifest=federation.manifest, model=model)
    continued = ModelConfiguration(encoder=encoder, initial_weights=tmp_path / "model.safetensors")
    next_definition, next_model = define_federation(replace(configuration, seed=9, model=continued))
    assert hash_model(next_model) == hash_model(model)
    assert next_definition.constants == definition.constants


def test_evaluate_prints_every_task_and_warns_of_the_stale_head(export_directory, small_cohort):
    result = invoke_successfully("evaluate", export_directory, small_cohort / "test", "--json")
    report = json.loads(result.stdout)
    assert (report["version"], len(report["tasks"])) == (6, 14)
    assert report["tasks"]["mortality"]["auroc"] > 0.7
    assert report["tasks"]["length_of_stay"]["r2"] > 0.1
    assert f"{STALE_TASK} is stale: it last changed at version 5" in result.stderr

    result = invoke_successfully("evaluate", export_directory, small_cohort / "test", "--task", "mortality")
    assert f"{report['tasks']['mortality']['auroc']:.3f}" in result.stdout
    assert not result.stderr


def test_evaluate_warns_of_scores_that_include_the_train_split(export_directory, small_cohort):
    site = small_cohort / "sites" / "site-000"
    assert "include the train split" in invoke_successfully("evaluate", export_directory, site).stderr
    assert (
        "train split"
        not in invoke_successfully("evaluate", export_directory, site, "--split", "tuning").stderr
    )


def test_each_prediction_names_its_version_and_model(export_directory, small_cohort, tmp_path):
    invoke_successfully("predict", export_directory, small_cohort / "test", "--output-directory", tmp_path)
    model_hash = load_export(export_directory).manifest.model_hash
    predictions = pl.read_parquet(tmp_path / "predictions.parquet")
    assert predictions.select("version", "model_hash").unique().rows() == [(6, model_hash)]
    footer = pl.read_parquet_metadata(tmp_path / "meds_evaluation/mortality.parquet")
    assert (footer["mtfed.version"], footer["mtfed.model_hash"]) == ("6", model_hash)


def test_a_rare_outcome_is_predicted_from_its_mean_risk_or_a_stated_threshold(
    export_directory, small_cohort, tmp_path
):
    arguments = ("predict", export_directory, small_cohort / "test", "--output-directory", tmp_path)
    for text, message in (("length_of_stay=0.1", "binary tasks are"), ("mortality=5", "from 0 to 1")):
        with pytest.raises(ConfigurationError, match=message):
            invoke_successfully(*arguments, "--threshold", text)
    invoke_successfully(*arguments, "--threshold", "mortality=0.11")
    for path in (tmp_path / "meds_evaluation").iterdir():
        table = pl.read_parquet(path)
        probabilities, is_positive = table["predicted_boolean_probability"], table["predicted_boolean_value"]
        threshold = float(pl.read_parquet_metadata(path)["mtfed.threshold"])
        assert threshold == pytest.approx(0.11 if path.stem == "mortality" else probabilities.mean())
        assert is_positive.equals(probabilities >= threshold) and 0 < is_positive.mean() < 1


def test_predict_writes_the_closed_schema_of_meds_evaluation(export_directory, small_cohort, tmp_path):
    result = invoke_successfully(
        "predict", export_directory, small_cohort / "test", "--output-directory", tmp_path, "--json"
    )
    assert json.loads(result.stdout)["stale_tasks"] == [STALE_TASK]
    assert "is stale" in result.stderr
    assert len(list((tmp_path / "meds_evaluation").iterdir())) == 12
    table = pl.read_parquet(tmp_path / "meds_evaluation" / "mortality.parquet")
    assert table.schema == {
        "subject_id": pl.Int64,
        "prediction_time": pl.Datetime("us"),
        "boolean_value": pl.Boolean,
        "predicted_boolean_value": pl.Boolean,
        "predicted_boolean_probability": pl.Float32,
    }
    labels = pl.read_parquet(small_cohort / "test" / "labels" / "mortality")
    assert table.join(labels, on=["subject_id", "prediction_time", "boolean_value"]).height == labels.height

    model = mtfed.load_model(export_directory)
    expected = model.evaluate(small_cohort / "test", tasks=["mortality", "length_of_stay"])
    probabilities, targets = table["predicted_boolean_probability"], table["boolean_value"].cast(pl.Float32)
    actual = create_task_type(model.tasks["mortality"]).compute_metrics(
        probabilities.to_numpy(), targets.to_numpy()
    )
    assert actual.auroc == pytest.approx(expected["mortality"].auroc, abs=1e-4)
    days = pl.read_parquet(tmp_path / "predictions.parquet").filter(task="length_of_stay")
    error = (days["prediction"] - days["label"]).abs().mean()
    assert error == pytest.approx(expected["length_of_stay"].mean_absolute_error, rel=1e-4)


def test_predictions_for_unlabelled_data_carry_the_original_identifiers(export_directory, tmp_path):
    (tmp_path / "events.csv").write_text(
        "subject_id,time,code,numeric_value\n"
        "002-1039,2024-01-01 08:00,LAB//LACTATE,1.0\n"
        "002-1039,2024-01-02 08:00,LAB//LACTATE,9.0\n"
        "17,2024-03-01 08:00,LAB//LACTATE,1.0\n"
    )
    invoke_successfully("data", "import", tmp_path / "events.csv", "--output-directory", tmp_path / "meds")
    model = mtfed.load_model(export_directory)
    with pytest.warns(mtfed.StaleHeadWarning, match=STALE_TASK):
        predictions = model.predict(tmp_path / "meds")
    assert predictions.height == 2 * 14
    assert set(predictions.filter("is_stale")["task"]) == {STALE_TASK}
    assert predictions["label"].null_count() == predictions.height
    latest = predictions.filter(task="mortality").sort("original_subject_id")
    assert latest.select("original_subject_id", "prediction_time").rows() == [
        ("002-1039", datetime(2024, 1, 2, 8)),
        ("17", datetime(2024, 3, 1, 8)),
    ]

    index = latest.head(1).select("subject_id", prediction_time=datetime(2024, 1, 1, 8))
    index.write_parquet(tmp_path / "index.parquet")
    earlier = model.predict(tmp_path / "meds", tasks=["mortality"], index_path=tmp_path / "index.parquet")
    assert np.allclose(earlier["prediction"], latest["prediction"][1])
    with pytest.raises(DataError, match="has none of the tasks"):
        model.evaluate(tmp_path / "meds")


def test_mistakes_are_named(export_directory, small_cohort, tmp_path):
    model = mtfed.load_model(export_directory)
    with pytest.raises(ConfigurationError, match=r"no task 'death'.*mortality"):
        model.predict(small_cohort / "test", tasks=["death"])
    with pytest.raises(DataError, match="held_out"):
        model.evaluate(small_cohort / "test", tasks=["mortality"], split="test")
    with pytest.raises(ConfigurationError, match="mtfed export"):
        mtfed.load_model(tmp_path)
    with pytest.raises(ConfigurationError, match="not empty"):
        model.write_predictions(model.predict(small_cohort / "test", tasks=["mortality"]), export_directory)


async def test_the_python_api_exports_from_a_running_cluster(start_cluster, small_cohort, tmp_path):
    cluster = await start_cluster()
    version = await asyncio.to_thread(mtfed.export_version, cluster.admin_directory, tmp_path / "model")
    assert version == 0
    with pytest.raises(ConfigurationError, match="never been trained"):
        mtfed.load_model(tmp_path / "model").predict(small_cohort / "test")


def test_an_untrained_head_gives_no_prediction_or_score(small_cohort, configuration, tmp_path):
    definition, model = define_federation(configuration)
    settings = replace(configuration.get_settings(), encoder_quorum=1)
    settings = replace(settings, tasks=settings.tasks | {"sepsis": TaskSettings(type="binary", quorum=99)})
    datasets = load_sites(small_cohort / "sites", definition, settings)
    federation = InProcessFederation(
        definition, model, settings=settings, datasets=datasets, policy=Policy(minimum_subject_count=0)
    )
    manifest = [federation.run_round() for _ in range(2)][-1]
    export_model(tmp_path / "model", definition=definition, manifest=manifest, model=federation.model)
    inputs = (tmp_path / "model", small_cohort / "test")
    trained_tasks = settings.tasks.keys() - {"sepsis"}

    result = invoke_successfully("predict", *inputs, "--output-directory", tmp_path / "all", "--json")
    assert "no prediction for sepsis" in result.stderr
    assert json.loads(result.stdout)["untrained_tasks"] == ["sepsis"]
    assert set(pl.read_parquet(tmp_path / "all/predictions.parquet")["task"]) == trained_tasks
    assert not (tmp_path / "all/meds_evaluation/sepsis.parquet").exists()
    assert (
        json.loads(invoke_successfully("evaluate", *inputs, "--json").stdout)["tasks"].keys() == trained_tasks
    )
    output = ("--output-directory", tmp_path / "named")
    for command in (("evaluate",), ("predict", *output), ("recalibrate", *output)):
        with pytest.raises(ConfigurationError, match="sepsis: the head has never been trained"):
            invoke_successfully(*command, *inputs, "--task", "mortality", "--task", "sepsis")
    assert not (tmp_path / "named").exists()


@pytest.mark.parametrize("task", ["mortality", STALE_TASK])
def test_a_head_without_evidence_is_marked_also_if_stale_or_recalibrated(
    export_directory, small_cohort, tmp_path, task
):
    export = load_export(export_directory)
    head = np.append(np.zeros_like(export.model.heads[task][:-1]), np.float32(-2))
    paths = {name: path for name, path in export.model.linear_paths.items() if name != task}
    model = dataclasses.replace(export.model, heads={**export.model.heads, task: head}, linear_paths=paths)
    manifest = replace(export.manifest, model_hash=hash_model(model))
    export = shift_head(
        Export(export.definition, manifest, model),
        task,
        0.1,
        weight_offsets=np.full(len(head) - 1, 0.01),
        row_count=100,
        mean_label=0.1,
        mean_prediction=0.1,
    )
    write_export(tmp_path / "model", export)

    inputs = (tmp_path / "model", small_cohort / "test")
    result = invoke_successfully("predict", *inputs, "--output-directory", tmp_path / "output", "--json")
    assert f"the head of task {task} is no_evidence" in result.stderr
    assert json.loads(result.stdout)["no_evidence_tasks"] == [task]
    predictions = pl.read_parquet(tmp_path / "output/predictions.parquet")
    assert predictions["lacks_evidence"].equals(predictions["task"] == task)


def test_importing_the_package_and_its_commands_loads_neither_pytorch_nor_polars():
    script = (
        "import sys, mtfed.cli.main; print([name for name in ('torch', 'polars') if name in sys.modules])"
    )
    assert subprocess.check_output([sys.executable, "-c", script], text=True).strip() == "[]"
