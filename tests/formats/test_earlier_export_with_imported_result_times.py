"""An export of release 0.4.3 keeps its scores or refuses the directory, also for imported result times."""

import numpy as np
import pytest

from mtfed.data.dataset import load_dataset
from mtfed.data.rules.selection import PREVIOUS_RELEASE_RULES
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError
from mtfed.protocol.learning import TaskSettings
from tests.support.commands import invoke_successfully

SUBJECTS = range(1, 31)


def import_and_read_features(directory, *, has_result_times):
    """Each subject's second result is stored after its prediction time."""
    directory.mkdir()
    rows = [("subject_id", "time", "code", "numeric_value", "storetime")]
    for subject in SUBJECTS:
        rows += [
            (subject, "2024-01-02 08:10", "LACTATE", 1.5, "2024-01-02 08:40"),
            (subject, "2024-01-02 11:10", "LACTATE", 2 + subject / 10, "2024-01-02 12:40"),
        ]
    events, labels = directory / "events.csv", directory / "death.csv"
    events.write_text("".join(",".join(map(str, row[: 4 + has_result_times])) + "\n" for row in rows))
    labels.write_text(
        "subject_id,prediction_time,label\n"
        + "".join(f"{subject},2024-01-02 12:05,{subject % 2}\n" for subject in SUBJECTS)
    )
    invoke_successfully(
        "data", "import", events, "--labels", labels, "--output-directory", directory / "meds"
    )
    return load_dataset(
        directory / "meds",
        features=[FeatureSpec(code="LACTATE", mean=2, std=1)],
        tasks={"death": TaskSettings(type="binary")},
        rules=PREVIOUS_RELEASE_RULES,
    ).features[:]


@pytest.mark.filterwarnings("ignore::mtfed.protocol.errors.DataWarning")
def test_an_imported_result_time_does_not_silently_change_the_features_of_an_earlier_export(tmp_path):
    expected = import_and_read_features(tmp_path / "without", has_result_times=False)  # As 0.4.3 read it.
    try:
        features = import_and_read_features(tmp_path / "with", has_result_times=True)
    except DataError:
        return  # The export may refuse the directory instead.
    np.testing.assert_array_equal(features, expected)
