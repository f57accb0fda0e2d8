"""What many rounds and cycles reveal about the same subjects. `benchmarks.exposure` has an observer."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning.directive import get_directive
from mtfed.learning.weights import compute_noise_variances
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.learning import CycleReason
from tests.learning.linear_sites import (
    CODE_COUNT,
    REGRESSION,
    create_federation,
    create_rows,
    define_value,
    finish_cycle,
    split_subjects,
)

LABELS = {"days": define_value(0)}


def compute_delta(federation, plan, site_id="site-00"):
    results = []
    federation.create_payload(plan, site_id, transform_result=lambda _, item: results.append(item) or item)
    return results[0].coefficients


def measure_label_effect(federation, rows):
    """Return how far other labels of 40 subjects move a site's delta in a cycle's fourth round."""
    for _ in range(3):
        federation.run_round()
    plan, labels = federation.open_round(), rows.labels["days"].copy()
    labels[:40] += np.resize(np.float32([-0.3, 0.3]), 40)
    deltas = []
    for dataset in (dataclasses.replace(rows, labels={"days": labels}), rows):
        federation.set_dataset("site-00", split_subjects(dataset))
        deltas.append(compute_delta(federation, plan))
    return np.linalg.norm(deltas[0] - deltas[1])


def test_a_second_cycle_on_the_same_subjects_reveals_less_than_half_as_much_as_the_first(tmp_path):
    datasets = [create_rows(300, LABELS, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    first = measure_label_effect(federation, datasets[0])
    variance = federation.open_round().encoder_noise_variances["days"]
    finish_cycle(federation)
    federation.retraining_count += 1
    federation.run_round()
    second = measure_label_effect(federation, datasets[0])
    assert federation.open_round().encoder_noise_variances["days"] == variance
    assert second**2 < first**2 / 2


@pytest.mark.parametrize(("subject_count", "label_weight"), [(200, 0.3), (300, 0.58), (800, 0.87)])
def test_a_restart_learns_from_the_labels_as_far_as_its_subjects_are_new(
    tmp_path, subject_count, label_weight
):
    federation = create_federation(tmp_path, {"days": REGRESSION}, [create_rows(200, LABELS, seed=0)] * 2)
    finish_cycle(federation)
    for site_id in ("site-00", "site-01"):
        federation.set_dataset(site_id, split_subjects(create_rows(subject_count, LABELS, seed=0)))
    federation.retraining_count += 1
    cycle = get_directive(federation.open_round()).cycle
    assert cycle.label_weights == {"days": pytest.approx(label_weight, abs=0.01)}


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="each round has new noise")
def test_a_mean_over_rounds_does_not_remove_a_sites_noise(tmp_path):
    """The noise is raised until it is most of the delta. Both sites have the same rows."""
    federation = create_federation(tmp_path, {"days": REGRESSION}, [create_rows(300, LABELS, seed=0)] * 2)
    for _ in range(3):
        federation.run_round()
    settings = federation.manifest.settings
    federation.apply_settings(replace(settings, training=replace(settings.training, encoder_noise=100.0)))
    plans = [federation.open_round() for _ in range(20)]
    differences = np.array(
        [compute_delta(federation, plan) - compute_delta(federation, plan, "site-01") for plan in plans]
    )
    remaining_fraction = np.square(differences.mean(0)).mean() / np.square(differences).mean()
    assert remaining_fraction > 0.25


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only a privacy budget clips each subject")
def test_the_encoders_noise_covers_one_subject_as_that_of_a_tasks_sums_does(tmp_path):
    """Those have noise of twice the largest norm by which a subject changes them."""
    rows = create_rows(300, LABELS, seed=0)
    federation = create_federation(tmp_path, {"days": REGRESSION}, [rows, create_rows(300, LABELS, seed=1)])
    for _ in range(3):
        federation.run_round()
    plan, next_plan = federation.open_round(), federation.open_round()
    delta = compute_delta(federation, plan)
    noise_scale = (compute_delta(federation, next_plan) - delta).std() / 2**0.5
    rows.features[0] *= -1
    federation.set_dataset("site-00", split_subjects(rows))
    assert np.linalg.norm(compute_delta(federation, plan) - delta) < noise_scale / 2


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a revision does not say what has changed")
def test_a_cycle_after_revised_features_relies_less_on_the_unchanged_labels(tmp_path):
    datasets = [create_rows(200, LABELS, seed=seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION}, datasets)
    finish_cycle(federation)
    rows = create_rows(200, LABELS, seed=0)
    rows.features[:, 7] = 0
    federation.set_dataset("site-00", split_subjects(rows))
    federation.run_round()
    cycle = get_directive(federation.open_round()).cycle
    if cycle.reason is not CycleReason.SHIFT:
        pytest.fail(f"the cycle's reason is {cycle.reason}, expected {CycleReason.SHIFT}")
    assert cycle.label_weights.get("days", 1) < 0.7


@pytest.mark.parametrize("encoder", ["small", "40m", "tests.model.encoders:Custom"])
def test_every_encoder_has_more_noise_for_a_rare_task_among_many_codes(tmp_path, encoder):
    federation = create_federation(tmp_path, {"days": REGRESSION}, [create_rows(50, LABELS, seed=0)])

    def compute_variance(code_count):
        added = (FeatureSpec(code=f"added-{index}") for index in range(code_count - CODE_COUNT))
        features = (*federation.definition.features, *added)
        definition = replace(federation.definition, encoder=encoder, features=features)
        return compute_noise_variances({"days": 800}, {"days": 200}, federation.state, 1.0, definition)[
            "days"
        ]

    assert compute_variance(232) / compute_variance(40) == pytest.approx(6, abs=0.5)
