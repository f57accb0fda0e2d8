"""Training the "40m" encoder's wide branch in bfloat16."""

import numpy as np

from tests.model.training_setup import create_site_dataset, create_trainer, define_federation, train_round


def test_bfloat16_changes_the_delta_only_slightly(tmp_path, monkeypatch):
    definition, model = define_federation(tmp_path, "40m")

    def compute_delta(uses_bfloat16):
        monkeypatch.setattr("mtfed.model.training.has_bfloat16_instructions", lambda _: uses_bfloat16)
        trainer = create_trainer(definition, create_site_dataset(32), reports_metrics=False, device="cpu")
        return train_round(trainer, model, training={"step_count": 2, "batch_size": 8}).encoder_delta

    expected = compute_delta(False)
    relative_error = np.linalg.norm(compute_delta(True) - expected) / np.linalg.norm(expected)
    assert 0 < relative_error < 0.05
