"""One site's round under differential privacy. See journal/differential-privacy.md.

The data enters the update only through one release of sums that are clipped for each subject, and through
the subject counts, which were released earlier.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from mtfed.codec import Vector, compute_training_encoder
from mtfed.data.dataset import Dataset
from mtfed.learning.heads import get_units
from mtfed.model.encoders.architectures import BuiltinEncoder
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.encoders.trained_tensors import HashedMatrix
from mtfed.model.evaluation import INFERENCE_BATCH_SIZE, gather_features, stack_heads
from mtfed.model.noise import KeyedNoise, derive_key, draw_normal_vector
from mtfed.model.task_types import create_task_type
from mtfed.model.training.clipped_gradients import Block, PublicHeads, sanitize_values, sum_gradients
from mtfed.model.training.cross_validation import draw_offsets
from mtfed.model.training.current_counts import COUNT_FRACTION, CurrentCounts
from mtfed.model.training.head_terms import HeadRows, compute_subject_terms
from mtfed.model.training.joint_bound import estimate_unclipped_terms, get_joint_bound, sum_clipped_terms
from mtfed.model.training.sampling import Rows
from mtfed.model.training.trainer import LocalRound
from mtfed.protocol.base import encode
from mtfed.protocol.definition import Definition, Subspace
from mtfed.protocol.learning import TaskState, TrainingDirective
from mtfed.tasks.statistics import (
    NOISE_SCALE,
    NORM_FACTOR,
    SUBJECT_BOUND,
    Doubles,
    TaskStatistics,
    compute_squared_error_bound,
    create_statistics,
    flatten_statistics,
)
from mtfed.updates.encoding import TrainingResult

_HEAD_COST_FRACTION = 0.6
_HEAD_ROW_COUNT = 8
"""A subject's head terms use this many rows of a task. A single positive hour that stood for the whole stay
would exceed the bound."""
_SQUARED_ERROR_FACTOR = 0.5
"""The weight of a subject's squared error in its terms."""
_ROW_COUNT_FACTOR = 0.1
"""The weight of a subject's rows beyond its first in its terms, relative to the task's rows per subject."""
_MAXIMUM_RELATIVE_ROW_COUNT = 5.0
_SIGNIFICANT_NOISE_RATIO = 3.5
_SCALAR_COUNT = 3
"""A task's head terms are followed by its clipped sum, its rows and its squared error."""
_TERM_VARIANCE = 0.01
"""About the variance that one subject adds to one of the larger directions of a head's gradient."""
_MAXIMUM_NOISE_SCALE = 4 * NOISE_SCALE
"""Of a site's terms of one of the `budget_only_tasks`. Ten rounds at an epsilon of 2 have about this much."""
_MAXIMUM_BIAS_STEP = 3.0
_NOISE_MARGIN = 4
"""In standard deviations."""
_ENCODER_RATE_FACTOR = 12.0
"""The RMS of the encoder's delta, relative to its step scale and to the rate of all local steps."""


@dataclass(frozen=True)
class _Release:
    query: bytes
    """See `_encode_query`."""
    round_number: int
    """The last round whose update was made from it."""
    noisy_sums: Doubles


