"""An observer with a site's encoded updates, the versions, and candidate records that include the members."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
import torch

from mtfed.aggregation.updates import parse_head_delta
from mtfed.codec import Model, compute_training_encoder, decode_delta, derive_sign_seed, get_training_head
from mtfed.model.encoder import load_encoder
from mtfed.protocol.definition import Definition
from mtfed.protocol.rounds import Update

_DIRECTION_ROW_COUNT = 256


class Observer:
    """`models` are the base versions of the first rounds. The last one is the base of all later rounds."""

    def __init__(self, definition: Definition, models: Sequence[Model], task: str, features: np.ndarray):
        self._definition, self._task = definition, task
        encoder, candidates = load_encoder(definition, device="cpu"), torch.from_numpy(features)
        self._directions = []
        """For each model, the mean gradient of the task's output at the input layer's output."""
        for model in models:
            values = torch.tensor(compute_training_encoder(definition.layout, model))
            head = torch.tensor(get_training_head(definition.layout, model, task)[:-1])
            with encoder.bind(values, torch.zeros_like(values)):
                (encoder.embed(candidates[:_DIRECTION_ROW_COUNT]) @ head).mean().backward()
                self._directions.append(encoder.module.input_bias.grad.numpy().copy())
        with encoder.bind(values):
            inputs, embeddings = encoder.module.filter_codes(candidates), encoder.embed(candidates)
        self._inputs, self._embeddings = ((item - item.mean(0)).numpy() for item in (inputs, embeddings))
        self._input_norms, self._embedding_norms = map(
            _compute_whitened_norms, (self._inputs, self._embeddings)
        )
        self._head_names = [task, *sorted(models[-1].heads.keys() - {task})]
        weights = np.stack([models[-1].heads[name][:-1] for name in self._head_names], axis=1)
        self._correlations = _predict_correlations(self._embeddings @ weights)

    def sum_updates(self, updates: Sequence[Update]) -> dict[str, np.ndarray]:
        """Return the sum over the rounds of each part. The encoder's is its effect on the task, by input."""
        layout = self._definition.layout
        spec, indexes = next(item for item in layout.iterate_slices() if item[0].name == "input_weight")
        sums = defaultdict(float)
        for index, update in enumerate(updates):
            sign_seed = derive_sign_seed(self._definition.seed, update.round_number, "uplink")
            delta = decode_delta(layout, update.encoder_delta, sign_seed=sign_seed)[indexes]
            effects = delta.reshape(spec.shape) @ self._directions[min(index, len(self._directions) - 1)]
            sums["encoder"] += effects / (np.linalg.norm(effects) + 1e-30)
            if index >= len(self._directions) - 1:  # Earlier heads belong to other embeddings.
                head = update.heads[self._task]
                sums["head"] += parse_head_delta(layout, head.delta)[:-1]
                sums["training_head"] += parse_head_delta(layout, head.training_delta)[:-1]
                sums["squared_error"] += head.report.squared_error or 0.0
        correlations = updates[-1].heads[self._task].report.correlations  # They are constant for one model.
        sums["correlations"] = np.array([correlations.get(name, 1.0) for name in self._head_names])
        return sums

    def score_candidates(self, sums: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
        """Return how much each part raises each candidate's output, relative to the candidate's norm."""
        standardized = self._inputs / (self._inputs.std(0) + 1e-6)
        return {
            "encoder": self._inputs @ sums["encoder"] / self._input_norms,
            "encoder_cosine": standardized @ sums["encoder"] / np.linalg.norm(standardized, axis=1),
            "head": self._embeddings @ sums["head"] / self._embedding_norms,
            "training_head": self._embeddings
            @ sums["training_head"]
            / np.linalg.norm(self._embeddings, axis=1),
            "correlations": -np.linalg.norm(self._correlations - sums["correlations"], axis=1),
        }

    def score_code(self, sums: dict[str, np.ndarray], code: int) -> float:
        return float(np.linalg.norm(sums["encoder"].reshape(len(self._definition.features), -1)[code]))


def _predict_correlations(outputs: np.ndarray) -> np.ndarray:
    """Return, for each candidate, the first column's correlations at a site with 80% of its rows from it."""
    covariance = np.cov(outputs.T)
    variances = covariance.diagonal() + 0.8 * outputs**2
    return (covariance[0] + 0.8 * outputs * outputs[:, :1]) / np.sqrt(variances * variances[:, :1])


def _compute_whitened_norms(centered: np.ndarray) -> np.ndarray:
    covariance = centered.T @ centered / len(centered)
    covariance += np.diag(0.1 * covariance.diagonal() + 0.1 * covariance.diagonal().mean())
    return np.sqrt((centered @ np.linalg.inv(covariance) * centered).sum(1))
