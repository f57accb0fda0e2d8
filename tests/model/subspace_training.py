"""A few local steps on random features, to compare two ways of computing them."""

import numpy as np
import torch

from mtfed.data.features import CHANNEL_COUNT
from mtfed.model.training.optimizer import LocalOptimizer

CODE_COUNT = 7


def create_features(row_count):
    return torch.randn(row_count, CODE_COUNT, CHANNEL_COUNT, generator=torch.manual_seed(row_count))


def measure_error(actual, expected):
    return float((actual - expected).norm() / expected.norm())


def train_encoder(encoder, values, subspace):
    """Return each tensor's coefficients, and the change of the embeddings."""
    probe = create_features(20)
    with encoder.bind_subspace(values, subspace):
        optimizer = LocalOptimizer(encoder, subspace, probe, learning_rate=0.01, subject_count=1000)
        before = encoder.embed(probe).detach()
        for row_count in (1, 32, 45):
            outputs = encoder.embed(create_features(row_count))
            (outputs - torch.randn_like(outputs)).square().sum().backward()
            optimizer.apply_gradients(1.0)
        sizes = [int(np.prod(tensor.shape)) for tensor in encoder.trained_tensors]
        coefficients = torch.from_numpy(optimizer.get_coefficients()).split(sizes)
        return [*coefficients, encoder.embed(probe).detach() - before]
