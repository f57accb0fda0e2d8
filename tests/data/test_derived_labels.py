"""Derived labels stay current through imports, undos and erasures, and equal those of a new derivation."""

import shutil
from dataclasses import replace
from datetime import datetime

import polars as pl
import pytest

from mtfed.data.labels.derived import parts
from mtfed.data.labels.derived.records import read_derivation
from mtfed.data.meds.reader import MedsReader
from mtfed.data.store import shards
from mtfed.protocol.errors import DataError
from tests.data.samples import create_labels, write_parquet
from tests.support.commands import invoke_command, invoke_successfully
from tests.support.exports import (
    create_fhir_resources,
    create_omop_tables,
    create_patients,
    write_fhir_export,
    write_meds_export,
    write_omop_export,
)

PATIENTS = sorted(create_patients(60), key=lambda patient: patient.stays[-1].end)


@pytest.fixture
def templates(tmp_path):
    invoke_successfully("data", "templates", "--output-directory", tmp_path / "tasks")
    return sorted((tmp_path / "tasks").iterdir())


def import_patients(directory, patients, source_format="omop"):
    export = directory.with_name(f"export_{len(list(directory.parent.iterdir()))}")
    if source_format == "omop":
        write_omop_export(export, create_omop_tables(patients))
    else:
        write_fhir_export(export, create_fhir_resources(patients))
    invoke_successfully(
        "data", "import", "--format", source_format, export, "--append", "--output-directory", directory
    )
    return directory


def read_labels(directory):
    naive_time = pl.col("prediction_time").dt.replace_time_zone(None)
    return {
        path.name: sorted(pl.read_parquet(path / "*.parquet").with_columns(naive_time).rows())
        for path in (directory / "labels").iterdir()
    }


def derive_expected_labels(tmp_path, patients, templates):
    shutil.rmtree(tmp_path / "expected", ignore_errors=True)
    invoke_successfully("data", "label", write_meds_export(tmp_path / "expected", patients), *templates)
    return read_labels(tmp_path / "expected")


@pytest.mark.parametrize("source_format", ["omop", "fhir"])
def test_each_change_gives_the_labels_of_another_tools_directory(
    tmp_path, templates, monkeypatch, source_format
):
    monkeypatch.setattr(shards, "SHARD_ROW_COUNT", 300)
    monkeypatch.setattr(parts, "_PARTS_PER_FILE", 3)
    first = [replace(patient, stays=patient.stays[:1]) for patient in PATIENTS[:5]] + PATIENTS[5:50]
    directory = import_patients(tmp_path / "meds", first, source_format)
    invoke_successfully("data", "label", directory, *templates)
    first_labels, first_parts = read_labels(directory), read_derivation(directory, "mortality").parts
    assert first_labels == derive_expected_labels(tmp_path, first, templates)

    read_paths, iterate_events = [], parts.PartReader.iterate_events

    def record_paths(reader, paths, codes):
        read_paths.extend(paths)
        return iterate_events(reader, paths, codes)

    monkeypatch.setattr(parts.PartReader, "iterate_events", record_paths)
    import_patients(directory, PATIENTS[:5] + PATIENTS[50:], source_format)
    assert len(read_paths) <= len(first_parts) - 2
    assert read_labels(directory) == derive_expected_labels(tmp_path, PATIENTS, templates)
    invoke_successfully("data", "undo", directory)
    assert read_labels(directory) == first_labels
    invoke_successfully("data", "remove", directory, "--subject", first[-1].identifier)
    assert read_labels(directory) == derive_expected_labels(tmp_path, first[:-1], templates)


