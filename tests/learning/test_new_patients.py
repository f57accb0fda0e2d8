"""New patients, whose labels follow the served model or do not."""

import copy
import dataclasses

import numpy as np
import pytest

from mtfed.data.dataset import SiteDataset
from mtfed.protocol.learning import CycleReason
from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, define_value, finish_cycle


def split_rows(rows, subject_count):
    rows = rows.select_rows(np.arange(subject_count))
    is_validation = rows.subject_ids % 10 == 0
    return SiteDataset(rows.select_rows(~is_validation), rows.select_rows(is_validation))


def create_converged_federation(directory):
    datasets = [create_rows(1100, {"days": define_value(0)}, seed=seed) for seed in range(5)]
    federation = create_federation(directory, {"days": REGRESSION}, [])
    for index, rows in enumerate(datasets):
        federation.set_dataset(f"site-{index}", split_rows(rows, 1000))
    finish_cycle(federation)
    federation.run_round()
    return federation, datasets


def add_patients(federation, datasets, *, label_offset):
    for index, rows in enumerate(datasets):
        labels = {"days": rows.labels["days"] + np.float32(label_offset) * (rows.subject_ids >= 1000)}
        federation.set_dataset(f"site-{index}", split_rows(dataclasses.replace(rows, labels=labels), 1100))


@pytest.mark.parametrize(("label_offset", "expected"), [(0, CycleReason.START), (2, CycleReason.SHIFT)])
def test_a_tenth_more_patients_start_a_cycle_only_if_they_have_drifted(tmp_path, label_offset, expected):
    federation, datasets = create_converged_federation(tmp_path)
    add_patients(federation, datasets, label_offset=label_offset)
    for _ in range(4):
        federation.run_round()
    assert federation.state.cycle.reason is expected


def test_a_drift_is_found_again_after_a_restore_has_undone_its_cycle(tmp_path):
    federation, datasets = create_converged_federation(tmp_path)
    restored = copy.copy(federation)  # It shares the sites, and so their baselines.
    add_patients(federation, datasets, label_offset=2)
    for item in (federation, restored):
        assert item.state.cycle.reason is CycleReason.START
        for _ in range(5):
            item.run_round()
        assert item.state.cycle.reason is CycleReason.SHIFT


def test_a_drift_is_found_after_restores_of_an_older_and_then_a_newer_backup(tmp_path):
    federation, datasets = create_converged_federation(tmp_path)
    older = copy.copy(federation)
    federation.retraining_count += 1
    federation.run_round()
    finish_cycle(federation)
    federation.run_round()
    add_patients(federation, datasets, label_offset=2)
    older.run_round()
    for _ in range(5):
        federation.run_round()
    assert federation.state.cycle.reason is CycleReason.SHIFT