class PrivateTrainer:
    """`release_sums` adds noise of variance `1 / release_cost`. `subject_counts` must be free to publish."""

    def __init__(
        self,
        definition: Definition,
        dataset: Dataset,
        *,
        secret_seed: bytes,
        subject_counts: Mapping[str, float],
        release_sums: Callable[[Doubles], Doubles],
        release_cost: float,
        device: str = "auto",
    ) -> None:
        self._encoder = load_encoder(definition, device=device)
        self._dataset = dataset
        self._secret_seed = secret_seed
        self._subject_counts = subject_counts
        self._current_counts = CurrentCounts(dataset, subject_counts, release_cost)
        self._release_sums = release_sums
        self._release_cost = release_cost
        self._last_release: _Release | None = None
        self._is_builtin = isinstance(self._encoder.module, BuiltinEncoder)
        slices = {spec.name: indexes for spec, indexes in definition.layout.iterate_slices()}
        self._trained_indexes = slices["input_weight"] if self._is_builtin else slice(None)

    def train_round(self, inputs: LocalRound) -> TrainingResult:
        """Spend one round of the budget, unless the round only validates or repeats an unread one."""
        encoder, directive, names = self._encoder, inputs.directive, list(inputs.directive.loss_weights)
        if inputs.subspace is None:
            tasks = {name: create_statistics(None) for name in names}
            return TrainingResult(tasks=tasks, coefficients=np.zeros(0, np.float32), step_scales=())
        key = derive_key(self._secret_seed, "private training", str(inputs.round_number))
        loss_weights = torch.tensor(list(directive.loss_weights.values()))
        public = PublicHeads(
            task_types=[create_task_type(directive.tasks[name]) for name in names],
            heads=torch.from_numpy(stack_heads(encoder.layout, inputs.base, names)),
            loss_weights=loss_weights / (loss_weights.max() + 1e-12),
        )
        trains_encoder = bool(directive.training.step_count and (public.heads[:, :-1].T * loss_weights).any())
        fraction = _HEAD_COST_FRACTION if trains_encoder else 1 - COUNT_FRACTION
        head_factor = math.sqrt(fraction) / get_joint_bound(len(names))
        query = _encode_query(inputs)
        if (noisy_sums := self._find_unread_release(inputs, query)) is None:
            head_sums, encoder_sum = self._sum_subjects(inputs, public, key)
            encoder_factor = math.sqrt(1 - COUNT_FRACTION - fraction)
            sums = torch.cat([head_factor * head_sums.flatten(), encoder_factor * encoder_sum])
            noisy_sums = self._release_sums(np.r_[sums.numpy(), self._current_counts.compute_sums(names)])
            self._current_counts.add_release(names, noisy_sums[-len(names) :])
            noisy_sums = noisy_sums[: -len(names)]
        self._last_release = _Release(query, inputs.round_number, noisy_sums)

        # From here on, no data is read.
        encoder_size = len(range(encoder.layout.parameter_count)[self._trained_indexes])
        noisy_heads, noisy_encoder = np.split(noisy_sums, [len(noisy_sums) - encoder_size])
        noise_scale = 1 / math.sqrt(self._release_cost) / head_factor
        noisy_heads, gain = estimate_unclipped_terms(
            noisy_heads / head_factor,
            task_count=len(names),
            head_size=encoder.layout.head_size,
            subject_count=max(map(self._current_counts.estimate_count, names)),
            noise_scale=noise_scale,
        )
        return TrainingResult(
            tasks={
                name: self._create_terms(
                    inputs, name, values, noise_scale, float(error_limit), key, gain=gain
                )
                for name, values, error_limit in zip(names, noisy_heads, public.error_limits, strict=True)
            },
            coefficients=self._create_coefficients(
                directive, inputs.subspace, noisy_encoder * trains_encoder
            ),
            step_scales=encoder.get_step_scales(inputs.subspace),
        )

    def _find_unread_release(self, inputs: LocalRound, query: bytes) -> Doubles | None:
        """Return the sums of the last round, if it was refused unread and had the same `query`.

        They are already paid for, whatever the coordinator claims. See journal/budget-of-refused-rounds.md.
        """
        last = self._last_release
        if last is None or not inputs.directive.is_last_round_unread:
            return None
        return (
            last.noisy_sums if (last.query, last.round_number + 1) == (query, inputs.round_number) else None
        )

    def _sum_subjects(self, inputs: LocalRound, public: PublicHeads, key: bytes) -> tuple[Tensor, Tensor]:
        """Return the sums of `_sum_head_terms` and of `sum_gradients`."""
        encoder, (rows, targets, row_counts) = self._encoder, self._draw_rows(inputs.directive, key, 1)
        subject_indexes = np.unique(self._dataset.subject_ids[rows], return_inverse=True)[1]
        row_ratios = torch.tensor(
            [inputs.directive.get_task_state(name).row_ratio or 1.0 for name in inputs.directive.loss_weights]
        )
        # The second divisor leaves room within the bound for a stay of twice the mean length.
        weights = row_counts / row_ratios / row_ratios.clamp(max=2)
        values = torch.tensor(compute_training_encoder(encoder.layout, inputs.base), device=encoder.device)
        encoder_sum = torch.zeros(len(values[self._trained_indexes]), dtype=torch.float64)
        # Without dropout, whose masks would depend on the number of earlier subjects.
        with (
            encoder.bind_parameters(values),
            encoder.report_batches(inputs.report_progress),
            torch.enable_grad(),
        ):
            for part in self._iterate_blocks(subject_indexes, 1):
                block = Block(
                    features=gather_features(self._dataset.features, rows[part], encoder.device),
                    targets=targets[part],
                    weights=weights[part],
                    subject_indexes=torch.from_numpy(subject_indexes[part] - subject_indexes[part.start]),
                )
                encoder_sum += sum_gradients(encoder, public, block)
            head_rows, targets, row_counts = self._draw_rows(inputs.directive, key, _HEAD_ROW_COUNT)
            subject_indexes = np.unique(self._dataset.subject_ids[head_rows], return_inverse=True)[1]
            embeddings = self._embed_rows(head_rows, subject_indexes)
        return _sum_head_terms(inputs, public, embeddings, targets, row_counts, subject_indexes), encoder_sum

    @torch.no_grad()
    def _embed_rows(self, rows: Rows, subject_indexes: Rows) -> Tensor:
        encoder = self._encoder
        embeddings = torch.empty(len(rows), encoder.layout.head_size - 1)
        for part in self._iterate_blocks(subject_indexes, _HEAD_ROW_COUNT):
            features = gather_features(self._dataset.features, rows[part], encoder.device)
            embeddings[part] = encoder.embed(features).cpu()
        return embeddings

    def _draw_rows(self, directive: TrainingDirective, key: bytes, limit: int) -> tuple[Rows, Tensor, Tensor]:
        """Return rows by subject, with their targets and the number of rows that each stands for.

        Each subject and task has up to `limit` evenly spaced ones. No subject changes another's rows.
        """
        dataset = self._dataset
        targets = torch.full((dataset.row_count, len(directive.loss_weights)), torch.nan)
        row_counts = torch.zeros_like(targets)
        by_subject = np.lexsort((dataset.prediction_times, dataset.subject_ids))
        for index, name in enumerate(directive.loss_weights):
            rows = by_subject[~np.isnan(dataset.labels[name][by_subject])]
            subjects, starts, counts = np.unique(
                dataset.subject_ids[rows], return_index=True, return_counts=True
            )
            indexes, ranks = np.nonzero(np.arange(limit) < counts[:, None])
            strides = np.maximum(counts / limit, 1)[indexes]
            offsets = (counts * KeyedNoise(key, subjects).draw_uniform()).astype(np.intp)[indexes]
            offsets = (offsets + ranks * counts[indexes]) // np.minimum(counts, limit)[indexes]
            rows = rows[starts[indexes] + offsets]
            row_counts[rows, index] = torch.from_numpy(strides).float()
            labels = torch.from_numpy(dataset.labels[name][rows])
            targets[rows, index] = create_task_type(directive.tasks[name]).scale_labels(labels)
        rows = by_subject[~targets.isnan().all(1).numpy()[by_subject]]
        return rows, targets[rows], row_counts[rows]

    def _iterate_blocks(self, subject_indexes: Rows, rows_per_subject: int) -> Iterator[slice]:
        size = INFERENCE_BATCH_SIZE // rows_per_subject if self._is_builtin else 1
        starts = subject_indexes.searchsorted(range(0, subject_indexes.max(initial=-1) + 1 + size, size))
        return itertools.starmap(slice, itertools.pairwise(starts.tolist()))

    def _create_terms(
        self,
        inputs: LocalRound,
        name: str,
        sums: Doubles,
        noise_scale: float,
        error_limit: float,
        key: bytes,
        *,
        gain: float,
    ) -> TaskStatistics:
        """Weigh a task's released `sums`, so that they count like as many exact subjects as are as precise.

        The task's sum needs this site's share of noise anyway, so the weight is at least that of this share.
        Without exact sites it is higher, because one that falls with the count would ignore the small sites.
        The noise of `sums` is from `noise_scale` to about `gain` times that, and only the former counts.
        """
        directive, current_count = inputs.directive, self._current_counts.estimate_count(name)
        # The round's limits follow from the registered count, so the sums of more subjects are scaled to it.
        count = min(current_count, self._subject_counts[name])
        sums, noise_scale = count / current_count * sums, count / current_count * noise_scale
        share = NOISE_SCALE / math.sqrt(directive.noise_site_counts[name])
        noise_limit = _MAXIMUM_NOISE_SCALE if name in directive.budget_only_tasks else share
        weight = min(max(count / (count + noise_scale**2 / _TERM_VARIANCE), noise_limit / noise_scale), 1)
        factor = weight / self._estimate_growth(sums, count, gain * noise_scale)
        missing_scale = math.sqrt(max(share**2 - (factor * noise_scale) ** 2, 0))
        sums = factor * sums + missing_scale * draw_normal_vector(derive_key(key, name), len(sums))

        terms, state = create_statistics(self._encoder.layout.head_size), directive.get_task_state(name)
        terms["subject_count"] = weight * count
        clipped_sum, row_sum, squared_error_sum = sums[-_SCALAR_COUNT:]
        # A sum that could be only noise leaves the row ratio to the other sites.
        threshold, row_ratio = (
            _SIGNIFICANT_NOISE_RATIO * max(weight * gain * noise_scale, share),
            state.row_ratio or 1,
        )
        terms["row_count"] = weight * count * row_ratio
        if row_sum > threshold:
            terms["row_count"] = weight * count + row_ratio * row_sum / _ROW_COUNT_FACTOR
        # Many small sites' clipped sums are significant together, with the noise that they state.
        stated_scale = min(max(factor * noise_scale, share), noise_limit)
        terms["excess_noise_variance"] = (stated_scale**2 - share**2) / NOISE_SCALE**2
        noise_ratio = max(factor * noise_scale / stated_scale, 1)
        terms["clipped_sum"] = clipped_sum / (1 if abs(clipped_sum) > threshold else noise_ratio)
        # The other sites' errors have a limit that grows with the task's, and so does the share of noise.
        other_limit = get_units(directive.tasks[name], directive.squared_errors.get(name), TaskState())[0]
        unit = error_limit**2 / _SQUARED_ERROR_FACTOR
        ratio = compute_squared_error_bound(other_limit) / SUBJECT_BOUND / unit
        (draw,) = draw_normal_vector(derive_key(key, "squared error", name), 1)
        terms["squared_error_sum"] = unit * (
            squared_error_sum + share * math.sqrt(max(ratio**2 - 1, 0)) * draw
        )
        flatten_statistics(terms["head"])[:] = sums[:-_SCALAR_COUNT]
        # The budget pays for no cross-validation, but the other sites count on this share of its noise.
        noise = flatten_statistics(terms["cross_validation"])
        noise[:] = share * draw_normal_vector(derive_key(key, "cross-validation", name), len(noise))
        site_count = directive.noise_site_counts[name]
        noise += draw_offsets(derive_key(self._secret_seed, "offset", name, str(site_count)), site_count)
        if name not in inputs.base.heads or state.warmup_round_count:
            # The head follows the training head, whose bias needs a Newton step to reach the mean label.
            error_unit, curvature_unit = get_units(
                directive.tasks[name], directive.squared_errors.get(name), state
            )
            curvature = curvature_unit * max(terms["head"]["bias_curvatures"][-1], weight * noise_scale)
            step = -error_unit * terms["head"]["gradient"][-1] / curvature
            terms["training_delta"][-1] = weight * count * step.clip(-_MAXIMUM_BIAS_STEP, _MAXIMUM_BIAS_STEP)
        return terms

    def _estimate_growth(self, sums: Doubles, count: float, noise_scale: float) -> float:
        """Return how far the released `sums` exceed those of `count` subjects. Noise can hide a growth."""
        head = create_statistics(self._encoder.layout.head_size)["head"]
        flatten_statistics(head)[:] = sums[:-_SCALAR_COUNT]
        norm_sum = float(head["norm_sum"]) - _NOISE_MARGIN * noise_scale
        noise_norm = (math.sqrt(len(head["gradient"])) + _NOISE_MARGIN) * noise_scale
        gradient_norm = float(np.linalg.norm(head["gradient"])) - noise_norm
        return max(norm_sum / (2 * NORM_FACTOR * count), gradient_norm / (SUBJECT_BOUND * count), 1)

    def _create_coefficients(self, directive: TrainingDirective, subspace: Subspace, sums: Doubles) -> Vector:
        encoder, settings = self._encoder, directive.training
        gradient = np.zeros(encoder.layout.parameter_count, np.float32)
        gradient[self._trained_indexes] = sums / (math.sqrt(np.square(sums).mean()) + 1e-30)
        rate = _ENCODER_RATE_FACTOR * settings.learning_rate * math.sqrt(settings.step_count)
        tensors = encoder.split_vector(torch.from_numpy(gradient))
        parts = []
        for spec, tensor, scale in zip(
            encoder.layout.tensors, tensors, encoder.get_step_scales(subspace), strict=True
        ):
            is_hashed = spec.name in subspace.shapes
            part = HashedMatrix(tensor, spec, subspace).project_matrix(tensor) if is_hashed else tensor
            parts.append(-rate * scale * part.flatten())
        return torch.cat(parts).numpy()


