"""The mean risk under independent censoring, if the rows' odds of an event are not proportional."""

import numpy as np
import pytest
from scipy.special import expit, logit, ndtr

from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.inference.recalibration import fit_offset
from mtfed.model.losses import create_task_loss
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type
from mtfed.tasks.censoring import compute_bin_terms, estimate_survivor_weights, sum_strata
from mtfed.tasks.time_to_event import decode_labels, encode_labels
from tests.learning.linear_sites import (
    create_federation,
    create_rows,
    finish_cycle,
)
from tests.support.open_bugs import create_open_case

SURVIVAL = TaskSettings(type="time_to_event", horizons_days=(60, 365))


def draw_log_normal_days(values, generator):
    return 600 * np.exp(-0.9 * values[:, 0] + 0.6 * generator.normal(size=len(values)))


def draw_exponential_days(values, generator):
    return 365 * generator.exponential(4 * np.exp(-values[:, 0]))


@pytest.mark.parametrize(
    ("draw_days", "draw_follow_up"),
    [
        pytest.param(draw_log_normal_days, lambda values, generator: 400, id="control"),
        pytest.param(
            draw_log_normal_days,
            lambda values, generator: generator.exponential(120, len(values)),
            id="early_events_at_high_risk",
        ),
        pytest.param(
            draw_exponential_days,
            lambda values, generator: np.where(values[:, 0] > 0, 120, 400),
            id="follow_up_by_feature",
        ),
    ],
)
def test_the_mean_risk_is_the_true_one(tmp_path, draw_days, draw_follow_up):
    def draw_labels(values, generator):
        days, ends = draw_days(values, generator), draw_follow_up(values, generator)
        return encode_labels(np.minimum(days, ends), days <= ends)

    sites = [create_rows(2000, {"readmission": draw_labels}, seed=seed) for seed in range(5)]
    federation = create_federation(tmp_path, {"readmission": SURVIVAL}, sites)
    finish_cycle(federation)
    features = create_rows(20_000, {}, seed=99).features
    encoder = load_encoder(federation.definition, device="cpu")
    outputs = compute_outputs(encoder, federation.model, ["readmission"], features)
    expected = np.mean(draw_days(features[..., 0], np.random.default_rng(0)) <= 365)
    assert create_task_type(SURVIVAL).convert_outputs(outputs)[:, 1].mean() == pytest.approx(
        expected, rel=0.12
    )


def draw_exact_outputs(count, generator, *, mean_value=0.0, last_high_risk_day=np.inf):
    """Return the labels of a site with a short follow-up, and the true logits of both intervals."""
    values = generator.normal(mean_value, size=(count, 1))
    days, ends = draw_log_normal_days(values, generator), generator.exponential(120, count)
    ends = np.where(values[:, 0] > mean_value, ends.clip(max=last_high_risk_day), ends)
    survivals = ndtr((np.log(600 / np.array([60, 365])) - 0.9 * values) / 0.6)
    hazards = np.column_stack([1 - survivals[:, 0], 1 - survivals[:, 1] / survivals[:, 0]])
    return encode_labels(np.minimum(days, ends), days <= ends), logit(hazards.clip(1e-6, 1 - 1e-6))


def compute_refitted_ratio(outputs, interval_labels):
    """Return the second interval's mean hazard after a fit to `interval_labels`, over the true one."""
    rows, task_loss = ~np.isnan(interval_labels), create_task_loss(TaskSettings(type="binary"))
    offset = fit_offset(task_loss, outputs[rows, 1], interval_labels[rows])
    return expit(outputs[:, 1] + offset).mean() / expit(outputs[:, 1]).mean()


def test_a_recalibration_keeps_a_correct_model():
    labels, outputs = draw_exact_outputs(50_000, np.random.default_rng(0))
    interval_labels = create_task_type(SURVIVAL).split_scored_labels(labels, outputs)[1]
    assert compute_refitted_ratio(outputs, interval_labels) == pytest.approx(1, abs=0.04)


@pytest.mark.parametrize(
    ("count", "last_high_risk_day"),
    [
        (100_000, np.inf),
        create_open_case(3000, np.inf, reason="the prior of a constant hazard outweighs few late events"),
        create_open_case(100_000, 120, reason="no row shows the late hazard of the high risks"),
    ],
)
def test_a_rare_event_with_a_rising_hazard_has_its_true_risk(count, last_high_risk_day):
    """The risk is 4%."""
    ratios = []
    for seed in range(8):
        labels, outputs = draw_exact_outputs(
            count, np.random.default_rng(seed), mean_value=-1.5, last_high_risk_day=last_high_risk_day
        )
        interval_labels = create_task_type(SURVIVAL).split_scored_labels(labels, outputs)[1]
        ratios.append(compute_refitted_ratio(outputs, interval_labels))
    assert np.mean(ratios) == pytest.approx(1, abs=0.12)


@pytest.mark.parametrize(
    ("noise_scale", "scored_fraction"),
    [
        (3, 1),
        create_open_case(100, 1, reason="the prior of a constant hazard outweighs the noisy sums"),
        create_open_case(3, 0.125, reason="a large site's unscored rows get the weights of all strata"),
    ],
)
def test_noisy_sums_give_the_true_risk(noise_scale, scored_fraction):
    """`score_censored_rows` gives a large site the outputs of a sample, and NaN for its other rows."""
    generator, task_type = np.random.default_rng(0), create_task_type(SURVIVAL)
    labels, outputs = draw_exact_outputs(12_000, generator)
    rows = ~np.isnan(interval_labels := task_type.list_interval_labels(labels)[1])
    sums = sum_strata(compute_bin_terms(*decode_labels(interval_labels[rows])), outputs[rows, 1])
    weights = estimate_survivor_weights(
        generator.normal(sums, noise_scale), start_days=60, end_days=365, noise_scale=noise_scale
    )
    scored_outputs = outputs.copy()
    scored_outputs[round(scored_fraction * len(outputs)) :] = np.nan
    columns = task_type.split_shared_labels(
        labels, scored_outputs, [None, weights], lambda rows: generator.random(len(rows))
    )
    assert compute_refitted_ratio(outputs, columns[1]) == pytest.approx(1, abs=0.08)
