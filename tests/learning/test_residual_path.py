"""A cycle's last rounds correct a head's errors with a linear function that all subjects fit together."""

import dataclasses

import numpy as np

from mtfed.data.features import RECENCY
from mtfed.learning.directive import get_directive
from mtfed.learning.linear_path import RESIDUAL_ROW
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.training import held_out_sums, trainer
from mtfed.updates import assignments
from tests.learning.linear_sites import (
    BINARY,
    REGRESSION,
    create_federation,
    create_rows,
    define_outcome,
    finish_cycle,
)

WARD_OFFSETS = (-1.0, 1.0)


def create_ward_rows(ward, subject_count, seed):
    """One ward has measured every code just now, and has a higher mean label. No site sees both."""

    def draw_label(values, generator):
        return (values[:, 0] + WARD_OFFSETS[ward] + 0.5 * generator.normal(size=len(values))) / 1.5

    dataset = create_rows(subject_count, {"days": draw_label, "rare": define_outcome(-3, 1)}, seed=seed)
    dataset.features[..., RECENCY] = 0.75 + 0.25 * ward
    return dataset


def measure_error(federation, model):
    encoder, errors = load_encoder(federation.definition, device="cpu"), []
    for dataset in (create_ward_rows(ward, 2000, 10 + ward) for ward in range(2)):
        errors.append(
            compute_outputs(encoder, model, ["days"], dataset.features)[:, 0] - dataset.labels["days"]
        )
    return np.var(errors)


def test_the_residual_learns_what_distinguishes_the_sites_and_is_served(tmp_path):
    """The lowest possible error variance is 0.11, and a model without the wards' offsets has 0.56."""
    datasets = [create_ward_rows(seed % 2, 500, seed) for seed in range(4)]
    federation = create_federation(tmp_path, {"days": REGRESSION, "rare": BINARY}, datasets)
    while (directive := get_directive(federation.open_round())).trains_encoder:
        assert "residual_gradient" not in directive.extra_fields["rare"]  # It has about 130 events.
        federation.run_round()
    model = federation.model
    corrected = dataclasses.replace(
        model, linear_paths={"days": model.linear_paths["days"][RESIDUAL_ROW, None]}
    )
    assert measure_error(federation, corrected) < min(0.16, measure_error(federation, model))
    finish_cycle(federation)
    assert measure_error(federation, federation.model) < 0.14


def test_a_slow_sites_residual_embeds_only_the_rows_of_its_budget_and_still_learns(tmp_path, monkeypatch):
    row_counts = []

    def count_rows(*arguments, rows):
        row_counts.append(len(rows))
        return compute_outputs(*arguments, rows=rows)

    monkeypatch.setattr(held_out_sums, "compute_outputs", count_rows)
    monkeypatch.setattr(trainer, "compute_head_subject_limit", lambda _: 900)
    monkeypatch.setattr(assignments, "select_sample_fractions", lambda *_: {"days": 0.5, "rare": 0.5})
    datasets = [create_ward_rows(seed % 2, 1000, seed) for seed in range(2)]
    federation = create_federation(tmp_path, {"days": REGRESSION, "rare": BINARY}, datasets)
    finish_cycle(federation)
    assert 375 < min(row_counts) <= max(row_counts) < 525  # Half of 900, within 5 standard deviations.
    assert measure_error(federation, federation.model) < 0.16
