"""The rows that `predict` returns and `recalibrate` fits, and an export's weights under another schema."""

import stat

import polars as pl
import pytest
import torch
from msgspec.structs import replace
from polars.testing import assert_frame_equal

import mtfed
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import LabelSource
from mtfed.model.inference.export import export_model
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration
from mtfed.protocol.errors import ConfigurationError, DataWarning
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import InProcessFederation, define_federation, load_sites
from mtfed.site.configuration import Policy
from mtfed.site.rounds.declines import DeclineError
from tests.data.samples import NOW, create_labels, subtract_hours, write_meds

SUBJECTS = range(100)
EVENTS = [(s, subtract_hours(2), code, 70 + s % 20) for s in SUBJECTS for code in ("HR", "MAP")]
LABELS = {
    "death": create_labels([(s, NOW, s % 20 > 12) for s in SUBJECTS]),
    "stay": create_labels([(s, NOW, 3.0 + s % 5) for s in SUBJECTS], "float_value"),
}


@pytest.fixture(scope="module")
def configuration(tmp_path_factory):
    directory = tmp_path_factory.mktemp("federation")
    write_meds(directory / "sites/a", EVENTS, LABELS)
    (directory / "features.csv").write_text("code,mean,std\nHR,80,10\nMAP,80,10\n")
    tasks = {
        "death": TaskSettings(type="binary", quorum=1),
        "stay": TaskSettings(type="regression", mean=5, std=2, unit="days", quorum=1),
    }
    return FederationConfiguration(
        name="test", features=directory / "features.csv", tasks=tasks, encoder_quorum=1
    )


@pytest.fixture(scope="module")
def export_directory(configuration):
    directory, settings = configuration.features.parent, configuration.get_settings()
    definition, model = define_federation(configuration)
    datasets, policy = load_sites(directory / "sites", definition, settings), Policy(minimum_subject_count=0)
    federation = InProcessFederation(definition, model, settings=settings, datasets=datasets, policy=policy)
    manifest = [federation.run_round() for _ in range(2)][-1]
    export_model(directory / "model", definition=definition, manifest=manifest, model=federation.model)
    return directory / "model"


@pytest.mark.parametrize("known_count", [0, 80])
def test_a_row_whose_outcome_is_unknown_is_scored(export_directory, tmp_path, known_count):
    labels = LABELS["death"].with_columns(pl.when(pl.col("subject_id") < known_count).then("boolean_value"))
    model = mtfed.load_model(export_directory)
    expected = model.predict(write_meds(tmp_path / "known", EVENTS, LABELS), tasks=["death"])
    predictions = model.predict(write_meds(tmp_path / "open", EVENTS, {"death": labels}), tasks=["death"])
    assert predictions.drop("label").equals(expected.drop("label"))
    assert predictions["label"].count() == known_count
    paths = model.write_predictions(predictions, tmp_path / "predictions")
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}


def test_a_task_without_local_labels_has_the_same_rows_when_selected_alone(export_directory, tmp_path):
    model = mtfed.load_model(export_directory)
    directory = write_meds(tmp_path, EVENTS, {"stay": LABELS["stay"]})
    expected = model.predict(directory).filter(task="death")
    assert_frame_equal(model.predict(directory, tasks=["death"]), expected)


def test_a_row_without_events_is_marked(export_directory, tmp_path):
    with pytest.warns(DataWarning, match="2 of 100 rows have no event"):
        predictions = mtfed.load_model(export_directory).predict(write_meds(tmp_path, EVENTS[4:], LABELS))
    assert set(predictions.filter(has_events=False)["subject_id"]) == {0, 1}


def test_a_date_and_its_midnight_in_utc_keep_the_predictions_of_their_tasks(export_directory, tmp_path):
    lines = [f"{s},2024-06-02,death,0\n{s},2024-06-02 00:00Z,stay,{3 + s % 5}\n" for s in SUBJECTS]
    (tmp_path / "labels.csv").write_text("subject_id,prediction_time,task,label\n" + "".join(lines))
    lines = [f"{s},2024-06-01 20:10Z,HR,{70 + s % 20}\n{s},2024-06-02 03:10Z,MAP,80\n" for s in SUBJECTS]
    (tmp_path / "events.csv").write_text("subject_id,time,code,numeric_value\n" + "".join(lines))
    import_csv([tmp_path / "events.csv"], tmp_path / "meds", labels=[LabelSource(tmp_path / "labels.csv")])
    (tmp_path / "meds/metadata/import.json").write_text('{"utc_offset_seconds": -28800}')
    model = mtfed.load_model(export_directory)
    predictions = model.predict(tmp_path / "meds")
    assert predictions["has_events"].all() and predictions["prediction_time"].dt.hour().max() == 0
    for task in LABELS:
        assert_frame_equal(predictions.filter(task=task), model.predict(tmp_path / "meds", tasks=[task]))


def test_labels_in_another_stated_unit_recalibrate_no_head(export_directory, tmp_path):
    directory = write_meds(tmp_path / "meds", EVENTS, LABELS)
    (directory / "labels/stay/unit.txt").write_text("weeks")
    with pytest.warns(UserWarning, match="have the unit 'weeks'"):
        records = mtfed.load_model(export_directory).recalibrate(directory, tmp_path / "model")
    assert list(records) == ["death"]


def test_an_exports_weights_are_refused_for_reordered_codes(configuration, export_directory, tmp_path):
    (tmp_path / "features.csv").write_text("code,mean,std\nMAP,80,10\nHR,80,10\n")
    model = ModelConfiguration(initial_weights=export_directory / "model.safetensors")
    assert define_federation(replace(configuration, model=model))[0].is_pretrained
    with pytest.raises(ConfigurationError, match=r"code 1 is 'HR' .* but 'MAP'"):
        define_federation(replace(configuration, model=model, features=tmp_path / "features.csv"))


def test_a_stored_encoder_that_mixes_rows_is_not_trained(configuration):
    plain = ModelConfiguration(encoder="tests.model.encoders:Plain")
    definition, model = define_federation(replace(configuration, model=plain))
    definition, settings = (
        replace(definition, encoder="tests.model.encoders:BatchCentered"),
        configuration.get_settings(),
    )
    datasets = load_sites(configuration.features.parent / "sites", definition, settings)
    policy = Policy(minimum_subject_count=0, permitted_encoder=definition.encoder)
    federation = InProcessFederation(definition, model, settings=settings, datasets=datasets, policy=policy)
    with pytest.raises(DeclineError, match="depends on the other rows"):
        federation.run_round()


@pytest.mark.parametrize("default_type", [torch.float32, torch.float64])
def test_the_callers_precision_settings_change_no_prediction(export_directory, tmp_path, default_type):
    expected = mtfed.load_model(export_directory).predict(write_meds(tmp_path, EVENTS, LABELS))
    torch.set_default_dtype(default_type)
    try:
        with torch.autocast("cpu", enabled=default_type == torch.float32):
            assert mtfed.load_model(export_directory).predict(tmp_path).equals(expected)
        assert torch.get_default_dtype() == default_type
    finally:
        torch.set_default_dtype(torch.float32)
