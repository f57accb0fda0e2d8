"""One site's round under differential privacy. See journal/differential-privacy.md.

The data enters the update only through one release of sums that are clipped for each subject, and through
the subject counts, which were released earlier.
"""

import dataclasses
import math
import timeit
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from mtfed.codec import Vector, compute_training_encoder, split_head
from mtfed.codec.subspace import TAIL_TENSOR
from mtfed.data.dataset import Dataset
from mtfed.model.encoders.architectures import BuiltinEncoder
from mtfed.model.encoders.batches import Batch, gather_features
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.encoders.random_rows import create_random_rows
from mtfed.model.encoders.tail_layer import TAIL_RANK
from mtfed.model.encoders.trained_tensors import HashedMatrix
from mtfed.model.evaluation import stack_heads
from mtfed.model.losses import create_task_loss
from mtfed.model.noise import KeyedNoise, derive_key
from mtfed.model.training import budget_bias
from mtfed.model.training.budget_statistics import add_noisy_statistics, sum_head_terms
from mtfed.model.training.clipped_gradients import Block, PublicHeads, sum_gradients
from mtfed.model.training.current_counts import COUNT_FRACTION, CurrentCounts
from mtfed.model.training.field_limits import limit_mean_error, limit_subject_sum
from mtfed.model.training.joint_bound import estimate_unclipped_terms, get_joint_bound
from mtfed.model.training.local_round import LocalRound, RoundContext
from mtfed.model.training.subject_rows import (
    draw_subject_rows,
    iterate_blocks,
    map_subject_rows,
    split_subjects,
)
from mtfed.model.training.subject_sums import SubjectSum, store_sum, sum_group
from mtfed.protocol.base import encode
from mtfed.protocol.definition import Subspace
from mtfed.tasks.score_counts import EVALUATION_FIELD
from mtfed.tasks.statistics import (
    Doubles,
)
from mtfed.updates.encoding import TrainingResult, create_untrained_result

_HEAD_COST_FRACTION = 0.6
_SUBJECT_SUM_COST_FRACTION = 0.15
"""The share of a training round's cost that its `SubjectSum`s get together, if it has any."""
_FIRST_SUM_COST_FRACTION = 0.7
"""The same before any head exists, when the gradients set only the biases."""
_ENCODER_RATE_FACTOR = 12.0
"""The RMS of the encoder's delta, relative to its step scale and to the rate of all local steps."""
_GRADIENT_TIME_FRACTION = 0.3
"""The part of the round's remaining time that the gradients of a custom encoder may take."""
_TAIL_RATE_FACTOR = 10.0
"""For a block of the tail that has only signal. At 50, a common code oscillates."""
_TAIL_BLOCK_SIZE = 16 * TAIL_RANK
_TAIL_NOISE_MARGIN = 2.0
"""In standard deviations of a block's energy without a signal."""


@dataclass(frozen=True, kw_only=True)
class NoisySums:
    values: Doubles
    noise_scale: float
    cost: float
    """What the ledger has charged for the whole release."""


@dataclass(frozen=True)
class _Release:
    query: bytes
    """See `_encode_query`."""
    round_number: int
    """The last round whose update was made from it."""
    noisy_sums: NoisySums


