"""Running encoders in bfloat16 where the device has it, and otherwise in float32."""

import os
import subprocess
import sys
from pathlib import Path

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


def test_a_bfloat16_encoder_computes_in_float32_on_a_cpu_without_bfloat16():
    program = """
import torch
from mtfed.model.encoder import Encoder

for name in ("Bfloat16", "Bfloat16Lstm"):
    encoder = Encoder(f"tests.model.encoders:{name}", 4)
    outputs = encoder.embed(torch.randn(3, 4, 14))
    outputs.sum().backward()
    assert not torch.equal(outputs, outputs.bfloat16().float()), name
    assert not torch.is_autocast_enabled("cpu")
"""
    environment = os.environ | {"ONEDNN_MAX_CPU_ISA": "AVX2"}
    subprocess.run(
        [sys.executable, "-c", program], env=environment, cwd=Path(__file__).parents[2], check=True
    )
