"""Checks that a custom encoder is the same function in a new process, as it must be at every site.

Two instances in one process share whatever their modules draw when they are imported, and the seed of `hash`.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import torch

from mtfed.model.encoders.encoder_checks import are_outputs_close, compute_test_outputs
from mtfed.protocol.base import decode, encode
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import ConfigurationError

_TOLERANCE = 4e-2
"""Relative to the largest output. The processes can round bfloat16 products differently."""


def check_encoder_in_new_process(definition: Definition) -> None:
    """Raise `ConfigurationError` if a new process computes other outputs from the same weights."""
    if definition.encoder in BUILTIN_ENCODERS:
        return
    with tempfile.TemporaryDirectory() as directory:
        definition_path, output_path = Path(directory, "definition"), Path(directory, "outputs.npy")
        definition_path.write_bytes(encode(definition))
        process = subprocess.run(
            [sys.executable, "-P", "-m", __name__, definition_path, output_path],
            env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path), "PYTHONHASHSEED": "random"},
            capture_output=True,
            errors="replace",
            check=False,
        )
        if process.returncode:
            cause = process.stderr.strip().rpartition("\n")[2] or f"exit status {process.returncode}"
            raise ConfigurationError(f"encoder {definition.encoder!r} fails in a new process: {cause}")
        actual = torch.from_numpy(np.load(output_path))
    if not are_outputs_close(actual, compute_test_outputs(definition), _TOLERANCE):
        raise ConfigurationError(
            f"encoder {definition.encoder!r} gives other outputs in another process, for the same weights; "
            "store each random constant with register_buffer, or draw it from a generator with a fixed seed"
        )


if __name__ == "__main__":
    np.save(sys.argv[2], compute_test_outputs(decode(Path(sys.argv[1]).read_bytes(), Definition)).numpy())
