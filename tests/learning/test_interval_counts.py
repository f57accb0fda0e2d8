"""Counts and changes of the loss that follow labels have noise in a federation's rounds."""

import dataclasses
from fractions import Fraction

import numpy as np
import pytest

from mtfed.protocol.learning import TaskSettings
from mtfed.tasks.time_to_event import encode_labels
from tests.learning.linear_sites import (
    BINARY,
    create_federation,
    create_rows,
    define_outcome,
    finish_cycle,
    split_subjects,
)

SURVIVAL = TaskSettings(type="time_to_event", horizons_days=(60, 365))


def draw_labels(values, generator):
    return encode_labels(generator.exponential(300, len(values)), np.ones(len(values), bool))


def test_a_manifest_does_not_have_the_exact_number_of_events(tmp_path):
    sites = []
    for seed in range(5):
        rows = create_rows(300, {"readmission": draw_labels}, seed=seed)
        rows = rows.select_rows(np.sort(np.r_[np.arange(300), np.arange(29)]))
        times = np.arange(rows.row_count).astype("datetime64[h]")
        sites.append(dataclasses.replace(rows, prediction_times=times))
    federation = create_federation(tmp_path, {"readmission": SURVIVAL}, sites)
    federation.run_round()
    parts = [split_subjects(site).training for site in sites]
    row_count = sum(int((part.labels["readmission"] > 60).sum()) for part in parts)
    subject_count = sum(part.count_subjects(part.labels["readmission"] > 60) for part in parts)
    row_ratio = federation.state.get_task("readmission/1").row_ratio
    assert Fraction(row_ratio).limit_denominator(5000) != Fraction(row_count, subject_count)
    assert row_ratio == pytest.approx(row_count / subject_count, abs=0.05)


@pytest.mark.parametrize(("rows_per_subject", "tolerance"), [(1, 0), (20, 0.1)])
def test_the_noisy_counts_give_the_rows_per_subject(tmp_path, rows_per_subject, tolerance):
    labels = {"readmission": draw_labels}
    sites = [create_rows(300, labels, seed=seed, rows_per_subject=rows_per_subject) for seed in range(3)]
    federation = create_federation(tmp_path, {"readmission": SURVIVAL}, sites)
    for _ in range(3):
        federation.run_round()
    row_ratio = federation.state.get_task("readmission/0").row_ratio
    assert row_ratio == pytest.approx(rows_per_subject, rel=tolerance)


def test_a_check_of_drift_without_masks_has_the_noise_of_a_report(tmp_path):
    sites = [create_rows(600, {"death": define_outcome(-1, 0)}, seed=seed) for seed in range(3)]
    federation, changes = create_federation(tmp_path, {"death": BINARY}, sites), []
    finish_cycle(federation)
    federation.run_round()

    def record_change(site_id, result):
        changes.append(float(result.tasks["death"]["validation"]["loss_sum"]))
        return result

    dataset = split_subjects(sites[0])
    dataset.validation.labels["death"][0] = 1 - dataset.validation.labels["death"][0]
    federation.set_dataset(
        "site-00", dataclasses.replace(dataset, training=dataset.training.select_rows(np.arange(539)))
    )
    for _ in range(4):
        changes.clear()
        federation.run_round(transform_result=record_change)
        if any(changes):
            break
    # An exact 0 would show that no label of that site has changed.
    assert len(changes) == 3 and all(changes), changes
