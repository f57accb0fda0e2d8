"""A directory that any release has imported gives the features and labels that release 0.4.3 read from it."""

import tarfile

import numpy as np
import pytest

from tests.formats.import_exports import CASES
from tests.formats.import_results import PARTS, read_results
from tests.formats.import_sample import SAMPLE_DIRECTORY


def extract_case(release, case, directory):
    with tarfile.open(SAMPLE_DIRECTORY / f"{release}.tar.xz") as archive:
        members = [member for member in archive if member.name.startswith(f"./{case}/")]
        archive.extractall(directory, members, filter="data")
    return directory / case


def assert_expected_results(directory, part, **site_options):
    results = read_results(directory, part, **site_options)
    with np.load(directory / f"expected_{part}.npz") as expected:
        assert results.keys() == expected.keys()
        for name, array in results.items():
            np.testing.assert_array_equal(array, expected[name], err_msg=f"{name} of {part}")


SAMPLES = [
    (release, case)
    for release in sorted(path.name.removesuffix(".tar.xz") for path in SAMPLE_DIRECTORY.iterdir())
    for case in CASES
    if release != "0.1.0" or case not in ("relative", "foreign")  # It had no --time-unit and no --append.
]


@pytest.mark.parametrize(("release", "case"), SAMPLES)
def test_an_imported_directory_gives_the_same_features_and_labels(tmp_path, release, case):
    directory = extract_case(release, case, tmp_path)
    for part in PARTS:
        assert_expected_results(directory, part)
