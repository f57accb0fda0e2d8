"""A site that samples its subjects for the event times and the strata still hides each subject."""

from dataclasses import replace

import numpy as np
import pytest

from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.training import event_time_terms
from mtfed.tasks.statistics import NOISE_RATIO
from mtfed.updates.assignments import create_assignment
from tests.learning.linear_sites import create_federation, create_rows
from tests.model import neighbors
from tests.model.test_released_values import SITE, WITH_POSITIVE, measure_values

TASKS = {"survival": neighbors.TASKS["survival"]}


@pytest.fixture
def federation(tmp_path):
    labels = {"survival": neighbors.LABELS["survival"]}
    return create_federation(tmp_path, TASKS, [create_rows(400, labels, seed=seed) for seed in range(3)])


def test_the_noise_of_the_event_times_covers_a_displaced_subject(federation, monkeypatch):
    monkeypatch.setattr(event_time_terms, "compute_head_subject_limit", lambda _: neighbors.SUBJECT_COUNT)
    assignment = create_assignment(federation.open_round(), neighbors.SITE_ID, seconds_remaining=1)
    item = neighbors.Round(federation.definition, federation.model, assignment)
    mean_embedding, key = neighbors.compute_mean_embedding(item, SITE), ("survival", 0, "event_times")
    (first, scales), (second, _) = (
        measure_values(item, site, mean_embedding) for site in (SITE, WITH_POSITIVE)
    )
    assert 0 < np.linalg.norm(second[key] - first[key]) <= 2
    assert scales[key] >= 0.999 * NOISE_RATIO * 2


def test_one_subjects_labels_do_not_decide_whether_another_is_scored(federation, monkeypatch):
    monkeypatch.setattr(event_time_terms, "compute_head_subject_limit", lambda _: 2)
    federation.run_round()
    encoder = load_encoder(federation.definition, device="cpu")

    def list_scored_rows(labels):
        dataset = replace(SITE.training, labels={"survival": labels})
        outputs = event_time_terms.score_censored_rows(
            encoder, federation.model, TASKS, dataset, has_budget=False
        )
        return np.flatnonzero(~np.isnan(outputs["survival"][:, 0])).tolist()

    labels = np.full(neighbors.SUBJECT_COUNT, -2, np.float32)  # All are censored after a day.
    first, *others = list_scored_rows(labels)
    labels[first] = 1
    assert others and list_scored_rows(labels) == others
