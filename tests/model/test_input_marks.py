"""A row whose input the model cannot read is marked, whichever other patients are scored with it."""

import json
import warnings

import polars as pl
import pytest
from msgspec.structs import replace

import mtfed
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import LabelSource
from mtfed.model.inference.export import export_model
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.learning import TaskSettings
from mtfed.simulation.in_process import InProcessFederation, define_federation
from tests.support.commands import invoke_successfully

SCALINGS = {
    "Age": (62.6, 16.2),
    "HR": (84.8, 16.6),
    "BUN": (24.2, 19.2),
    "Creatinine": (1.36, 1.3),
    "Glucose": (133, 44.6),
    "Temp": (37.0, 0.74),
    "O2Sat": (97.3, 2.46),
    "AST": (245, 481),
    "BaseExcess": (-0.6, 4.0),
    "Troponin": (9.3, 11),
    "WBC": (11.7, 5.4),
}
NORMAL_VALUES = {code: round(mean, 1) for code, (mean, _) in SCALINGS.items()}


def write_model(directory, features_text):
    (directory / "features.csv").write_text(features_text)
    tasks = {"kidney": TaskSettings(type="binary")}
    configuration = FederationConfiguration(name="test", features=directory / "features.csv", tasks=tasks)
    definition, model = define_federation(configuration)
    manifest = InProcessFederation(
        definition, model, settings=configuration.get_settings(), datasets={}
    ).manifest
    model.heads["kidney"] = 0.01 + 0 * model.encoder[: definition.layout.head_size]
    manifest = replace(manifest, model_hash=mtfed.codec.hash_model(model))
    export_model(directory / "model", definition=definition, manifest=manifest, model=model)
    return directory / "model"


@pytest.fixture(scope="module")
def model_directory(tmp_path_factory):
    """Its schema has no unit and no range, like that of any earlier release."""
    lines = [f"{code},{mean},{std}\n" for code, (mean, std) in SCALINGS.items()]
    return write_model(tmp_path_factory.mktemp("marks"), "code,mean,std\n" + "".join(lines))


def import_patients(directory, values_by_subject, *, further_lines=(), hours=(12,)):
    lines = [
        f"{subject},2024-06-12 08:10,{code},{value}"
        for subject, values in values_by_subject.items()
        for code, value in values.items()
    ]
    (directory / "events.csv").write_text(
        "\n".join(["subject_id,time,code,numeric_value", *lines, *further_lines, ""])
    )
    rows = [
        f"{subject},2024-06-12 {hour:02}:00,{subject % 2}\n"
        for subject in values_by_subject
        for hour in hours
    ]
    (directory / "kidney.csv").write_text("subject_id,prediction_time,label\n" + "".join(rows))
    import_csv([directory / "events.csv"], directory / "meds", labels=[LabelSource(directory / "kidney.csv")])
    return directory / "meds"


def predict_warnings(model_directory, directory):
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", mtfed.DataWarning)
        predictions = mtfed.load_model(model_directory).predict(directory)
    assert predictions["is_input_suspect"].equals(predictions["input_warning"].is_not_null())
    return predictions["input_warning"].to_list()


def test_one_patient_in_a_wrong_unit_is_marked_in_the_output(model_directory, tmp_path):
    directory = import_patients(tmp_path, {1: {"Age": 60, "HR": 80, "BUN": 14, "Creatinine": 62}})
    result = invoke_successfully(
        "predict", model_directory, directory, "--output-directory", tmp_path / "out", "--json"
    )
    predictions = pl.read_parquet(tmp_path / "out/predictions.parquet")
    assert predictions.select("is_input_suspect", "input_warning").rows() == [
        (True, "implausible_value: Creatinine is 62.0")
    ]
    assert json.loads(result.stdout)["suspect_prediction_count"] == 1 and "is_input_suspect" in result.stderr


def test_wrong_units_are_marked_and_severe_illness_is_not(model_directory, tmp_path):
    wrong = [
        ("Creatinine", 0.35 * 88.4),
        ("Glucose", 7.1),
        ("Temp", 98.6),
        ("O2Sat", 0.97),
        ("BaseExcess", -400),
    ]
    severe = [
        ("Creatinine", 15),
        ("Glucose", 25),
        ("Glucose", 750),
        ("Temp", 28),
        ("O2Sat", 55),
        ("HR", 0),
        ("HR", 250),
        ("AST", 9000),
        ("AST", 4),
        ("Troponin", 0.01),
        ("WBC", 0.3),
        ("BaseExcess", -30),
    ]
    changes = [*wrong, *severe, *[("HR", 80)] * 100]
    directory = import_patients(
        tmp_path, {index: NORMAL_VALUES | dict([pair]) for index, pair in enumerate(changes)}
    )
    texts = predict_warnings(model_directory, directory)
    assert [text and text.split()[1] for text in texts] == [code for code, _ in wrong] + [None] * (
        len(changes) - len(wrong)
    )


def test_a_mark_lasts_from_the_value_until_its_next_measurement(model_directory, tmp_path):
    lines = ["1,2024-06-12 10:30,Temp,3.7", "1,2024-06-12 12:30,Temp,37.1"]
    directory = import_patients(tmp_path, {1: NORMAL_VALUES}, further_lines=lines, hours=(10, 11, 12, 13))
    assert [text is not None for text in predict_warnings(model_directory, directory)] == [
        False,
        True,
        True,
        False,
    ]


def test_mostly_unknown_codes_are_marked_but_further_codes_are_not(model_directory, tmp_path):
    renamed = {
        code if index < 3 else f"local {index}": value
        for index, (code, value) in enumerate(NORMAL_VALUES.items())
    }
    further = NORMAL_VALUES | {f"other {index}": 1.5 for index in range(30)}
    directory = import_patients(tmp_path, {1: renamed, 2: further, 3: {"HR": 80, "other 1": 2.5}})
    assert [text and text.split(":")[0] for text in predict_warnings(model_directory, directory)] == [
        "unknown_codes",
        None,
        None,
    ]


def test_a_value_outside_of_the_schemas_range_is_marked(tmp_path):
    model_directory = write_model(
        tmp_path, "code,mean,std,minimum,maximum\nHR,85,17,,\nCalcium,8.3,0.7,3,20\n"
    )
    directory = import_patients(tmp_path, {1: {"HR": 80, "Calcium": 2.2}, 2: {"HR": 80, "Calcium": 8.8}})
    assert predict_warnings(model_directory, directory) == ["implausible_value: Calcium is 2.2", None]


def test_a_verified_code_is_not_marked(model_directory, tmp_path):
    directory = import_patients(tmp_path, {1: NORMAL_VALUES | {"Creatinine": 62}})
    (directory / "metadata/code_mapping.csv").write_text(
        "local_code,code,verified\nCreatinine,Creatinine,yes\n"
    )
    assert predict_warnings(model_directory, directory) == [None]
