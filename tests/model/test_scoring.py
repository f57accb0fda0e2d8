"""`score` for one patient, against the rows of `predict` for the whole directory."""

import json
import warnings
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import numpy as np
import polars as pl
import pytest
from polars.testing import assert_frame_equal

import mtfed
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.preparation import add_proposals
from mtfed.data.rules.records import RULES_FILE, Proposal
from mtfed.protocol.errors import ConfigurationError, DataError, DataMismatchError, DataWarning
from tests.support.commands import invoke_successfully
from tests.support.exports import create_fhir_resources, create_patients, write_fhir_export
from tests.support.models import (
    CREATININE,
    HEART_RATE,
    LACTATE,
    list_label_rows,
    read_subject_events,
    write_cohort,
)
from tests.support.open_bugs import mark_open_bug

PATIENTS = create_patients(40, seed=1)
NOW = datetime(2024, 6, 1, 12)


@pytest.fixture(scope="module")
def model(trained_exports):
    return mtfed.load_model(trained_exports[0])


def create_events(*rows, **columns):
    """Each row has the hours before `NOW`, a code and a value."""
    hours, codes, values = zip(*rows, strict=True)
    times = [NOW - timedelta(hours=count) for count in hours]
    return pl.DataFrame({"time": times, "code": codes, "numeric_value": map(float, values), **columns})


def write_zoned_cohort(directory):
    for path in write_cohort(directory, PATIENTS).rglob("*.parquet"):
        zoned = pl.col(pl.Datetime).dt.replace_time_zone("UTC").dt.convert_time_zone("Asia/Shanghai")
        pl.read_parquet(path).with_columns(zoned).write_parquet(path)
    return directory


def import_cohort(directory, *exports, source_format="table", offset=""):
    lines = (
        f"{key},{time.isoformat()}{offset},death,{label}\n"
        for key, time, label in list_label_rows(PATIENTS)["death"]
    )
    (path := directory / "labels.csv").write_text("subject_id,prediction_time,task,label\n" + "".join(lines))
    for export in exports:
        options = ImportOptions(source_format=source_format, is_append=True)
        import_csv([export], directory / "meds", labels=[LabelSource(path)], options=options)
    return directory / "meds"


def import_fhir_cohort(directory):
    export = write_fhir_export(directory / "export", create_fhir_resources(PATIENTS))
    return import_cohort(directory, export, source_format="fhir", offset="Z")


def import_revised_cohort(directory):
    """Each value is text, and is corrected 20 hours later, for some after the prediction."""
    results = [
        (item.identifier, *result) for item in PATIENTS for stay in item.stays for result in stay.results
    ]
    for name, factor, delay in (("first", 1, timedelta(hours=1)), ("second", 1.2, timedelta(hours=20))):
        lines = (
            f"{key},{time},LOINC//{code},{'<' * (value < 1)}{value * factor:.2f},{time + delay}\n"
            for key, code, time, value in results
        )
        (directory / f"{name}.csv").write_text(
            "subject_id,time,code,numeric_value,known_time\n" + "".join(lines)
        )
    return import_cohort(directory, directory / "first.csv", directory / "second.csv")


@pytest.mark.parametrize(
    "write_directory",
    [
        lambda path: write_cohort(path, PATIENTS),
        write_zoned_cohort,
        import_fhir_cohort,
        import_revised_cohort,
    ],
    ids=["meds", "zoned", "fhir", "revised"],
)
def test_a_patient_has_the_rows_of_predict(trained_exports, tmp_path, write_directory):
    directory = write_directory(tmp_path)
    model = mtfed.load_model(trained_exports[0], data_directory=directory)
    expected, events = model.predict(directory).drop("label"), read_subject_events(directory)
    assert expected.filter(task="death")["prediction"].n_unique() > len(PATIENTS)
    zone = UTC if write_directory in (write_zoned_cohort, import_fhir_cohort) else None
    for (subject_id, time), rows in expected.group_by("subject_id", "prediction_time"):
        actual = model.score(events[subject_id], time.replace(tzinfo=zone))
        assert_frame_equal(actual.drop("label"), rows, rel_tol=1e-5, abs_tol=0)


