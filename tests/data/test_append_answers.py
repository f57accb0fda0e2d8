"""An append follows the user's answer, keeps no erased identifier, and changes only its codes' scores."""

from pathlib import Path

import polars as pl
import pytest

from mtfed.data.dataset import load_dataset, load_unlabelled_dataset
from mtfed.data.importing.erasure import erase_subjects
from mtfed.data.importing.importer import import_csv
from mtfed.data.importing.records import ImportOptions, LabelSource
from mtfed.data.rules.selection import PREVIOUS_RELEASE_RULES
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from mtfed.protocol.learning import TaskSettings
from tests.data.samples import list_events
from tests.data.test_fhir import create_observation
from tests.support.exports import write_fhir_export

FEATURES = [FeatureSpec(code="LACTATE", mean=2, std=1)]
EVENT_HEADER = "subject_id,time,code,numeric_value\n"
OMOP_HEADERS = {
    "visit_occurrence": "visit_occurrence_id,person_id,visit_concept_id,visit_start_date,visit_end_date,"
    "discharged_to_concept_id\n",
    "measurement": "measurement_id,person_id,measurement_concept_id,measurement_date,value_as_number\n",
}


@pytest.fixture
def directory(tmp_path):
    return tmp_path / "meds"


@pytest.fixture
def append_export(tmp_path, directory):
    """`content` is the lines of a CSV file, those of OMOP tables by name, or a list of FHIR resources."""

    def run_import(content, **options):
        path = tmp_path / f"export_{len(list(tmp_path.iterdir()))}"
        if isinstance(content, str):
            (path := path.with_suffix(".csv")).write_text(EVENT_HEADER + content)
        elif isinstance(content, dict):
            path.mkdir()
            for name, lines in content.items():
                (path / f"{name}.csv").write_text(OMOP_HEADERS[name] + lines)
        else:
            write_fhir_export(path, content)
        source_format = {str: "table", dict: "omop", list: "fhir"}[type(content)]
        import_csv(
            [path], directory, options=ImportOptions(source_format=source_format, is_append=True, **options)
        )

    return run_import


def test_a_repeated_visit_does_not_turn_a_second_result_into_a_correction(append_export, directory):
    for number, value in ((1, 4), (2, 5)):
        result = f"{number},1,3016723,2024-05-01 08:10,{value}\n"
        tables = {"visit_occurrence": "7,1,9201,2024-05-01 07:10,,0\n", "measurement": result}
        append_export(tables, changed_results="add")
    assert [value for *_, value in list_events(directory, "LOINC//2160-0")] == [4, 5]


def test_a_small_dose_replaces_no_large_one_of_its_minute(append_export, directory):
    doses = "".join(f"1,2024-05-01 {hour:02}:10,INSULIN,2\n" for hour in range(1, 12))
    append_export(f"{doses}1,2024-05-01 21:10,INSULIN,20\n", changed_results="add")
    append_export("1,2024-05-01 21:10,INSULIN,2\n1,2024-05-02 08:10,INSULIN,2\n", changed_results="add")
    assert 20 in [value for *_, value in list_events(directory)]


def list_values(directory):
    return sorted(value for *_, value in list_events(directory, "K"))


@pytest.mark.parametrize("row", ["HOSPITAL_ADMISSION,", "WEIGHT,70"])
def test_a_repeated_row_of_another_code_does_not_answer_the_question(append_export, directory, row):
    append_export(f"1,2024-05-01 07:10,{row}\n1,2024-05-01 08:10,K,4\n")
    with pytest.raises(DataError, match="--changed-results add"):
        append_export(f"1,2024-05-01 07:10,{row}\n1,2024-05-01 08:10,K,5\n1,2024-05-02 08:10,K,6\n")
    assert list_values(directory) == [4]


@pytest.mark.parametrize("time", ["07:10", "08:10"])
@pytest.mark.parametrize(("answer", "expected"), [(None, [3, 5, 6]), ("add", [3, 4, 5, 6])])
def test_an_overlap_decides_only_without_an_answer(append_export, directory, time, answer, expected):
    append_export(f"1,2024-05-01 {time},K,3\n1,2024-05-01 08:10,K,4\n")
    lines = f"1,2024-05-01 {time},K,3\n1,2024-05-01 08:10,K,5\n1,2024-05-02 08:10,K,6\n"
    append_export(lines, changed_results=answer)
    assert list_values(directory) == expected


