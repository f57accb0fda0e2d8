"""A definition must see the results that the features have, and must keep a site's own label files."""

import polars as pl
import pytest

from tests.data.samples import NOW, create_labels, write_parquet
from tests.support.commands import invoke_successfully

SUBJECTS = range(1, 21)
DEFINITION = """
predicates:
  admission: {{code: ADMISSION}}
  outcome: {predicate}
trigger: admission
windows:
  target:
    start: trigger
    end: start + 48h
    start_inclusive: false
    end_inclusive: true
    index_timestamp: start
    label: outcome
    has: {constraint}
"""


def derive_labels(directory, results, predicate, constraint="{}"):
    """Each subject has one of `results`, which are the cells `code,numeric_value,specimen`."""
    lines = ["subject_id,time,code,numeric_value,specimen"]
    for subject in SUBJECTS:
        lines.append(f"{subject},2024-01-02 08:10,ADMISSION,,")
        lines.append(f"{subject},2024-01-02 12:10,{results[subject % len(results)]}")
    (directory / "events.csv").write_text("\n".join([*lines, ""]))
    (directory / "task.yaml").write_text(DEFINITION.format(predicate=predicate, constraint=constraint))
    invoke_successfully("data", "import", directory / "events.csv", "--output-directory", directory / "meds")
    invoke_successfully("data", "label", directory / "meds", directory / "task.yaml")
    paths = (directory / "meds/labels/task").glob("*.parquet")
    return [label for path in paths for label in pl.read_parquet(path)["boolean_value"]]


def test_an_append_keeps_an_own_label_file_beside_derived_labels(tmp_path):
    derive_labels(tmp_path, ["LACTATE,6,"], "{code: LACTATE}")
    own_path = tmp_path / "meds/labels/task/chart_review.parquet"
    write_parquet(own_path, create_labels([(1, NOW, True)]))
    (path := tmp_path / "today.csv").write_text(
        "subject_id,time,code,numeric_value\n1,2024-01-03 09:10,HR,70\n"
    )
    invoke_successfully("data", "import", path, "--append", "--output-directory", tmp_path / "meds")
    assert own_path.exists()


def test_a_predicate_matches_a_result_with_a_specimen(tmp_path):
    results = ["LOINC//2518-9,6,Arterial blood", "LOINC//2524-7,6,Blood"]
    labels = derive_labels(tmp_path, results, "{code: {any: [LOINC//2518-9, LOINC//2524-7]}, value_min: 4}")
    assert labels == [True] * len(SUBJECTS)


def test_a_predicate_reads_yes_as_1(tmp_path):
    results = [f"VENTILATION,{text}," for text in ("1", "0", "yes", "no")]
    assert sum(derive_labels(tmp_path, results, "{code: VENTILATION, value_min: 0.5}")) == len(SUBJECTS) / 2


def test_a_regular_expression_matches_the_code_of_a_text_result(tmp_path):
    results = ["DIAGNOSIS,A41.9,", "DIAGNOSIS,I10,"]
    assert sum(derive_labels(tmp_path, results, '{code: {regex: "^DIAGNOSIS//A41"}}')) == len(SUBJECTS) / 2


def test_a_regular_expression_counts_a_text_result_once(tmp_path):
    labels = derive_labels(
        tmp_path, ["CULTURE,no growth,"], '{code: {regex: "^CULTURE"}}', '{outcome: "(2, None)"}'
    )
    assert not labels


@pytest.mark.parametrize(
    ("specimen", "expected"),
    [
        *((name, True) for name in ("Venous blood specimen", "Blood - Central Line", "Plasma (EDTA)")),
        *(
            (name, False)
            for name in (
                "Cord blood",
                "Blood product",
                "Blood-tinged sputum",
                "Plasma (Seminal)",
                "Peripheral nerve",
            )
        ),
    ],
)
def test_a_predicate_matches_only_the_specimens_of_the_patients_blood(tmp_path, specimen, expected):
    labels = derive_labels(
        tmp_path, [f"LACTATE,6,{specimen}", "LACTATE,,Blood"], "{code: LACTATE, value_min: 4}"
    )
    assert sum(labels) == 10 * expected


def test_a_filler_is_no_value_of_a_predicate(tmp_path):
    results = ["LACTATE,9999999,", "LACTATE,6,", "LACTATE,1,", "LACTATE,1,"]
    assert sum(derive_labels(tmp_path, results, "{code: LACTATE, value_min: 4}")) == 5
