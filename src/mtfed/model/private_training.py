"""One site's round under differential privacy. See journal/differential-privacy.md.

The data enters the update only through one release of clipped gradient sums. The statistics that ordinary
training takes from the site's rows come from synthetic rows here.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Mapping

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from mtfed.aggregation.updates import HeadResult, TrainingResult
from mtfed.codec import Vector, compute_training_encoder, get_training_head
from mtfed.data.dataset import Dataset
from mtfed.data.features import BIN_MASKS, BIN_VALUES, CHANNEL_COUNT, LOG_COUNT, RECENCY
from mtfed.model.architectures import BuiltinEncoder
from mtfed.model.clipped_gradients import BIAS_INPUT, Block, PublicInputs, sum_gradients
from mtfed.model.encoder import load_encoder, seed_generators
from mtfed.model.evaluation import INFERENCE_BATCH_SIZE, gather_features, stack_heads
from mtfed.model.noise import KeyedNoise, derive_key
from mtfed.model.task_types import create_task_type
from mtfed.model.training import LocalRound
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TaskReport, TrainingDirective

_HEAD_COST_FRACTION = 0.4
_HEAD_RATE = 3.0
_BIAS_RATE = 0.7
_MINIMUM_CURVATURE = 0.05
_MAXIMUM_HEAD_STEP = 3.0
_WHITENING_DAMPING = 0.03
_WHITENED_NORM = 0.8
_ENCODER_RATE_FACTOR = 12.0
"""It gives a delta about the norm of an ordinary one, so that the coordinator does not clip it."""
_SPARSE_CODE_FREQUENCY = 0.05


class PrivateTrainer:
    """`release_sums` adds the noise. `subject_counts` must be free to publish."""

    def __init__(
        self,
        definition: Definition,
        dataset: Dataset,
        *,
        secret_seed: bytes,
        subject_counts: Mapping[str, float],
        release_sums: Callable[[NDArray[np.float64]], NDArray[np.float64]],
        device: str = "auto",
    ) -> None:
        self._encoder = load_encoder(definition, device=device)
        self._code_frequencies = [
            _SPARSE_CODE_FREQUENCY if feature.mean is None else 1.0 for feature in definition.features
        ]
        self._dataset = dataset
        self._secret_seed = secret_seed
        self._subject_counts = subject_counts
        self._release_sums = release_sums
        self._is_builtin = isinstance(self._encoder.module, BuiltinEncoder)
        slices = {spec.name: indexes for spec, indexes in definition.layout.iterate_slices()}
        self._trained_indexes = slices["input_weight"] if self._is_builtin else slice(None)

    def train_round(self, inputs: LocalRound) -> TrainingResult:
        encoder, directive = self._encoder, inputs.directive
        key = derive_key(self._secret_seed, "private training", str(inputs.round_number))
        values = torch.tensor(compute_training_encoder(encoder.layout, inputs.base), device=encoder.device)
        # Without dropout, whose masks would depend on the number of earlier subjects.
        with encoder.bind(values), encoder.report_batches(inputs.report_progress):
            public = self._create_public_inputs(inputs, probe := self._embed_synthetic_rows())
            head_sum = torch.zeros_like(public.heads, dtype=torch.float64)
            encoder_sum = torch.zeros(len(values[self._trained_indexes]), dtype=torch.float64)
            for block in self._iterate_blocks(directive, key):
                with torch.set_grad_enabled(True):
                    head_term, encoder_term = sum_gradients(encoder, public, block)
                head_sum += head_term
                encoder_sum += encoder_term
        trains_encoder = (
            directive.training.step_count and (public.training_weights.T * public.loss_weights).any()
        )
        fraction = _HEAD_COST_FRACTION if trains_encoder else 1.0
        sums = torch.cat([math.sqrt(fraction) * head_sum.flatten(), math.sqrt(1 - fraction) * encoder_sum])
        noisy_heads, noisy_encoder = np.split(self._release_sums(sums.numpy()), [head_sum.numel()])

        counts = torch.tensor([self._subject_counts[name] for name in directive.loss_weights])
        gradients = torch.from_numpy(noisy_heads).view_as(head_sum) / math.sqrt(fraction) / counts[:, None]
        deltas = _compute_head_deltas(public, probe, gradients.float()).numpy()
        return TrainingResult(
            self._scale_encoder_delta(directive, noisy_encoder * bool(trains_encoder)),
            {
                name: HeadResult(delta=delta, training_delta=delta, report=TaskReport())
                for name, delta in zip(directive.loss_weights, deltas, strict=True)
            },
        )

    def _embed_synthetic_rows(self) -> Tensor:
        shape = (INFERENCE_BATCH_SIZE, len(self._code_frequencies))
        with seed_generators(0, self._encoder.device):
            features = 0.9 * torch.randn(*shape, 1) + 0.4 * torch.randn(*shape, CHANNEL_COUNT)
            features[..., [LOG_COUNT, RECENCY]] = 0.7
            features[..., BIN_MASKS] = features[..., BIN_MASKS].bernoulli(0.5)
            features[..., BIN_VALUES] *= features[..., BIN_MASKS]
            features[torch.rand(shape) >= torch.tensor(self._code_frequencies)] = 0
            return self._encoder.embed(features.to(self._encoder.device)).cpu()

    def _create_public_inputs(self, inputs: LocalRound, probe: Tensor) -> PublicInputs:
        layout, base, names = self._encoder.layout, inputs.base, list(inputs.directive.loss_weights)
        variances, directions = torch.linalg.eigh(probe.T.cov().view(probe.shape[1], -1))
        scales = (variances + _WHITENING_DAMPING * variances.sum() + 1e-12).rsqrt()
        scales *= _WHITENED_NORM / (variances @ scales.square() + 1e-12).sqrt()
        loss_weights = torch.tensor(list(inputs.directive.loss_weights.values()))
        return PublicInputs(
            task_types=[create_task_type(inputs.directive.tasks[name]) for name in names],
            heads=torch.from_numpy(stack_heads(layout, base, names)),
            training_weights=torch.stack(
                [torch.tensor(get_training_head(layout, base, name)[:-1]) for name in names]
            ),
            loss_weights=loss_weights / (loss_weights.max() + 1e-12),
            embedding_mean=probe.mean(0),
            whitening=directions * scales,
        )

    def _iterate_blocks(self, directive: TrainingDirective, key: bytes) -> Iterator[Block]:
        """Yield one row for each subject and task. No subject changes the choice of another's rows."""
        dataset = self._dataset
        targets = torch.full((dataset.row_count, len(directive.loss_weights)), torch.nan)
        by_subject = np.lexsort((dataset.prediction_times, dataset.subject_ids))
        for index, name in enumerate(directive.loss_weights):
            rows = by_subject[~np.isnan(dataset.labels[name][by_subject])]
            subjects, starts, counts = np.unique(
                dataset.subject_ids[rows], return_index=True, return_counts=True
            )
            rows = rows[starts + (counts * KeyedNoise(key, subjects).draw_uniform()).astype(np.intp)]
            labels = torch.from_numpy(dataset.labels[name][rows])
            targets[rows, index] = create_task_type(directive.tasks[name]).scale_labels(labels)
        rows = by_subject[~targets.isnan().all(1).numpy()[by_subject]]
        subjects, indexes = np.unique(dataset.subject_ids[rows], return_inverse=True)
        block_size = INFERENCE_BATCH_SIZE if self._is_builtin else 1
        for start, stop in itertools.pairwise(
            indexes.searchsorted(range(0, len(subjects) + block_size, block_size))
        ):
            yield Block(
                features=gather_features(dataset.features, rows[start:stop], self._encoder.device),
                targets=targets[rows[start:stop]],
                subject_indexes=torch.from_numpy(indexes[start:stop] - indexes[start]),
            )

    def _scale_encoder_delta(self, directive: TrainingDirective, gradient: NDArray[np.float64]) -> Vector:
        layout, settings = self._encoder.layout, directive.training
        delta = np.zeros(layout.parameter_count, np.float32)
        delta[self._trained_indexes] = gradient / (math.sqrt(np.square(gradient).mean()) + 1e-30)
        rate = _ENCODER_RATE_FACTOR * settings.learning_rate * math.sqrt(settings.step_count)
        for (_, indexes), scale in zip(layout.iterate_slices(), self._encoder.step_scales, strict=True):
            delta[indexes] *= -rate * scale
        return delta


def _compute_head_deltas(public: PublicInputs, probe: Tensor, mean_gradients: Tensor) -> Tensor:
    """Take one step in the whitened coordinates, with the curvature that the heads have on `probe`."""
    outputs = public.heads[:, :-1] @ probe.T + public.heads[:, -1:]
    curvatures = torch.stack(
        [
            task_type.compute_curvatures(row).mean()
            for task_type, row in zip(public.task_types, outputs, strict=True)
        ]
    ).clamp(min=_MINIMUM_CURVATURE)
    steps = -mean_gradients * (public.head_norm_limit * public.error_limits / curvatures)[:, None]
    weights = (_HEAD_RATE * steps[:, :-1]).clamp(-_MAXIMUM_HEAD_STEP, _MAXIMUM_HEAD_STEP) @ public.whitening.T
    biases = (_BIAS_RATE / BIAS_INPUT * steps[:, -1]).clamp(-_MAXIMUM_HEAD_STEP, _MAXIMUM_HEAD_STEP)
    return torch.column_stack([weights, biases - weights @ public.embedding_mean])
