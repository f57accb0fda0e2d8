"""Under a privacy budget, a custom encoder's round takes a bounded number of passes."""

import dataclasses
import time
from collections import Counter

import numpy as np
import pytest
import torch

from mtfed.codec import Model
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.training import budget_release
from mtfed.model.training.budget_release import BudgetRelease, NoisySums
from tests.model import encoders, training_setup
from tests.model.encoders import Plain

SUBJECT_COUNT = 600
PASS_SECONDS = 0.005


class Mixing(Plain):
    def forward(self, features):
        return super().forward(features + features.mean(0))


class Branching(Mixing):
    def forward(self, features):
        return super().forward(features if features.sum() > 0 else -features)


def release_round(directory, encoder_name, *, subject_count=SUBJECT_COUNT, **round_fields):
    """Return the exact sums, and the number of passes with and without autograd."""
    definition, model = training_setup.define_federation(directory, encoder_name)
    head = np.full(definition.layout.head_size, 0.1, np.float32)
    model = Model(model.encoder, {"level": head}, {"level": head})
    dataset, released, pass_counts = training_setup.create_site_dataset(SUBJECT_COUNT), [], Counter()
    dataset = dataclasses.replace(dataset, training=dataset.training.select_rows(slice(subject_count)))

    def release_sums(sums):
        released.append(sums)
        return NoisySums(values=sums, noise_scale=1.0, cost=1.0)

    budget = BudgetRelease(
        dataset.training, subject_counts={"level": SUBJECT_COUNT}, release_sums=release_sums
    )
    trainer = training_setup.create_trainer(definition, dataset, budget=budget)
    trainer.encoder.module.register_forward_hook(lambda *_: pass_counts.update([torch.is_grad_enabled()]))
    directive = training_setup.create_directive(["level"])
    trainer.train_round(training_setup.create_round(model, directive, **round_fields))
    return released[0], pass_counts[True], pass_counts[False]


def test_inference_takes_a_pass_for_each_batch_and_not_for_each_subject(tmp_path):
    _, gradient_count, inference_count = release_round(tmp_path, "Plain")
    assert gradient_count >= SUBJECT_COUNT and inference_count < 20


@pytest.mark.parametrize(("name", "expected"), [("Mixing", True), ("Branching", False)])
def test_rows_count_as_independent_only_if_the_module_cannot_mix_them(name, expected):
    encoder = Encoder(f"{__name__}:{name}", training_setup.create_schema())
    rows, values = (
        create_random_rows(training_setup.CODE_COUNT)[:4],
        torch.randn(encoder.layout.parameter_count),
    )
    assert not encoder.has_independent_rows
    with encoder.isolate_rows(), encoder.bind_parameters(values):
        separate = torch.cat([encoder.embed(row[None]) for row in rows])
        assert encoder.has_independent_rows is expected
        assert torch.allclose(encoder.embed(rows), separate, atol=1e-3) is expected


def test_a_sample_of_gradients_fits_the_round_and_keeps_the_bound_on_a_subject(tmp_path, monkeypatch):
    monkeypatch.setattr(budget_release, "_measure_gradient_seconds", lambda *_: 0.5)
    results = [
        release_round(tmp_path, "Plain", subject_count=count, assigned_seconds=300)
        for count in range(SUBJECT_COUNT - 12, SUBJECT_COUNT + 1)
    ]
    sums, gradient_counts, _ = zip(*results, strict=True)
    assert gradient_counts[-1] == pytest.approx(0.3 * 300 / 0.5, abs=40)
    assert set(np.diff(gradient_counts)) == {0, 1}
    assert np.linalg.norm(np.diff(sums, axis=0), axis=1).max() <= 1


class SlowBranching(Plain):
    def forward(self, features):
        time.sleep(PASS_SECONDS)
        return super().forward(features if features.sum() > 0 else -features)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="without vmap, the heads' terms need a pass for every subject"
)
def test_a_round_fits_its_time_with_a_module_that_vmap_does_not_support(tmp_path, monkeypatch):
    monkeypatch.setattr(encoders, "SlowBranching", SlowBranching, raising=False)
    _, gradient_count, inference_count = release_round(tmp_path, "SlowBranching", assigned_seconds=1)
    assert (gradient_count + inference_count) * PASS_SECONDS <= 1