def test_a_later_answer_undoes_no_correction_when_an_export_is_repeated(append_export, directory):
    append_export(first_lines := "1,2024-05-01 07:10,K,3\n1,2024-05-01 08:10,K,50\n")
    append_export("1,2024-05-01 07:10,K,3\n1,2024-05-01 08:10,K,5\n1,2024-05-02 08:10,K,6\n")
    append_export(first_lines, changed_results="add")
    assert list_values(directory) == [3, 5, 6]


def create_deletion(url):
    return {"resourceType": "Bundle", "entry": [{"request": {"method": "DELETE", "url": url}}]}


def test_no_file_has_the_identifier_of_an_erased_patient(append_export, directory):
    patient = {"resourceType": "Patient", "id": "MRN777", "gender": "male"}
    append_export([patient, create_observation(), create_deletion("Observation/MRN777-2")])
    erase_subjects(directory, ["MRN777"])
    append_export([create_observation(id="b"), create_deletion("Patient/MRN777")])
    for path in filter(Path.is_file, directory.rglob("*")):
        content = pl.read_parquet(path).rows() if path.suffix == ".parquet" else path.read_bytes()
        assert "MRN777" not in str(content), path


def load_previous_features(directory, offset, other_line, *, hour=8):
    """Read LACTATE as for an export of release 0.4.3. `hour` is that of the result times."""
    lines = [
        f"{subject},2024-01-02 08:10{offset},LACTATE,{1 + subject / 10},final,"
        f"2024-01-02 {hour:02}:10{offset}\n"
        for subject in range(1, 31)
    ]
    directory.mkdir()
    (path := directory / "events.csv").write_text(
        f"subject_id,time,code,numeric_value,status,storetime\n{''.join(lines)}{other_line}"
    )
    labels = "".join(f"{subject},2024-01-02 12:05{offset},{subject % 2}\n" for subject in range(1, 31))
    (label_path := directory / "death.csv").write_text(f"subject_id,prediction_time,label\n{labels}")
    import_csv([path], directory / "meds", labels=[LabelSource(label_path)])
    tasks = {"death": TaskSettings(type="binary")}
    dataset = load_dataset(directory / "meds", features=FEATURES, tasks=tasks, rules=PREVIOUS_RELEASE_RULES)
    return dataset.features[:].tolist()


@pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")
@pytest.mark.parametrize("cells", ["cancelled,", "final,2024-01-02 15:10"])
def test_an_earlier_export_refuses_only_the_ignored_facts_of_its_own_codes(tmp_path, cells):
    expected = load_previous_features(tmp_path / "plain", "", "")
    assert load_previous_features(tmp_path / "other", "", f"1,2024-01-02 09:10,OTHER,3,{cells}\n") == expected
    with pytest.raises(DataError, match="would change"):
        load_previous_features(tmp_path / "own", "", f"1,2024-01-02 09:10,LACTATE,3,{cells}\n")


@pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")
@pytest.mark.parametrize("offset", ["+08:00", "-08:00"])
def test_an_earlier_export_compares_result_times_and_event_times_in_one_zone(tmp_path, offset):
    assert load_previous_features(tmp_path / "equal", offset, "")
    with pytest.raises(DataError, match="would change"):
        load_previous_features(tmp_path / "later", offset, "", hour=13)


@pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")
def test_an_earlier_export_refuses_a_status_that_moves_a_default_prediction_time(tmp_path):
    for hour in ("07", "09"):
        load_previous_features(tmp_path / hour, "", f"1,2024-01-02 {hour}:10,OTHER,3,cancelled,\n")
    load_unlabelled_dataset(tmp_path / "07/meds", features=FEATURES, rules=PREVIOUS_RELEASE_RULES)
    with pytest.raises(DataError, match="would change"):
        load_unlabelled_dataset(tmp_path / "09/meds", features=FEATURES, rules=PREVIOUS_RELEASE_RULES)