def test_another_tools_subjects_may_span_files_and_have_a_time_zone(tmp_path, templates):
    events = pl.read_parquet(write_meds_export(tmp_path / "source", PATIENTS) / "data")
    events = events.with_columns(
        pl.col("time").dt.replace_time_zone("UTC").dt.convert_time_zone("Asia/Shanghai")
    )
    for index in range(3):
        write_parquet(tmp_path / f"meds/data/{index}.parquet", events.gather_every(3, index))
    invoke_successfully("data", "label", tmp_path / "meds", *templates)
    assert read_labels(tmp_path / "meds") == derive_expected_labels(tmp_path, PATIENTS, templates)
    reader = MedsReader(tmp_path / "meds")
    assert list(reader.iterate_stored_events()) and reader.read_labels("mortality", "binary").height


def test_local_codes_and_units_need_the_mapping(tmp_path, templates):
    directory, definition = (
        write_meds_export(tmp_path / "meds", PATIENTS),
        tmp_path / "tasks/kidney_injury.yaml",
    )
    is_creatinine, events = pl.col("code") == "LOINC//2160-0", pl.read_parquet(directory / "data")
    events.with_columns(
        code=pl.when(is_creatinine).then(pl.lit("Krea")).otherwise("code"),
        unit=pl.when(is_creatinine).then(pl.lit("umol/L")).otherwise("unit"),
        numeric_value=pl.col("numeric_value") * pl.when(is_creatinine).then(64).otherwise(1),
    ).write_parquet(directory / "data/0.parquet")
    assert "no event has a code of" in invoke_successfully("data", "label", directory, definition).output
    (path := directory / "metadata/code_mapping.csv").parent.mkdir(exist_ok=True)
    path.write_text("local_code,code\nKREA,LOINC//2160-0\n")
    with pytest.raises(DataError, match=r"'creatinine' needs 'mg/dL', but code .* has results in 'umol/L'"):
        invoke_command("data", "label", directory)
    path.write_text("local_code,unit,code,factor\nKREA,umol/L,LOINC//2160-0,0.015625\n")
    invoke_successfully("data", "label", directory)
    assert read_labels(directory) == derive_expected_labels(tmp_path, PATIENTS, [definition])


def test_own_and_derived_labels_never_replace_each_other(tmp_path, templates):
    directory, path = import_patients(tmp_path / "meds", PATIENTS[:5]), tmp_path / "tasks/mortality.yaml"
    labels = create_labels([(PATIENTS[0].identifier, datetime(2023, 1, 1, 8), True)])
    labels.write_csv(tmp_path / "own.csv")
    append = ("data", "import", "--append", "--output-directory", directory, "--labels")
    invoke_successfully(*append, tmp_path / "own.csv")
    with pytest.raises(DataError, match="has its own labels of task own; move labels/own away"):
        invoke_command("data", "label", directory, f"own={path}")
    invoke_successfully("data", "label", directory, path)
    with pytest.raises(DataError, match="the labels of Mortality are derived"):
        invoke_command(*append, f"Mortality={tmp_path / 'own.csv'}")


@pytest.mark.parametrize("is_isolated", [False, True])
def test_a_later_subject_ends_the_censoring_of_others_unless_subjects_are_isolated(
    tmp_path, templates, is_isolated
):
    directory = import_patients(tmp_path / "meds", PATIENTS[:30])
    invoke_successfully(
        "data", "label", directory, tmp_path / "tasks/readmission.yaml", *["--isolate-subjects"] * is_isolated
    )
    earlier = read_labels(directory)["readmission"]
    later = read_labels(import_patients(directory, PATIENTS[-1:]))["readmission"]
    assert set(earlier).issubset(later) == is_isolated


def test_the_labels_of_an_earlier_reading_are_derived_again(tmp_path, templates, monkeypatch):
    directory = write_meds_export(tmp_path / "meds", PATIENTS)
    with monkeypatch.context() as patch:
        patch.setattr(parts, "_READING_VERSION", 1)
        invoke_successfully("data", "label", directory, tmp_path / "tasks/mortality.yaml")
    expected, (path,) = read_labels(directory), (directory / "labels/mortality").glob("*.parquet")
    write_parquet(path, pl.read_parquet(path).with_columns(~pl.col("boolean_value")))
    invoke_successfully("data", "label", directory)
    assert read_labels(directory) == expected