class BudgetRelease:
    """`release_sums` charges the budget and adds the noise. `subject_counts` must be free to publish."""

    def __init__(
        self,
        dataset: Dataset,
        *,
        subject_counts: Mapping[str, float],
        release_sums: Callable[[Doubles], NoisySums],
    ) -> None:
        self._subject_counts = subject_counts
        self.current_counts = CurrentCounts(dataset, subject_counts)
        self._release_sums = release_sums
        self._last_release: _Release | None = None

    def release_round(self, context: RoundContext, sums: Sequence[SubjectSum]) -> TrainingResult:
        """Spend one round of the budget, unless the round releases nothing or repeats an unread one."""
        subspace, groups = context.inputs.subspace, defaultdict[tuple[str, str], list[SubjectSum]](list)
        for item in sums:
            if item.spends_budget:
                groups[item.task, item.group or item.field].append(item)
            else:
                store_sum(context, item, np.zeros(item.terms.shape[1]))
                limit_subject_sum(context, item)
        paid_sums = [item for items in groups.values() for item in items]
        if subspace is None and not paid_sums:
            return create_untrained_result(context.statistics)
        sum_fraction = _SUBJECT_SUM_COST_FRACTION if context.inputs.base.heads else _FIRST_SUM_COST_FRACTION
        sum_fraction = 1.0 if subspace is None else sum_fraction * bool(paid_sums)
        factor = math.sqrt(sum_fraction * (1 - COUNT_FRACTION) / max(len(groups), 1))
        parts = [factor * sum_group(items) for items in groups.values()]
        gradients = None if subspace is None else _Gradients(context, subspace, math.sqrt(1 - sum_fraction))
        released = self._release_once(context, parts, gradients)

        # From here on, no data is read.
        *noisy_parts, noisy_gradients = np.split(
            released.values, np.cumsum([item.terms.shape[1] for item in paid_sums], dtype=np.intp)
        )
        for item, values in zip(paid_sums, noisy_parts, strict=True):
            unit = item.bound / factor
            store_sum(context, item, unit * values, noise_scale=unit * released.noise_scale)
            limit_subject_sum(context, item, noise_scale=unit * released.noise_scale)
            if item.field == budget_bias.FIELD_NAME:
                budget_bias.reweight_mean_error(
                    context,
                    item,
                    unit * values,
                    noise_scale=unit * released.noise_scale,
                    subject_count=self._subject_counts[item.task],
                )
                limit_mean_error(
                    context,
                    item,
                    noise_scale=unit * released.noise_scale,
                    subject_count=self._subject_counts[item.task],
                )
        if gradients is None:
            result = create_untrained_result(context.statistics)
        else:
            result = gradients.create_result(
                noisy_gradients, released.noise_scale, self.current_counts, self._subject_counts
            )
        return dataclasses.replace(result, release_cost=released.cost)

    def _release_once(
        self, context: RoundContext, parts: Sequence[Doubles], gradients: "_Gradients | None"
    ) -> NoisySums:
        """Return the noisy sums, which are those of the last round if it was unread and had the same query.

        Those are paid for, whatever the coordinator claims. See journal/budget-of-refused-rounds.md.
        """
        inputs, last, names = context.inputs, self._last_release, list(context.statistics)
        query = _encode_query(inputs)
        is_repeat = last is not None and (last.query, last.round_number + 1) == (query, inputs.round_number)
        if last is not None and is_repeat and inputs.directive.is_last_round_unread:
            noisy_sums = last.noisy_sums
        elif gradients is None:
            noisy_sums = self._release_sums(np.concatenate(parts))
        else:
            counts = self.current_counts.compute_sums(names)
            label_count = sum(map(self.current_counts.estimate_count, names))
            noisy_sums = self._release_sums(
                np.concatenate([*parts, gradients.sum_subjects(label_count), counts])
            )
            values, noisy_counts = np.split(noisy_sums.values, [-len(names)])
            self.current_counts.add_release(names, noisy_counts, noisy_sums.noise_scale)
            noisy_sums = dataclasses.replace(noisy_sums, values=values)
        self._last_release = _Release(query, inputs.round_number, noisy_sums)
        return noisy_sums


