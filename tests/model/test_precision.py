"""Running encoders in bfloat16 where the device has it, and otherwise in float32."""

import os
import subprocess
import sys
from pathlib import Path


def test_a_bfloat16_encoder_computes_in_float32_on_a_cpu_without_bfloat16():
    program = """
import torch
from tests.model.training_setup import create_schema
from mtfed.model.encoders.encoder import Encoder

for name in ("Bfloat16", "Bfloat16Lstm"):
    encoder = Encoder(f"tests.model.encoders:{name}", create_schema(4))
    outputs = encoder.embed(torch.randn(3, 4, 14))
    outputs.sum().backward()
    assert not torch.equal(outputs, outputs.bfloat16().float()), name
    assert not torch.is_autocast_enabled("cpu")
"""
    environment = os.environ | {"ONEDNN_MAX_CPU_ISA": "AVX2"}
    subprocess.run(
        [sys.executable, "-c", program], env=environment, cwd=Path(__file__).parents[2], check=True
    )
