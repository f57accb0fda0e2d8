"""`mtfed recalibrate`, adapted exports, and exports whose encoder must not score."""

import json
from datetime import datetime

import numpy as np
import polars as pl
import pytest
import safetensors.torch
from msgspec.structs import replace

import mtfed
from mtfed.codec import hash_model
from mtfed.data.dataset import load_site_dataset
from mtfed.model.inference.adaptation import adapt_export
from mtfed.model.inference.export import export_model, load_export, write_export
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.errors import ConfigurationError, DataError, DataWarning, VerificationError
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import InProcessFederation, define_federation, load_sites
from tests.support.commands import invoke_successfully

ENCODER = "tests.model.encoders:Plain"
PERMISSION = ("--permit-encoder", ENCODER)
TASKS = {
    "sepsis": TaskSettings(type="binary", quorum=1),
    "days": TaskSettings(type="regression", mean=5, std=2, quorum=1),
}


def load_model(directory):
    return mtfed.load_model(directory, permitted_encoder=ENCODER)


def write_hospital(directory, *, offset, subject_count=3000, eventless_count=0):
    """Write a dataset whose logit and standardized label are shifted by `offset`."""
    generator = np.random.default_rng(0)
    values = generator.normal(size=subject_count).astype(np.float32)
    subjects = pl.DataFrame({"subject_id": range(subject_count)})
    rows = subjects.with_columns(prediction_time=datetime(2024, 1, 2))
    tables = {
        "data/0": subjects.with_columns(
            time=datetime(2024, 1, 1), code=pl.lit("lactate"), numeric_value=values
        )[eventless_count:],
        "labels/sepsis/0": rows.with_columns(
            boolean_value=2 * values + offset > generator.logistic(size=subject_count)
        ),
        "labels/days/0": rows.with_columns(float_value=5 + 2 * (values + offset)),
        "metadata/subject_splits": subjects.with_columns(
            split=np.resize(["train", "tuning", "held_out"], subject_count)
        ),
    }
    for name, table in tables.items():
        table.write_parquet(directory / f"{name}.parquet", mkdir=True)
    return directory


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("recalibration")
    write_hospital(directory / "sites" / "other", offset=0)
    (directory / "features.csv").write_text("code,mean,std\nlactate,0,1\n")
    configuration = FederationConfiguration(
        name="test",
        features=directory / "features.csv",
        tasks=TASKS,
        model=ModelConfiguration(encoder=ENCODER),
    )
    definition, model = define_federation(configuration)
    settings = replace(configuration.get_settings(), encoder_quorum=1)
    datasets = load_sites(directory / "sites", definition, settings)
    federation = InProcessFederation(definition, model, settings=settings, datasets=datasets)
    for _ in range(10):
        manifest = federation.run_round()
    export_model(directory / "model", definition=definition, manifest=manifest, model=federation.model)
    return directory / "model"


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory):
    return write_hospital(tmp_path_factory.mktemp("hospital"), offset=-3)


def test_a_recalibrated_export_matches_the_held_out_prevalence_and_says_so(
    model_directory, data_directory, tmp_path
):
    invoke_successfully(
        "recalibrate", *PERMISSION, model_directory, data_directory, "--output-directory", tmp_path
    )
    before, after = load_model(model_directory), load_model(tmp_path)
    assert after.recalibrations["sepsis"].row_count == 2000
    for task, tolerance in (("sepsis", 0.03), ("days", 0.2)):
        old, new = (
            model.predict(data_directory, tasks=[task], split="held_out") for model in (before, after)
        )
        assert abs(new["prediction"].mean() - new["label"].mean()) < tolerance
        assert abs(old["prediction"].mean() - old["label"].mean()) > 5 * tolerance
        assert new["is_recalibrated"].all()
    old, new = (model.evaluate(data_directory)["sepsis"].auroc for model in (before, after))
    assert new == pytest.approx(old, abs=1e-5)
    assert "recalibrated" in invoke_successfully("evaluate", *PERMISSION, tmp_path, data_directory).stdout
    result = invoke_successfully(
        "predict", *PERMISSION, tmp_path, data_directory, "--output-directory", tmp_path / "out"
    )
    assert "recalibrated for" in result.stdout


