"""A time-to-event head predicts the true risk at each horizon, under any independent censoring."""

import numpy as np
import pytest

from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.training.outputs import OutputSplitter
from mtfed.protocol.learning import CycleReason, TaskSettings
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.tasks import create_task_type
from mtfed.tasks.time_to_event import decode_labels, encode_labels
from tests.learning.linear_sites import create_federation, create_rows, finish_cycle, split_subjects

HORIZONS = np.array([30, 365])
SETTINGS = TaskSettings(type="time_to_event", horizons_days=(30, 365))
FOLLOW_UPS = {
    "early": lambda site_index, count, generator: generator.exponential(90, count),
    "by_site": lambda site_index, count, generator: np.full(count, 180.0 if site_index < 3 else 400.0),
    "one_in_ten": lambda site_index, count, generator: np.where(generator.random(count) < 0.1, 400.0, 30.0),
}


def compute_yearly_hazards(values):
    return 0.25 * np.exp(0.35 * values[:, :4].sum(1))


def define_labels(follow_up, site_index, shape):
    """The times have a Weibull distribution, whose hazard falls for a `shape` below 1."""

    def draw_labels(values, generator):
        times = 365 * generator.exponential(1 / compute_yearly_hazards(values)) ** (1 / shape)
        ends = FOLLOW_UPS[follow_up](site_index, len(values), generator)
        return encode_labels(np.minimum(times, ends), times <= ends)

    return {"readmission": draw_labels}


def estimate_kaplan_meier_risk(labels, days):
    durations, is_observed = decode_labels(labels)
    order = np.lexsort((~is_observed, durations))
    return 1 - np.prod(1 - (is_observed & (durations <= days))[order] / np.arange(len(labels), 0, -1))


@pytest.mark.parametrize(
    ("follow_up", "shape", "epsilon"),
    [
        ("early", 1, None),
        ("early", 0.4, None),
        ("by_site", 2, None),
        ("one_in_ten", 1, None),
        ("by_site", 0.4, 8),
    ],
)
def test_the_mean_risks_are_the_true_ones(tmp_path, follow_up, shape, epsilon):
    sites = [create_rows(2500, define_labels(follow_up, index, shape), seed=index) for index in range(5)]
    policy = epsilon and Policy(privacy_budget=PrivacyBudget(epsilon=epsilon))
    federation = create_federation(tmp_path, {"readmission": SETTINGS}, sites, policy)
    finish_cycle(federation)
    assert federation.manifest.heads["readmission"].state == "converged"
    assert not any(federation.withheld_tasks.values())

    features = create_rows(5000, {}, seed=99).features
    encoder = load_encoder(federation.definition, device="cpu")
    risks = create_task_type(SETTINGS).convert_outputs(
        compute_outputs(encoder, federation.model, ["readmission"], features)
    )
    expected = 1 - np.exp(-np.outer(compute_yearly_hazards(features[..., 0]), (HORIZONS / 365) ** shape))
    # The first horizon has so few events that the sample's own risk differs from the true one.
    first_risk = estimate_kaplan_meier_risk(
        np.concatenate([site.labels["readmission"] for site in sites]), 30
    )
    assert risks.mean(0) == pytest.approx([first_risk, expected[:, 1].mean()], rel=0.12, abs=0.001)
    assert np.abs(risks - expected)[:, 1].mean() < 0.05

    for _ in range(2):  # The changing weights are no revision of the data.
        federation.run_round()
    assert federation.state.cycle.reason != CycleReason.SHIFT


def test_no_weights_remove_the_survivors_that_a_site_has_admitted():
    dataset = split_subjects(create_rows(300, define_labels("by_site", 0, 1), seed=0))
    splitter, weights = OutputSplitter({"readmission": SETTINGS}), {"readmission/1": (0.0,) * 8 + (1.0,)}
    survivor_counts = [
        np.sum(
            splitter.split_dataset(dataset, weights, minimum_survivor_count=count).training.labels[
                "readmission/1"
            ]
            == 0
        )
        for count in (0, 11)
    ]
    assert survivor_counts[0] == 0 and survivor_counts[1] >= 11
