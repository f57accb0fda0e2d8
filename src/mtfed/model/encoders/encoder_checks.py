"""Checks that a custom encoder is a finite, deterministic function of each row. They run on the CPU."""

import torch
from torch import Tensor

from mtfed.codec import Vector
from mtfed.model.encoders.encoder import Encoder, load_encoder, seed_generators
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.evaluation import limit_threads
from mtfed.protocol.definition import BUILTIN_ENCODERS, Definition
from mtfed.protocol.errors import ConfigurationError

_PERTURBATION_STD = 0.02
_FLOAT32_TOLERANCE = 2e-4
_BFLOAT16_TOLERANCE = 4e-2
"""Both are relative to the largest output. The batch size changes the order of a kernel's sums."""


def check_initial_encoder(definition: Definition, values: Vector) -> None:
    """Raise `ConfigurationError` if a federation should not start from the encoder weights `values`."""
    if definition.encoder in BUILTIN_ENCODERS:
        return
    encoder = load_encoder(definition, device="cpu")
    with limit_threads(encoder.layout), seed_generators(0, encoder.device):
        rows, weights = create_random_rows(len(definition.features)), torch.tensor(values)
        _check_finite_outputs(encoder, definition.encoder, weights, rows)
        # A layer that starts at zero would hide what precedes it until it is trained.
        for candidate in (weights, weights + _PERTURBATION_STD * torch.randn_like(weights)):
            _check_row_independence(encoder, definition.encoder, candidate, rows)
        _check_second_instance(definition, encoder, candidate, rows)


def check_trained_encoder(definition: Definition, values: Vector) -> None:
    """Raise `ConfigurationError` if a row's prediction would be random, or depend on the other rows."""
    if definition.encoder in BUILTIN_ENCODERS:
        return
    encoder = load_encoder(definition, device="cpu")
    with limit_threads(encoder.layout), seed_generators(0, encoder.device):
        rows = create_random_rows(len(definition.features))[:-1]  # The data may have no row without events.
        _check_row_independence(encoder, definition.encoder, torch.tensor(values), rows)
        _check_second_instance(definition, encoder, torch.tensor(values), rows)


def compute_test_outputs(definition: Definition) -> Tensor:
    """Return the outputs for random weights and rows that are the same in every process."""
    encoder = load_encoder(definition, device="cpu")
    with limit_threads(encoder.layout), seed_generators(0, encoder.device):
        rows = create_random_rows(len(definition.features))[:-1]
        weights = torch.randn(encoder.layout.parameter_count)
        for tensor in encoder.split_vector(weights):
            tensor /= max(tensor.shape) ** 0.5 if tensor.ndim > 1 else 4
        with encoder.bind_parameters(weights):
            return _embed_rows(encoder, definition.encoder, rows)


def get_tolerance(encoder: Encoder) -> float:
    """Return the relative difference of two outputs that rounding can explain."""
    return _BFLOAT16_TOLERANCE if encoder.uses_bfloat16 else _FLOAT32_TOLERANCE


def _check_finite_outputs(encoder: Encoder, name: str, weights: Tensor, rows: Tensor) -> None:
    for batch, description in ((rows[:-1], "rows with events"), (rows, "a row without events (all zeros)")):
        with encoder.bind_parameters(weights):
            results = {"output in evaluation mode": _embed_rows(encoder, name, batch)}
        gradients = torch.zeros_like(weights)
        with encoder.bind_parameters(weights.clone(), gradients):
            outputs = _embed_rows(encoder, name, batch)
            try:
                torch.autograd.backward((outputs * torch.randn_like(outputs)).sum())
            except RuntimeError as error:
                raise ConfigurationError(f"encoder {name!r} fails in its backward pass: {error}") from error
        results |= {"output in training mode": outputs, "gradient": gradients}
        for kind, result in results.items():
            if not result.isfinite().all():
                raise ConfigurationError(
                    f"the {kind} of encoder {name!r} is NaN or infinite for {description}; look for an "
                    "attention mask that excludes every code, or for a division, root or logarithm of zero"
                )


def _check_row_independence(encoder: Encoder, name: str, weights: Tensor, rows: Tensor) -> None:
    with encoder.bind_parameters(weights):
        expected = _embed_rows(encoder, name, rows)
        if not are_outputs_close(_embed_rows(encoder, name, rows), expected, _FLOAT32_TOLERANCE):
            raise ConfigurationError(
                f"encoder {name!r} is random or keeps state in evaluation mode: the same rows gave two "
                "different outputs; use nn.Dropout, or pass training=self.training to functional dropout"
            )
        alone = torch.cat([_embed_rows(encoder, name, row[None]) for row in rows])
        if not are_outputs_close(alone, expected, get_tolerance(encoder)):
            raise ConfigurationError(
                f"the output of encoder {name!r} for a row depends on the other rows of the batch; dimension "
                "0 is the rows, so set batch_first=True in recurrent and attention layers, and do not "
                "normalize or pool over that dimension"
            )


def _check_second_instance(definition: Definition, encoder: Encoder, weights: Tensor, rows: Tensor) -> None:
    """Each process calls the factory, and gets only the parameters and the buffers from the federation."""
    outputs = []
    for instance in (encoder, load_encoder(definition, device="cpu")):
        with instance.bind_parameters(weights):
            outputs.append(_embed_rows(instance, definition.encoder, rows))
    if not are_outputs_close(outputs[1], outputs[0], _FLOAT32_TOLERANCE):
        raise ConfigurationError(
            f"two instances of encoder {definition.encoder!r} give different outputs for the same weights; "
            "store each random constant with register_buffer, or draw it from a generator with a fixed seed"
        )


def are_outputs_close(actual: Tensor, expected: Tensor, tolerance: float) -> bool:
    scale = float(expected.nan_to_num(0, 0, 0).abs().max())
    return actual.shape == expected.shape and torch.allclose(
        actual, expected, rtol=0, atol=tolerance * scale, equal_nan=True
    )


def _embed_rows(encoder: Encoder, name: str, rows: Tensor) -> Tensor:
    """Pass a copy of `rows`, because a module may change its input in place."""
    try:
        outputs = encoder.embed(rows.clone())
    except Exception as error:
        raise ConfigurationError(
            f"encoder {name!r} fails on an input {tuple(rows.shape)}: {error}"
        ) from error
    expected_shape = (len(rows), encoder.layout.head_size - 1)
    if outputs.shape != expected_shape:
        raise ConfigurationError(
            f"encoder {name!r} must map an input {tuple(rows.shape)} to {expected_shape}, "
            f"but returns {tuple(outputs.shape)}"
        )
    return outputs