class _Gradients:
    """The heads' terms and the encoder's gradient. They have `scale`² of the cost that the counts leave."""

    def __init__(self, context: RoundContext, subspace: Subspace, scale: float) -> None:
        self._context, self._subspace = context, subspace
        directive, names = context.directive, list(context.statistics)
        loss_weights = torch.tensor(list(directive.loss_weights.values()))
        self._public = PublicHeads(
            task_losses=[create_task_loss(directive.tasks[name]) for name in names],
            heads=torch.from_numpy(stack_heads(context.encoder.layout, context.inputs.base, names)),
            loss_weights=loss_weights / (loss_weights.max() + 1e-12),
            label_units=[directive.get_task_state(name).label_unit for name in names],
        )
        has_gradient = (split_head(self._public.heads).weights.T * loss_weights).any()
        self._trains_encoder = bool(directive.training.step_count and has_gradient)
        fraction = _HEAD_COST_FRACTION if self._trains_encoder else 1 - COUNT_FRACTION
        self._head_factor = scale * math.sqrt(fraction) / get_joint_bound(len(names))
        self._encoder_factor = scale * math.sqrt(1 - COUNT_FRACTION - fraction)

    def sum_subjects(self, label_count: float) -> Doubles:
        """`label_count` is the sum of the tasks' subject counts, and must be free to publish."""
        context, dataset = self._context, self._context.dataset.training
        parameters = compute_training_encoder(context.encoder.layout, context.inputs.base)
        encoder_sum = torch.zeros(_count_trained_values(context.encoder), dtype=torch.float64)
        if self._trains_encoder:
            _add_encoder_gradients(encoder_sum, context, self._public, parameters, label_count)
        rows = draw_subject_rows(dataset, context.directive, context.key)
        embeddings = map_subject_rows(
            context.encoder.embed, context, dataset, rows, parameters, context.encoder.layout.head_size - 1
        )
        head_sums = sum_head_terms(context, self._public, rows, embeddings)
        return torch.cat(
            [self._head_factor * head_sums.flatten(), self._encoder_factor * encoder_sum]
        ).numpy()

    def create_result(
        self,
        noisy_sums: Doubles,
        noise_scale: float,
        current_counts: CurrentCounts,
        registered_counts: Mapping[str, float],
    ) -> TrainingResult:
        """Derive the update from `sum_subjects` with noise of `noise_scale`."""
        context, encoder, names = self._context, self._context.encoder, list(self._context.statistics)
        encoder_size = _count_trained_values(encoder)
        noisy_heads, noisy_encoder = np.split(noisy_sums, [len(noisy_sums) - encoder_size])
        noisy_heads, gain = estimate_unclipped_terms(
            noisy_heads / self._head_factor,
            task_count=len(names),
            head_size=encoder.layout.head_size,
            subject_count=max(map(current_counts.estimate_count, names)),
            noise_scale=noise_scale / self._head_factor,
        )
        for name, values, error_limit in zip(names, noisy_heads, self._public.error_limits, strict=True):
            add_noisy_statistics(
                context,
                name,
                values,
                noise_scale=noise_scale / self._head_factor,
                gain=gain,
                error_limit=float(error_limit),
                current_count=current_counts.estimate_count(name),
                registered_count=registered_counts[name],
            )
        return TrainingResult(
            tasks=context.statistics,
            coefficients=_create_coefficients(
                context, self._subspace, noisy_encoder * self._trains_encoder, noise_scale
            ),
            step_scales=encoder.get_step_scales(self._subspace),
        )


def _list_trained_indexes(encoder: Encoder) -> list[slice]:
    """Return the parts of the encoder's vector, in the order of `sum_gradients`."""
    if not isinstance(encoder.module, BuiltinEncoder):
        return [slice(0, encoder.layout.parameter_count)]
    slices = {spec.name: indexes for spec, indexes in encoder.layout.iterate_slices()}
    return [slices[name] for name in ("input_weight", TAIL_TENSOR) if name in slices]


def _count_trained_values(encoder: Encoder) -> int:
    return sum(indexes.stop - indexes.start for indexes in _list_trained_indexes(encoder))