def test_a_second_recalibration_replaces_the_first_and_keeps_other_tasks(
    model_directory, data_directory, tmp_path
):
    original = load_model(model_directory)
    expected = original.recalibrate(data_directory, tmp_path / "direct")
    first = original.recalibrate(write_hospital(tmp_path / "data", offset=2), tmp_path / "first")
    load_model(tmp_path / "first").recalibrate(data_directory, tmp_path / "second", tasks=["sepsis"])
    actual = load_model(tmp_path / "second").recalibrations
    assert actual["sepsis"].offset == pytest.approx(expected["sepsis"].offset, abs=1e-5)
    assert actual["days"] == first["days"]


@pytest.mark.parametrize("name", ["heads.sepsis.bias", "heads.sepsis.weight", "heads.days.bias"])
def test_a_changed_tensor_of_a_recalibrated_export_is_refused(
    model_directory, data_directory, tmp_path, name
):
    load_model(model_directory).recalibrate(data_directory, tmp_path, tasks=["sepsis"])
    tensors = safetensors.torch.load((tmp_path / "model.safetensors").read_bytes())
    safetensors.torch.save_file(tensors | {name: tensors[name] + 1}, tmp_path / "model.safetensors")
    with pytest.raises(VerificationError, match=r"model\.safetensors"):
        load_export(tmp_path)


def write_adapted_export(model_directory, data_directory, output_directory):
    export = load_export(model_directory)
    dataset = load_site_dataset(data_directory, features=export.definition.features, tasks=TASKS)
    write_export(output_directory, adapt_export(export, dataset))
    return load_model(output_directory)


def test_an_adapted_export_can_be_recalibrated_and_is_verified(model_directory, data_directory, tmp_path):
    adapted = write_adapted_export(model_directory, data_directory, tmp_path / "adapted")
    summary = json.loads((tmp_path / "adapted/export.json").read_text())
    assert (summary["format_version"], summary["model_hash"]) == (4, hash_model(adapted.export.model))
    assert summary["model_hash"] != load_model(model_directory).model_hash
    assert adapted.predict(data_directory)["model_hash"].unique().to_list() == [summary["model_hash"]]
    assert adapted.evaluate(data_directory, split="held_out")["days"].r2 > 0.9
    adapted.recalibrate(write_hospital(tmp_path / "data", offset=2), tmp_path / "shifted")
    before, after = (item.model.heads["days"] for item in (adapted.export, load_export(tmp_path / "shifted")))
    assert np.array_equal(after[:-1], before[:-1]) and after[-1] == pytest.approx(before[-1] + 5, abs=0.01)
    path = tmp_path / "adapted/model.safetensors"
    tensors = safetensors.torch.load(path.read_bytes())
    safetensors.torch.save_file(tensors | {"heads.days.weight": tensors["heads.days.weight"] + 1}, path)
    with pytest.raises(VerificationError, match="head of task days"):
        load_export(tmp_path / "adapted")


def test_labels_in_another_unit_adapt_no_head(model_directory, tmp_path):
    with pytest.warns(UserWarning, match="task days is not adapted"):
        adapted = write_adapted_export(
            model_directory, write_hospital(tmp_path / "data", offset=50), tmp_path
        )
    assert "days" not in adapted.recalibrations


def test_a_task_without_positives_is_left_as_it_is(model_directory, tmp_path):
    arguments = (
        "recalibrate",
        *PERMISSION,
        model_directory,
        write_hospital(tmp_path / "data", offset=-18),
        "--output-directory",
    )
    result = invoke_successfully(*arguments, tmp_path / "days", "--json")
    assert list(json.loads(result.stdout)["tasks"]) == ["days"]
    assert "sepsis is not recalibrated: a class has only 0 subjects" in result.stderr
    with pytest.raises(DataError, match="5 subjects in each class"):
        invoke_successfully(*arguments, tmp_path / "sepsis", "--task", "sepsis")
    assert not (tmp_path / "sepsis").exists()


