"""Decisions that depend on subjects whom the policy is meant to hide."""

import numpy as np
import polars as pl

from mtfed.data.dataset import load_site_dataset
from mtfed.data.read_policy import ReadPolicy
from mtfed.protocol.errors import DataMismatchError
from tests.data.samples import FEATURES, NOW, TASKS, create_labels, subtract_hours, write_meds, write_parquet
from tests.data.standard_records import ImportTarget
from tests.site.test_held_out_subjects import HELD_OUT_IDS, ISOLATING, TRAINING_IDS, load_site, write_splits
from tests.support.open_bugs import mark_open_bug


def create_death_labels():
    return create_labels([(index, NOW, index % 2 == 0) for index in TRAINING_IDS])


@mark_open_bug("the refusal of data that does not fit the schema is an exact test")
def test_under_a_budget_one_subject_does_not_decide_whether_the_site_declines(tmp_path):
    def find_reason(absent_count):
        events = [
            (index, subtract_hours(1), "HR", 70.0 + index % 20) for index in TRAINING_IDS[absent_count:]
        ]
        directory = write_meds(tmp_path / str(absent_count), events, {"death": create_death_labels()})
        try:
            load_site_dataset(
                directory, features=FEATURES, tasks=TASKS, policy=ReadPolicy(isolates_subjects=True)
            )
        except DataMismatchError as error:
            return error.reason

    assert find_reason(5) == find_reason(6)


@mark_open_bug("an import proposes its rules from all subjects")
def test_imported_held_out_subjects_do_not_change_how_the_others_are_read(tmp_path):
    def load_features(held_out_time):
        (parent := tmp_path / str(bool(held_out_time))).mkdir()
        rows = [(index, subtract_hours(1), "HR", 70 + index % 20) for index in TRAINING_IDS]
        rows += [(index, None, "AGE", 40 + index % 40) for index in TRAINING_IDS]
        rows += [(index, held_out_time, "AGE", 40 + index % 40) for index in HELD_OUT_IDS]
        table = pl.DataFrame(rows, ["subject_id", "time", "code", "numeric_value"], orient="row")
        (target := ImportTarget(parent)).import_text(table.write_csv())
        write_parquet(target.directory / "labels/death/0.parquet", create_death_labels())
        write_splits(target.directory, HELD_OUT_IDS)
        return load_site(target.directory, ISOLATING).training.features[:]

    np.testing.assert_array_equal(load_features(None), load_features(subtract_hours(2)))
