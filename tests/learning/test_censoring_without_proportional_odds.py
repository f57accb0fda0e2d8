"""The mean risk under independent censoring, if the rows' odds of an event are not proportional."""

import numpy as np
import pytest

from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.protocol.learning import TaskSettings
from mtfed.tasks import create_task_type
from mtfed.tasks.time_to_event import encode_labels
from tests.learning.linear_sites import (
    create_federation,
    create_rows,
    finish_cycle,
)
from tests.support.open_bugs import mark_open_bug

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
            marks=mark_open_bug("all rows share one survivor weight, which needs proportional odds"),
        ),
        pytest.param(
            draw_exponential_days,
            lambda values, generator: np.where(values[:, 0] > 0, 120, 400),
            id="follow_up_by_feature",
            marks=mark_open_bug("the pooled hazard falls where the rows with a high risk are censored"),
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
