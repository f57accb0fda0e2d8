"""Encoders that mix rows, are random, give NaN, or write to their parameters."""

import numpy as np
import pytest
import torch

from mtfed.model.encoders.device import get_cpu_fallback_reason, select_device
from mtfed.model.evaluation import evaluate_model
from mtfed.protocol.errors import ConfigurationError
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_site_dataset,
    create_trainer,
    define_federation,
    train_rounds,
)


@pytest.mark.parametrize(
    ("encoder", "message"),
    [
        ("SequenceFirst", "depends on the other rows"),
        ("BatchCentered", "depends on the other rows"),
        ("RowPositions", "depends on the other rows"),
        ("GatedBatchMean", "depends on the other rows"),
        ("PermanentDropout", "is random"),
        ("RandomAttribute", "two instances .* register_buffer"),
        ("Squeezing", r"to \(1, 8\), but returns \(8,\)"),
        ("MeanOverPresentCodes", "output in evaluation mode .* NaN .* a row without events"),
        ("RootOfZero", "gradient .* NaN .* a row without events"),
        ("LateLayer", "creates middle.weight, middle.bias in forward"),
    ],
)
def test_an_encoder_that_is_no_finite_function_of_a_row_is_refused(tmp_path, encoder, message):
    with pytest.raises(ConfigurationError, match=message) as raised:
        define_federation(tmp_path, encoder)
    assert encoder in str(raised.value)


def test_running_an_encoder_changes_neither_the_version_nor_the_data(tmp_path):
    definition, model = define_federation(tmp_path, "WithMaximumNorm")
    model.encoder[:] *= 4
    expected, dataset = model.encoder.copy(), create_site_dataset()
    evaluate_model(definition, model, TASKS, dataset.training)
    train_rounds(definition, create_trainer(definition, dataset), model, 1)
    assert np.array_equal(model.encoder, expected)
    assert np.array_equal(dataset.training.features, create_dataset(1000).features)


def test_an_encoder_that_moves_its_parameters_trains_like_one_that_does_not(tmp_path):
    results = []
    for encoder in ("Plain", "Flattening"):
        definition, model = define_federation(tmp_path, encoder)
        trained = train_rounds(definition, create_trainer(definition), model, 2)
        results.append(trained.encoder - model.encoder)
    assert results[0].any()
    np.testing.assert_allclose(results[1], results[0], atol=1e-6)


def test_a_gpu_without_kernels_is_replaced_by_the_cpu(monkeypatch, caplog):
    """The meta device emulates it: it allocates tensors and computes nothing."""
    create_ones = torch.ones
    monkeypatch.setattr(torch.cuda, "is_available", lambda: True)
    monkeypatch.setattr(
        torch, "ones", lambda *shape, device: create_ones(shape, device=device.replace("cuda", "meta"))
    )
    assert select_device("auto").type == "cpu"
    assert get_cpu_fallback_reason() in caplog.text
    with pytest.raises(ConfigurationError, match="device 'cuda' is not available"):
        select_device("cuda")