@pytest.mark.parametrize(
    ("encoder", "message"),
    [
        ("MeanOverPresentCodes", "NaN or infinite for 1 of 3,000 rows, such as subject_id 0"),
        ("BatchCentered", "depends on the other rows"),
        ("PermanentDropout", "is random"),
    ],
)
def test_an_export_with_an_invalid_encoder_scores_nothing(model_directory, tmp_path, encoder, message):
    data_directory = write_hospital(tmp_path / "data", offset=0, eventless_count=1)
    export = load_export(model_directory)
    definition = replace(export.definition, encoder=f"tests.model.encoders:{encoder}")
    export_model(tmp_path, definition=definition, manifest=export.manifest, model=export.model)
    model = mtfed.load_model(tmp_path, permitted_encoder=definition.encoder)
    for score_dataset in (model.predict, model.evaluate):
        with pytest.warns(DataWarning), pytest.raises(ConfigurationError, match=message):
            score_dataset(data_directory)


def test_nan_is_never_written_as_a_positive_prediction(model_directory, data_directory, tmp_path):
    model = load_model(model_directory)
    with pytest.raises(DataError, match="NaN"):
        model.write_predictions(model.predict(data_directory).with_columns(prediction=np.nan), tmp_path)


def test_the_encoders_noise_leaves_a_custom_encoders_mean_prediction_calibrated(model_directory):
    """Uncentered noise in the output bias once halved it."""
    rows = load_model(model_directory).predict(
        model_directory.parent / "sites" / "other", tasks=["sepsis"], split="train"
    )
    assert rows["prediction"].mean() == pytest.approx(rows["label"].mean(), abs=0.03)


def test_an_export_runs_no_code_that_its_reader_has_not_named(
    model_directory, data_directory, tmp_path, monkeypatch
):
    (tmp_path / "unreviewed.py").write_text(f"open({str(tmp_path / 'imported')!r}, 'w').close()")
    monkeypatch.syspath_prepend(tmp_path)
    export, directory = load_export(model_directory), tmp_path / "model"
    definition = replace(export.definition, encoder="unreviewed:create_encoder")
    export_model(directory, definition=definition, manifest=export.manifest, model=export.model)
    with pytest.raises(ConfigurationError, match="permitted_encoder"):
        mtfed.load_model(directory).predict(data_directory)
    output = ("--output-directory", tmp_path / "output")
    for command in (("evaluate",), ("predict", *output), ("recalibrate", *output)):
        with pytest.raises(ConfigurationError, match="--permit-encoder"):
            invoke_successfully(*command, directory, data_directory, *PERMISSION)
    assert not (tmp_path / "imported").exists()


def test_only_its_owner_can_read_an_export_with_changed_heads(model_directory, data_directory, tmp_path):
    load_model(model_directory).recalibrate(data_directory, tmp_path)
    assert {path.stat().st_mode & 0o777 for path in tmp_path.iterdir()} == {0o600}
    assert {path.stat().st_mode & 0o777 for path in model_directory.iterdir()} == {0o644}


def test_a_label_that_is_mostly_zero_and_far_beyond_its_std_is_not_recalibrated(model_directory, tmp_path):
    """An offset for the clipped labels would give a mean of 2 for a true one of 25."""
    data_directory = write_hospital(tmp_path / "data", offset=0)
    path = data_directory / "labels" / "days" / "0.parquet"
    pl.read_parquet(path).with_columns(float_value=500.0 * (pl.col("subject_id") % 20 == 0)).write_parquet(
        path
    )
    arguments = ("recalibrate", *PERMISSION, model_directory, data_directory, "--output-directory")
    result = invoke_successfully(*arguments, tmp_path / "all", "--json")
    assert list(json.loads(result.stdout)["tasks"]) == ["sepsis"]
    assert "days is not recalibrated: too many labels" in result.stderr
    with pytest.raises(DataError, match="days: too many labels"):
        invoke_successfully(*arguments, tmp_path / "days", "--task", "days")
    assert not (tmp_path / "days").exists()
