"""What an append, an undo and an erasure leave in a directory."""

import os
import stat

import polars as pl
import pytest

from mtfed.protocol.errors import MtfedError
from tests.data.samples import create_events, write_parquet
from tests.data.standard_records import (
    ADMISSION,
    DISCHARGE,
    ImportTarget,
    accept_refusal,
    create_encounter,
    create_patient,
    run_command,
)
from tests.support.open_bugs import check_setup


@pytest.fixture
def target(tmp_path):
    previous_umask = os.umask(0o022)
    yield ImportTarget(tmp_path)
    os.umask(previous_umask)


def format_stays(subject_ids):
    events = f"{ADMISSION},HOSPITAL_ADMISSION,", f"{ADMISSION},HR,80", f"{DISCHARGE},HOSPITAL_DISCHARGE,"
    rows = (f"{subject_id},{event}\n" for subject_id in subject_ids for event in events)
    return "subject_id,time,code,numeric_value\n" + "".join(rows)


def is_readable_by_others(path, root):
    parents = (root / parent for parent in path.relative_to(root).parents)
    is_reachable = all(parent.stat().st_mode & stat.S_IXOTH for parent in parents)
    return is_reachable and bool(path.stat().st_mode & stat.S_IROTH)


@pytest.mark.parametrize("directory_mode", [0o700, 0o755])
def test_new_patient_files_are_as_private_as_the_stored_ones(target, directory_mode):
    target.import_text(format_stays(range(10)))
    for path in [target.directory, *target.directory.rglob("*")]:
        path.chmod(directory_mode if path.is_dir() else 0o600)
    target.import_text(format_stays([10]), "--append")
    target.derive_labels("mortality")
    paths = target.directory.rglob("*.parquet")
    assert [path for path in paths if is_readable_by_others(path, target.directory)] == []


@pytest.mark.parametrize("umask", [0o022, 0o077])
def test_an_append_keeps_the_directory_readable_by_the_sites_user(target, umask):
    target.import_text(format_stays(range(10)))
    for path in [target.directory, *target.directory.rglob("*")]:
        path.chmod(0o755 if path.is_dir() else 0o644)
    os.umask(umask)
    target.import_text(format_stays([10]), "--append")
    paths = list(target.directory.rglob("*.json"))
    assert [path for path in paths if not is_readable_by_others(path, target.directory)] == []


@pytest.mark.parametrize("file_count", [2, 1])
def test_an_undo_removes_the_derived_labels_of_the_undone_patients(target, file_count):
    def count_labels():
        return pl.read_parquet(target.directory / "labels/mortality/*.parquet").height

    stay = (ADMISSION, "HOSPITAL_ADMISSION", None), (DISCHARGE, "HOSPITAL_DISCHARGE", None)
    events = create_events([(subject_id, *event) for subject_id in range(20) for event in stay])
    for index, part in enumerate(events.iter_slices(events.height // file_count)):
        write_parquet(target.directory / f"data/events-{index}.parquet", part)
    target.derive_labels("mortality")
    target.import_text(format_stays(range(100, 105)), "--append")
    check_setup(count_labels() == 25, f"there are {count_labels()} labels after the append")
    run_command("data", "undo", target.directory)
    assert count_labels() == 20


def test_an_erasure_can_be_repeated_with_the_state_directory_as_its_warning_advises(target, tmp_path):
    target.import_text(format_stays(range(10)))
    (tmp_path / "state").mkdir()
    (tmp_path / "state/site.toml").write_text(f'data_directory = "{target.directory}"\n')
    command, errors = ("data", "remove", target.directory, "--subject", 7, "--state-directory"), []
    if "repeat this command" in " ".join(run_command(*command, tmp_path / "absent").split()):
        try:
            run_command(*command, tmp_path / "state")
        except MtfedError as error:
            errors.append(str(error))
    assert errors == []


def test_a_deleted_fhir_patient_is_erased_or_reported(target):
    target.import_fhir(create_patient(), create_encounter())
    deletion = {"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": "Patient/1"}}]}
    with accept_refusal("data remove"):
        output = target.import_fhir(deletion, create_patient(id="2"))
        assert not target.list_known_times("HOSPITAL_ADMISSION") or "data remove" in " ".join(output.split())