def _add_encoder_gradients(
    total: Tensor, context: RoundContext, public: PublicHeads, parameters: Vector, label_count: float
) -> None:
    """Add `sum_gradients` for one row of each subject and task.

    A custom encoder needs a pass for each subject, so it gets a sample that fits the round. Neither the rate
    nor a subject's draw depends on the data, and a subject thus still changes the sum by at most its bound.
    """
    encoder, directive, dataset = context.encoder, context.directive, context.dataset.training
    sample = draw_subject_rows(dataset, directive, context.key, limit=1)
    row_ratios = torch.tensor(
        [directive.get_task_state(name).row_ratio or 1.0 for name in context.statistics]
    )
    # The second divisor leaves room within the bound for a stay of twice the mean length.
    weights = sample.row_counts / row_ratios / row_ratios.clamp(max=2)
    values = torch.tensor(parameters, device=encoder.device)
    # Without dropout, whose masks would depend on the number of earlier subjects.
    with encoder.bind_parameters(values), torch.enable_grad():
        if isinstance(encoder.module, BuiltinEncoder):
            parts = iterate_blocks(context, sample, 1)
        else:
            seconds = label_count * _measure_gradient_seconds(context, public)
            rate = _GRADIENT_TIME_FRACTION * context.inputs.assigned_seconds / max(seconds, 1e-9)
            key = derive_key(context.key, "gradient sample")
            draws = KeyedNoise(key, dataset.subject_ids[sample.rows]).draw_uniform()
            parts = (part for part in split_subjects(sample, 1) if draws[part.start] < rate)
        for part in parts:
            block = Block(
                features=gather_features(dataset.features, sample.rows[part], encoder.device),
                targets=sample.targets[part],
                weights=weights[part],
                subject_indexes=torch.from_numpy(
                    sample.subject_indexes[part] - sample.subject_indexes[part.start]
                ),
            )
            sum_gradients(encoder, public, block, total)


def _measure_gradient_seconds(context: RoundContext, public: PublicHeads) -> float:
    """Return the time of one subject's gradient, on a random row. The encoder must be bound."""
    encoder, shape = context.encoder, (1, len(public.task_losses))
    row = create_random_rows(encoder.code_count)[:1].to(encoder.device)
    block = Block(
        features=Batch.from_dense(row),
        targets=torch.zeros(shape),
        weights=torch.ones(shape),
        subject_indexes=torch.zeros(1, dtype=torch.long),
    )
    total = torch.zeros(encoder.layout.parameter_count, dtype=torch.float64)
    return min(timeit.repeat(lambda: sum_gradients(encoder, public, block, total), number=1, repeat=2))


def _create_coefficients(
    context: RoundContext, subspace: Subspace, sums: Doubles, noise_scale: float
) -> Vector:
    encoder, settings = context.encoder, context.directive.training
    gradient = np.zeros(encoder.layout.parameter_count, np.float32)
    indexes, *tail_indexes = _list_trained_indexes(encoder)
    sums, tail_sums = np.split(sums, [indexes.stop - indexes.start])
    gradient[indexes] = sums / (math.sqrt(np.square(sums).mean()) + 1e-30)
    if tail_indexes:
        gradient[tail_indexes[0]] = _normalize_tail(tail_sums, noise_scale)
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


def _normalize_tail(sums: Doubles, noise_scale: float) -> Doubles:
    """Give each block of the tail an RMS of about 1, and more as its energy clearly exceeds the noise's.

    Most codes have too few subjects to show under the noise, which a long step would add to them.
    """
    blocks = np.pad(sums, (0, -len(sums) % _TAIL_BLOCK_SIZE)).reshape(-1, _TAIL_BLOCK_SIZE)
    squares = np.square(blocks).mean(1, keepdims=True) + 1e-30
    limit = noise_scale**2 * (1 + _TAIL_NOISE_MARGIN * math.sqrt(2 / _TAIL_BLOCK_SIZE))
    normalized: Doubles = (
        blocks * (1 + _TAIL_RATE_FACTOR * (1 - limit / squares).clip(min=0)) / np.sqrt(squares)
    )
    return normalized.ravel()[: len(sums)]


def _encode_query(inputs: LocalRound) -> bytes:
    """Return what the released sums depend on, except for what changes with the other sites' counts."""
    fields = {  # An evaluation has its own release.
        task: {name: length for name, length in lengths.items() if name != EVALUATION_FIELD}
        for task, lengths in inputs.directive.extra_fields.items()
    }
    directive = replace(
        inputs.directive,
        extra_fields={task: lengths for task, lengths in fields.items() if lengths},
        loss_weights={task: float(weight > 0) for task, weight in inputs.directive.loss_weights.items()},
        noise_site_counts={},
        budget_only_tasks=(),
        encoder_noise_variances={},
        capped_counts={},
        budget_share=1.0,
        is_last_round_unread=False,
    )
    return encode([inputs.base_model_hash, inputs.subspace is None, list(directive.loss_weights), directive])