def test_imported_times_in_utc_refuse_a_prediction_time_without_a_zone(model, tmp_path):
    events = read_subject_events(import_fhir_cohort(tmp_path))[PATIENTS[0].identifier]
    with pytest.raises(DataError, match="prediction_time has no time zone"):
        model.score(events, NOW)


def derive_cohort(tmp_path):
    export = write_fhir_export(tmp_path / "export", create_fhir_resources(PATIENTS))
    import_csv([export], directory := tmp_path / "meds", options=ImportOptions(source_format="fhir"))
    invoke_successfully("data", "templates", "--output-directory", tmp_path / "tasks")
    invoke_successfully("data", "label", directory, f"death={tmp_path / 'tasks/mortality.yaml'}")
    return directory


@mark_open_bug("changed event files equal copied ones")
def test_labels_that_were_derived_from_other_events_are_not_used(model, tmp_path):
    for path in ((directory := derive_cohort(tmp_path)) / "data").rglob("*.parquet"):
        pl.read_parquet(path).remove(pl.col("code").str.contains("DEATH|DIED")).write_parquet(path)
    with warnings.catch_warnings(action="ignore"):
        assert not model.predict(directory, tasks=["death"])["label"].sum()


def test_a_proposal_does_not_outdate_the_derived_labels(model, tmp_path):
    directory = derive_cohort(tmp_path)
    add_proposals(directory / RULES_FILE, [Proposal(static_codes=("OTHER",))])
    assert model.predict(directory, tasks=["death"])["label"].count()


def test_labels_that_were_derived_with_another_mapping_are_not_used(model, tmp_path):
    directory = derive_cohort(tmp_path)
    assert model.predict(directory, tasks=["death"])["label"].count()
    (directory / "metadata/code_mapping.csv").write_text("local_code,code\nMEDS_DEATH,\n")
    with pytest.raises(DataError, match="mtfed data label"):
        model.evaluate(directory, tasks=["death"])
    with pytest.warns(UserWarning, match="mtfed data label"):
        assert not model.predict(directory, tasks=["death"])["label"].count()
    invoke_successfully("data", "label", directory)
    assert model.predict(directory, tasks=["death"])["label"].count()


def test_an_event_after_the_prediction_time_changes_nothing(model):
    expected = model.score(create_events((3, LACTATE, 2)), NOW)
    assert_frame_equal(model.score(create_events((3, LACTATE, 2), (-0.01, HEART_RATE, 130)), NOW), expected)
    late = create_events((3, LACTATE, 2), (2, HEART_RATE, 130), known_time=[None, NOW + timedelta(minutes=1)])
    assert_frame_equal(model.score(late, NOW), expected)
    assert not model.score(late, NOW + timedelta(minutes=1))["prediction"].equals(expected["prediction"])


def test_a_patient_without_events_or_with_an_implausible_value_is_marked(model):
    for events in (
        create_events((1, "OTHER", 2)),
        create_events((-1, LACTATE, 2)),
        create_events((1, LACTATE, 2)).clear(),
    ):
        assert not model.score(events, NOW)["has_events"].any()
    rows = model.score(create_events((1, CREATININE, 88)), NOW, tasks=["stay"])
    assert rows.select("task", "input_warning").rows() == [
        ("stay", f"implausible_value: {CREATININE} is 88.0")
    ]


def test_an_event_with_a_placeholder_date_is_ignored_with_a_warning(model):
    events = create_events((1, LACTATE, 2), (1, HEART_RATE, 130)).with_columns(
        time=pl.Series([NOW, datetime(1, 1, 1)])
    )
    with pytest.warns(DataWarning, match="8867-4.* placeholder date"):
        assert_frame_equal(model.score(events, NOW), model.score(events.head(1), NOW))


