"""A directory that any release has imported gives the features and labels that its sample has stored."""

import shutil
import tarfile

import numpy as np
import pytest

from mtfed.data.schema import read_features
from tests.formats.import_exports import CASES
from tests.formats.import_results import TASKS, read_results
from tests.formats.import_sample import SAMPLE_DIRECTORY

DAY_OF_AGE = 1 / 365 / 20


def extract_case(release, case, directory):
    with tarfile.open(SAMPLE_DIRECTORY / f"{release}.tar.xz") as archive:
        members = [member for member in archive if member.name.startswith(f"./{case}/")]
        archive.extractall(directory, members, filter="data")
    return directory / case


def read_expected_results(directory, part):
    with np.load(directory / f"expected_{part}.npz") as arrays:
        return dict(arrays)


def select_task_rows(results, task):
    """Return the subjects, labels and features of the rows of `task`."""
    indexes = np.flatnonzero(~np.isnan(results[f"label_{task}"]))
    indexes = indexes[np.lexsort((results["prediction_times"][indexes], results["subject_ids"][indexes]))]
    return [results[name][indexes] for name in ("subject_ids", f"label_{task}", "features")]


def assert_expected_results(directory, part, *, changed_tasks=(), changed_codes=()):
    """A date of birth may start at another offset, which moves the age by less than a day."""
    codes = np.array([spec.code for spec in read_features(directory / "features.csv")])
    results, expected = read_results(directory, part), read_expected_results(directory, part)
    for task in TASKS:
        *rows, features = select_task_rows(results, task)
        *expected_rows, expected_features = select_task_rows(expected, task)
        np.testing.assert_array_equal(rows[0], expected_rows[0], task)
        np.testing.assert_array_equal(rows[1], expected_rows[1], task)
        differences = abs(features - expected_features).max(axis=(0, 2), initial=0)
        different_codes = set(codes[differences > (codes == "MEDS_BIRTH") * DAY_OF_AGE]) - set(changed_codes)
        assert task in changed_tasks or not different_codes, (task, part, different_codes)


def list_changed_tasks(release, case):
    """List the tasks with rows at which release 0.4.3 guessed, and could use later results."""
    if release == "0.1.0" or release >= "0.5" or not case.startswith("stated_"):
        return []
    if case == "stated_offset":  # It assumed daylight saving time.
        return ["death", "readmission"]
    return [] if release == "0.4.3" else ["readmission"]  # Nothing recorded that their 00:00 UTC is a date.


SAMPLES = [
    (release, case)
    for release in sorted(path.name.removesuffix(".tar.xz") for path in SAMPLE_DIRECTORY.iterdir())
    for case in CASES
    if release != "0.1.0" or case not in ("relative", "foreign")  # It had no --time-unit and no --append.
]


@pytest.mark.parametrize(("release", "case"), SAMPLES)
def test_an_imported_directory_gives_the_same_features_and_labels(tmp_path, release, case):
    directory = extract_case(release, case, tmp_path)
    for part in ("all", "training", "validation"):
        assert_expected_results(directory, part, changed_tasks=list_changed_tasks(release, case))


@pytest.mark.parametrize(
    ("release", "case"), [sample for sample in SAMPLES if sample[0] in ("0.2.0", "0.4.3", "0.5.0")]
)
def test_a_site_with_a_privacy_budget_continues(tmp_path, release, case):
    """After a migration, its results at 00:00 within an hourly series are no longer a day late."""
    directory = extract_case(release, case, tmp_path)
    if release >= "0.5":
        assert_expected_results(directory, "budget")
    elif case in ("local", "foreign") or (
        release == "0.4.3" and case in ("offsets", "stated_east", "stated_west")
    ):
        assert_expected_results(directory, "budget", changed_codes=["GLUCOSE"])
    else:
        assert_expected_results(directory, "budget", changed_tasks=TASKS)


@pytest.mark.parametrize("case", ["stated_east", "stated_west"])
def test_one_rule_makes_the_unrecorded_labels_of_an_early_release_dates(tmp_path, case):
    directory = extract_case("0.3.1", case, tmp_path)
    recorded = extract_case("0.4.3", case, tmp_path / "recorded")
    shutil.copy(recorded / "features.csv", directory)
    (directory / "meds/metadata/rules.toml").write_text('[stated]\nlabel_midnight = "date"\n')
    expected = read_expected_results(recorded, "all")
    tables = [
        select_task_rows(results, "readmission") for results in (read_results(directory, "all"), expected)
    ]
    # The later subjects have dated corrections, which the two releases applied differently.
    is_compared = tables[0][0] < 31
    np.testing.assert_allclose(tables[0][2][is_compared], tables[1][2][is_compared], atol=DAY_OF_AGE)
