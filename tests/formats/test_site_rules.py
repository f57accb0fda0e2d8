"""A site that upgrades keeps its reading of another tool's directory. A new site gets the defaults."""

import warnings
from datetime import datetime, timedelta

import pytest

from mtfed.data.dataset import load_site_dataset
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.records import read_rules
from mtfed.protocol.base import encode
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataWarning
from tests.data.samples import TASKS, create_labels, write_meds

MIDNIGHT = datetime(2024, 6, 1)
FEATURES = [FeatureSpec(code=code, mean=50, std=20) for code in ("LACTATE", "ALBUMIN", "DIALYSIS")]


@pytest.fixture
def directory(tmp_path):
    """Lactate is measured at any time, albumin has dates, and some dialyses have lost their time."""
    events = [(s, MIDNIGHT - timedelta(hours=s % 24, minutes=7 * (s > 72)), "LACTATE", 40) for s in range(96)]
    events += [(s, MIDNIGHT, "ALBUMIN", 40) for s in range(96)]
    events += [(s, MIDNIGHT - timedelta(minutes=70) if s % 3 else None, "DIALYSIS", 40) for s in range(96)]
    labels = create_labels([(s, MIDNIGHT + timedelta(hours=6), s % 2 == 0) for s in range(96)])
    return write_meds(tmp_path / "meds", events, {"death": labels})


def write_earlier_cache(directory):
    header = encode({"format_version": 4})
    (directory.parent / "cache").mkdir()
    (directory.parent / "cache/features.cache").write_bytes(len(header).to_bytes(8, "little") + header)


def count_known_codes(directory, **policy):
    with warnings.catch_warnings():
        warnings.simplefilter("ignore", DataWarning)
        site = load_site_dataset(
            directory,
            features=FEATURES,
            tasks=TASKS,
            cache_directory=directory.parent / "cache",
            rules_path=directory.parent / "rules.toml",
            policy=ReadPolicy(**policy),
        )
    return sum(part.features[:].any(axis=2).sum(axis=0) for part in (site.training, site.validation)).tolist()


def test_an_upgraded_site_reads_as_before_until_its_user_changes_the_rules(directory):
    write_earlier_cache(directory)
    assert count_known_codes(directory) == [96, 0, 64]
    stated = read_rules(path := directory.parent / "rules.toml").stated
    assert (stated.time_codes, stated.date_codes, stated.timed_codes) == (
        ("LACTATE",),
        ("ALBUMIN",),
        ("DIALYSIS",),
    )
    path.unlink()
    assert count_known_codes(directory) == [92, 0, 64]


def test_an_upgraded_site_with_a_privacy_budget_reads_as_before(directory):
    write_earlier_cache(directory)
    assert count_known_codes(directory, isolates_subjects=True) == [92, 0, 64]


def test_a_new_site_does_not_take_a_single_midnight_for_a_time(directory):
    assert count_known_codes(directory) == [92, 0, 64]