def test_a_number_that_is_only_in_the_text_gives_a_warning(model):
    events = create_events((1, LACTATE, 0.5), text_value=["<0.5"])
    model.score(events, NOW)
    with pytest.warns(DataWarning, match="2524-7.* needs numeric_value too"):
        model.score(events.with_columns(numeric_value=pl.lit(None, pl.Float32)), NOW)


@pytest.mark.parametrize(
    ("events", "time", "error", "message"),
    [
        (create_events((1, CREATININE, 88), unit=["umol/L"]), NOW, DataMismatchError, "umol/L"),
        (
            create_events((1, LACTATE, 2), (1, LACTATE, 3), subject_id=[1, 2]),
            NOW,
            DataError,
            "2 values of subject_id",
        ),
        (
            create_events((1, LACTATE, 2)),
            NOW.replace(tzinfo=UTC),
            DataError,
            "prediction_time has a time zone",
        ),
        (create_events((1, LACTATE, 2)), NOW.date(), DataError, "must be a datetime"),
        (create_events((1, LACTATE, 2)).drop("code"), NOW, DataError, "code"),
        (create_events((1, LACTATE, 2)).cast({"time": pl.String}), NOW, DataError, "requires a timestamp"),
        (create_events((1, LACTATE, 2)).rename({"numeric_value": "value"}), NOW, DataError, "numeric_value"),
        ([{"code": LACTATE}], NOW, DataError, "must be a Polars DataFrame"),
    ],
)
def test_events_that_could_be_misread_are_refused(model, events, time, error, message):
    with pytest.raises(error, match=message):
        model.score(events, time)


def test_threads_get_their_own_patients_rows(model):
    def score_value(value):
        return model.score(create_events((1, HEART_RATE, value), (1, f"CODE_{value}", 1)), NOW)[
            "prediction"
        ].to_list()

    with ThreadPoolExecutor(4) as executor:
        assert list(executor.map(score_value, range(60, 120))) == list(map(score_value, range(60, 120)))


def test_an_effect_is_the_change_from_scoring_without_the_code(model, trained_exports, tmp_path):
    directory = write_cohort(tmp_path / "meds", PATIENTS)
    arguments = ("--output-directory", tmp_path / "output", "--explain", 3, "--json")
    result = json.loads(invoke_successfully("predict", trained_exports[0], directory, *arguments).stdout)
    rows, events = pl.read_parquet(result["files"][0]), read_subject_events(directory)
    assert_frame_equal(rows.drop("explanation"), model.predict(directory))
    for row in rows.sample(8, seed=0).iter_rows(named=True):
        own, time, tasks = events[row["subject_id"]], row["prediction_time"], [row["task"]]
        effects = {
            spec.code: row["prediction"]
            - model.score(own.remove(code=spec.code), time, tasks=tasks)["prediction"][0]
            for spec in model.export.definition.features
        }
        codes = sorted(effects, key=lambda code: -abs(effects[code]))[:3]
        for explanation in (
            row["explanation"],
            model.score(own, time, tasks=tasks, explain=3)["explanation"][0],
        ):
            assert [item["code"] for item in explanation] == codes
            np.testing.assert_allclose(
                [item["effect"] for item in explanation], [effects[code] for code in codes], atol=1e-5
            )


def test_an_explanation_has_only_the_patients_codes(model):
    assert model.score(create_events((1, LACTATE, 4)), NOW, explain=5)[
        "explanation"
    ].list.len().to_list() == [1, 1]
    assert model.score(create_events((1, "OTHER", 4)), NOW, explain=5)["explanation"].to_list() == [[], []]
    with pytest.raises(ConfigurationError, match="explain is -1"):
        model.score(create_events((1, LACTATE, 4)), NOW, explain=-1)
