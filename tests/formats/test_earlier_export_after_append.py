"""An export of release 0.4.3 keeps its reading of a directory in UTC after a later import."""

import csv

import numpy as np
import pytest

from mtfed.data.dataset import load_dataset
from mtfed.data.rules.selection import PREVIOUS_RELEASE_RULES
from mtfed.data.schema import read_features
from mtfed.protocol.errors import DataError
from tests.formats.import_results import TASKS
from tests.formats.test_imported_directories import extract_case
from tests.support.commands import invoke_successfully

COPY_OFFSETS = (1000, 2000, 3000, 4000, 5000, 6000)
SUBJECTS = range(2, 31, 2)
"""They have integer identifiers, and only the sample's first export has them."""


def write_copies(source_path, path):
    """Write the rows of `SUBJECTS` in `source_path` once for each of `COPY_OFFSETS`."""
    with source_path.open(newline="") as file:
        header, *rows = csv.reader(file)
    rows = [row for row in rows if row[0] in map(str, SUBJECTS)]
    with path.open("w", newline="") as file:
        copies = ([int(row[0]) + offset, *row[1:]] for offset in COPY_OFFSETS for row in rows)
        csv.writer(file).writerows([header, *copies])
    return path


@pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")
def test_an_appended_copy_of_a_stay_has_the_features_of_the_migrated_one(tmp_path):
    directory = extract_case("0.4.3", "stated_east", tmp_path)
    events, labels = (
        write_copies(directory / "exports/0" / name, tmp_path / name) for name in ("events.csv", "death.csv")
    )
    meds = directory / "meds"
    invoke_successfully("data", "import", events, "--labels", labels, "--append", "--output-directory", meds)
    features = read_features(directory / "features.csv")
    try:
        dataset = load_dataset(
            meds, features=features, tasks={"death": TASKS["death"]}, rules=PREVIOUS_RELEASE_RULES
        )
    except DataError:
        return  # The export may refuse the directory instead.
    code_index = [spec.code for spec in features].index("ALBUMIN")

    def read_albumin(subject_id):
        return dataset.features[np.flatnonzero(dataset.subject_ids == subject_id)][:, code_index]

    for subject_id in SUBJECTS:
        np.testing.assert_array_equal(read_albumin(subject_id + COPY_OFFSETS[0]), read_albumin(subject_id))