def _encode_query(inputs: LocalRound) -> bytes:
    """Return what the released sums depend on, except for what changes with the other sites' counts."""
    directive = replace(
        inputs.directive,
        loss_weights={task: float(weight > 0) for task, weight in inputs.directive.loss_weights.items()},
        noise_site_counts={},
        budget_only_tasks=(),
        encoder_noise_variances={},
        capped_counts={},
        is_last_round_unread=False,
    )
    return encode([inputs.base_model_hash, list(directive.loss_weights), directive])


def _sum_head_terms(
    inputs: LocalRound,
    public: PublicHeads,
    embeddings: Tensor,
    targets: Tensor,
    row_counts: Tensor,
    subject_indexes: Rows,
) -> Tensor:
    """Return `sum_clipped_terms` of each task's head terms and scalars."""
    squared_errors = _SQUARED_ERROR_FACTOR * public.compute_errors(embeddings, targets).square()
    size = len(flatten_statistics(create_statistics(public.heads.shape[1])["head"]))
    terms = torch.zeros(
        subject_indexes.max(initial=-1) + 1, len(public.heads), size + _SCALAR_COUNT, dtype=torch.float64
    )
    for index, name in enumerate(inputs.directive.loss_weights):
        if len(rows := np.flatnonzero(~targets[:, index].isnan().numpy())):
            weights, row_ratio = row_counts[rows, index], inputs.directive.get_task_state(name).row_ratio
            subjects, indexes = np.unique(subject_indexes[rows], return_inverse=True)
            counts = torch.bincount(torch.from_numpy(indexes), weights)
            relative_counts = ((counts - 1) / (row_ratio or 1)).clamp(max=_MAXIMUM_RELATIVE_ROW_COUNT)
            error_sums = torch.bincount(torch.from_numpy(indexes), weights * squared_errors[rows, index])
            head_rows = HeadRows(
                embeddings=embeddings[rows],
                targets=targets[rows, index],
                weights=weights / (row_ratio or counts[indexes]),
                subject_indexes=indexes,
            )
            parts = map(
                sanitize_values, compute_subject_terms(name, inputs.base, inputs.directive, head_rows)
            )
            terms[subjects, index] = torch.column_stack(
                [*parts, _ROW_COUNT_FACTOR * relative_counts, error_sums / counts]
            )
    return sum_clipped_terms(terms, public.heads.shape[1])
