"""Small MEDS directories for the tests."""

from datetime import datetime, timedelta

import numpy as np
import polars as pl
from msgspec.structs import replace

from mtfed.data.dataset import load_dataset
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import UNRESTRICTED
from mtfed.data.rules.normalization import ReadRules, normalize_events
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, read_rules, write_rules
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import TaskSettings

NOW = datetime(2024, 6, 1, 12)
FEATURES = (
    FeatureSpec(code="HR", mean=80, std=10),
    FeatureSpec(code="AGE", mean=60, std=20),
    FeatureSpec(code="VENT"),
)
TASKS = {"death": TaskSettings(type="binary"), "stay": TaskSettings(type="regression")}
EVENT_SCHEMA = {
    "subject_id": pl.Int64,
    "time": pl.Datetime("us"),
    "code": pl.String,
    "numeric_value": pl.Float32,
}


def subtract_hours(hours):
    return NOW - timedelta(hours=hours)


def create_events(rows):
    return pl.DataFrame(rows, EVENT_SCHEMA, orient="row")


def create_labels(rows, column="boolean_value"):
    return pl.DataFrame(rows, ["subject_id", "prediction_time", column], orient="row")


def write_parquet(path, table):
    path.parent.mkdir(parents=True, exist_ok=True)
    table.write_parquet(path)


def write_meds(directory, events, labels=None, splits=None):
    """`events` is a table or rows. `labels` maps tasks to tables. `splits` maps subjects to splits."""
    write_parquet(directory / "data/0.parquet", create_events(events) if isinstance(events, list) else events)
    for task, table in ({"death": create_labels([(1, NOW, True)])} if labels is None else labels).items():
        write_parquet(directory / "labels" / task / "0.parquet", table)
    if splits:
        table = pl.DataFrame({"subject_id": list(splits), "split": list(splits.values())})
        write_parquet(directory / "metadata/subject_splits.parquet", table)
    return directory


def assert_rows_equal(actual, expected):
    np.testing.assert_equal(*({**vars(part), "features": part.features[:]} for part in (actual, expected)))


def load_features(directory, features=FEATURES):
    return load_dataset(directory, features=features, tasks=TASKS).features[:]


def read_events(directory, policy=UNRESTRICTED, features=None):
    """Normalize the events by the stored rules only."""
    reader = MedsReader(directory, policy)
    rules = ReadRules(reader.rules, reader.mapping, features)
    return pl.concat(normalize_events(events, rules) for events in reader.iterate_stored_events())


def state_rules(directory, **lines):
    (path := directory / RULES_FILE).parent.mkdir(parents=True, exist_ok=True)
    write_rules(path, replace(read_rules(path) or DataRules(), stated=StatedRules(**lines)))
    return directory


def list_events(directory, code=None):
    """List the subject, the time at which it is known, the code and the value of each event."""
    events = read_events(directory).filter(pl.col("code") == code if code else True)
    columns = ["subject_id", "time", "code", "numeric_value"]
    return events.select(columns).sort(columns).rows()
