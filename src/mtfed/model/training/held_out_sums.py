"""A site's sums for the linear paths in a training round, and for the heads in a finishing round."""

import dataclasses
from collections.abc import Collection, Iterator, Mapping

import numpy as np
import torch
from msgspec.structs import replace
from torch import Tensor

from mtfed.codec import Model, split_head
from mtfed.codec.linear_paths import BIAS_INDEX, WEIGHT_INDEXES
from mtfed.data.dataset import Dataset
from mtfed.learning.linear_path import (
    FOLD_COUNT,
    RESIDUAL_ROW,
    create_fold_models,
    get_row_gain,
    list_path_fields,
)
from mtfed.model.encoders.batches import Batch, gather_features
from mtfed.model.evaluation import compute_outputs, stack_heads
from mtfed.model.linear_path import compute_path_outputs, filter_features
from mtfed.model.losses import create_task_loss
from mtfed.model.noise import KeyedNoise, derive_key
from mtfed.model.training.finishing_terms import SUMS, ScoredRows, compute_finishing_terms, share_bound
from mtfed.model.training.local_round import RoundContext
from mtfed.model.training.path_terms import get_path_bounds, sum_path_terms
from mtfed.model.training.sampling import HEAD_ROWS_PER_SUBJECT
from mtfed.model.training.subject_rows import (
    SUBJECT_ROW_COUNT,
    SubjectRows,
    draw_subject_rows,
    map_subject_rows,
    split_subjects,
)
from mtfed.model.training.subject_sums import BoundedSum, SubjectSum, equalize_subject_weights
from mtfed.model.training.targets import correct_selection_bias, scale_labels
from mtfed.model.training.validation import sample_validation_subjects
from mtfed.protocol.finishing import PathState

_PATH_BLOCK_SUBJECT_COUNT = 1024


def compute_path_sums(context: RoundContext, *, includes_residuals: bool = True) -> Iterator[SubjectSum]:
    """Only the residuals' sums run the encoder. The other sums do not depend on `includes_residuals`."""
    directive = context.directive
    states = {
        name: state if includes_residuals else replace(state, residual_annealing=0.0)
        for name, state in directive.path_states.items()
        if name in context.statistics
    }
    sums = {
        (name, field): BoundedSum.create_empty(name, field, length, get_path_bounds(state)[field])
        for name, state in states.items()
        for field, length in list_path_fields(state, context.encoder.path_rows.code_count).items()
    }
    if states and not context.has_budget:
        dataset = context.dataset.training
        rows, factors = _draw_rows(context, dataset, states, HEAD_ROWS_PER_SUBJECT)
        paths = {name: torch.tensor(context.inputs.base.linear_paths.get(name, ())) for name in states}
        folds, head_outputs = _assign_folds(context, dataset, rows), _score_heads(context, states, rows)
        for block in split_subjects(rows, _PATH_BLOCK_SUBJECT_COUNT):
            batch = gather_features(dataset.features, rows.rows[block], torch.device("cpu"))
            inputs = filter_features(context.encoder, batch)
            for index, (name, state) in enumerate(states.items()):
                is_drawn, targets, weights = _select_task(context, rows, name, block)
                terms = sum_path_terms(
                    state,
                    paths[name],
                    create_task_loss(directive.tasks[name]),
                    inputs=inputs,
                    rows=is_drawn.nonzero()[:, 0],
                    head_outputs=head_outputs[block, index][is_drawn],
                    targets=targets,
                    weights=weights,
                    folds=folds[block][is_drawn],
                    subject_indexes=rows.subject_indexes[block][is_drawn.numpy()],
                    row_gain=get_row_gain(directive.get_task_state(name)),
                )
                for field, values in terms.items():
                    sums[name, field].terms[0] += values
            context.inputs.report_progress()
        sums = {
            key: dataclasses.replace(item, expansion_factor=factors[item.task]) for key, item in sums.items()
        }
    yield from sums.values()


def compute_finishing_sums(context: RoundContext) -> Iterator[SubjectSum]:
    """A privacy budget bounds what the encoder can memorize, so all of that site's subjects are held out."""
    directive, site = context.directive, context.dataset
    states = {name: state for name, state in directive.finishing_states.items() if name in context.statistics}
    if not states:
        return
    rows, factors = _draw_rows(context, site.training, states, SUBJECT_ROW_COUNT)
    parts = [_score_rows(context, site.training, rows, is_held_out=context.has_budget)]
    if not context.has_budget:
        rows = _draw_rows(context, site.validation, states, SUBJECT_ROW_COUNT, is_validation=True)[0]
        parts.append(_score_rows(context, site.validation, rows, is_held_out=True))
    for name, state in states.items():
        loss, scored = create_task_loss(directive.tasks[name]), parts[0][name]
        if not context.has_budget:
            bias, path_scale, head_scale = state.coefficients
            path_outputs = scored.path_outputs.clamp(-state.path_limit, state.path_limit)
            outputs = bias + path_scale * path_outputs + head_scale * scored.head_outputs
            weights = equalize_subject_weights(scored.weights.numpy(), scored.subject_indexes.numpy())
            targets = correct_selection_bias(
                context, name, outputs, scored.targets, torch.from_numpy(weights)
            )
            parts[0][name] = dataclasses.replace(scored, targets=targets)
        limit = state.mean_error_limit * (state.budget_limit_fraction if context.has_budget else 1.0)
        terms = [
            compute_finishing_terms(replace(state, mean_error_limit=limit), loss, part[name])
            for part in parts
        ]
        if context.has_budget:
            terms = [share_bound(terms[0])]
        for field, item in SUMS.items():
            factor = factors[name] if item.is_expanded else 1.0
            values = np.concatenate([terms[0][field], *(part[field] / factor for part in terms[1:])])
            yield SubjectSum(
                task=name,
                field=field,
                terms=values,
                subject_ids=np.arange(len(values)),
                bound=item.bound,
                spends_budget=item.spends_budget,
                group="finishing",
                expansion_factor=factor,
                constant_noise_variance=state.constant_noise_variance,
            )


def _draw_rows(
    context: RoundContext,
    dataset: Dataset,
    names: Collection[str],
    limit: int,
    *,
    is_validation: bool = False,
) -> tuple[SubjectRows, dict[str, float]]:
    """Return rows of the tasks `names`, and how many subjects each task's drawn ones stand for."""
    factors = dict.fromkeys(names, 1.0)
    if not (is_validation or context.has_budget):
        factors = {name: context.sampler.compute_expansion_factor(name) for name in names}
    subjects = {name: np.arange(len(dataset.subject_index)) for name in names if name in dataset.labels}
    if is_validation:
        subjects = sample_validation_subjects(context, dataset, names)
    elif max(factors.values()) > 1:
        generator = np.random.default_rng(int.from_bytes(derive_key(context.key, "subjects")))
        draws = generator.random(len(dataset.subject_index))
        subjects = {name: np.flatnonzero(draws * factors[name] < 1) for name in subjects}
    context.inputs.report_progress()
    rows = draw_subject_rows(dataset, context.directive, context.key, limit, subjects=subjects)
    context.inputs.report_progress()  # At a million subjects, the draw takes seconds.
    if not context.has_budget:  # The heads have trained on these targets, which can have a wider range.
        targets = scale_labels(context, dataset.labels, rows.rows)
        rows = dataclasses.replace(rows, targets=rows.targets.where(rows.targets.isnan(), targets))
    return rows, factors


def _score_heads(context: RoundContext, states: Mapping[str, PathState], rows: SubjectRows) -> Tensor:
    """Return `[row_count, len(states)]`: the base version's head outputs, or NaN where no residual reads one.

    Under `sample_fractions`, a residual trains on as many subjects as its head. Those stand only for
    themselves, because an expansion would multiply the noise, which already limits a residual.
    """
    directive, compute_factor = context.directive, context.sampler.compute_expansion_factor
    subject_ids = context.dataset.training.subject_ids[rows.rows]
    draws = KeyedNoise(derive_key(context.key, "residual"), subject_ids).draw_uniform()
    outputs = torch.full((len(rows.rows), len(states)), torch.nan)
    is_read = np.zeros(outputs.shape, bool)
    for index, (name, state) in enumerate(states.items()):
        if state.residual_annealing > 0:
            is_drawn = ~rows.targets[:, list(context.statistics).index(name)].isnan().numpy()
            fraction = compute_factor(name) / compute_factor(name, directive.sample_fractions)
            is_read[:, index] = is_drawn & (draws < fraction)
    indexes = np.flatnonzero(is_read.any(1))
    if len(indexes):
        model = Model(context.inputs.base.encoder, context.inputs.base.heads)
        outputs[indexes] = torch.from_numpy(
            compute_outputs(
                context.encoder, model, states, context.dataset.training.features, rows=rows.rows[indexes]
            )
        )
    return outputs.where(torch.from_numpy(is_read), torch.nan)


def _assign_folds(context: RoundContext, dataset: Dataset, rows: SubjectRows) -> Tensor:
    """Return each row's fold, which depends only on its subject."""
    key, subjects = derive_key(context.secret_seed, "folds"), np.unique(dataset.subject_ids[rows.rows])
    return torch.from_numpy(
        FOLD_COUNT * KeyedNoise(key, subjects).draw_uniform()[rows.subject_indexes]
    ).long()


def _select_task(
    context: RoundContext, rows: SubjectRows, name: str, block: slice = slice(None)
) -> tuple[Tensor, Tensor, Tensor]:
    """Return which rows of `block` were drawn for the task, and their targets and weights."""
    index, row_ratio = list(context.statistics).index(name), context.directive.get_task_state(name).row_ratio
    is_drawn = ~rows.targets[block, index].isnan()
    counts, indexes = (
        rows.row_counts[block, index][is_drawn],
        torch.from_numpy(rows.subject_indexes[block])[is_drawn],
    )
    # Until the federation has measured its row ratio, every subject counts equally.
    return (
        is_drawn,
        rows.targets[block, index][is_drawn],
        counts / (row_ratio or indexes.bincount(counts)[indexes]),
    )


def _score_rows(
    context: RoundContext, dataset: Dataset, rows: SubjectRows, *, is_held_out: bool
) -> dict[str, ScoredRows]:
    encoder, base, states = context.encoder, context.inputs.base, context.directive.finishing_states
    names = [name for name in states if name in context.statistics]
    lenders = [lender.task if (lender := states[name].lender) else name for name in names]
    heads = split_head(torch.from_numpy(stack_heads(encoder.layout, base, names + lenders)))
    models = {
        index: torch.from_numpy(create_fold_models(base.linear_paths[name])).float()
        for index, name in enumerate(names)
        if states[name].path_limit
    }

    def score_batch(batch: Batch) -> Tensor:
        """Each task has the outputs of its head and its lender's, and then those of the folds."""
        outputs = torch.zeros(len(batch), len(names), 2 + FOLD_COUNT)
        head_outputs = encoder.embed(batch).cpu() @ heads.weights.T + heads.bias
        outputs[..., :2] = head_outputs.view(len(batch), 2, len(names)).mT
        if models:
            inputs = filter_features(encoder, batch)
            for index, model in models.items():
                outputs[:, index, 2:] = (
                    inputs.multiply_weights(model[:, WEIGHT_INDEXES]) + model[:, BIAS_INDEX]
                )
                residual = torch.tensor(base.linear_paths[names[index]][RESIDUAL_ROW, None])
                outputs[:, index, :1] += compute_path_outputs(inputs, residual)
        return outputs.flatten(1)

    outputs = map_subject_rows(
        score_batch, context, dataset, rows, base.encoder, len(names) * (2 + FOLD_COUNT)
    )
    outputs = outputs.double().view(len(outputs), len(names), 2 + FOLD_COUNT)
    head_outputs, lender_outputs, fold_outputs = outputs[..., 0], outputs[..., 1], outputs[..., 2:]
    folds, scored = _assign_folds(context, dataset, rows), {}
    for index, name in enumerate(names):
        is_drawn, targets, weights = _select_task(context, rows, name)
        scored[name] = ScoredRows(
            head_outputs=head_outputs[is_drawn, index],
            path_outputs=fold_outputs[is_drawn, index].mean(1),
            fold_outputs=fold_outputs[is_drawn, index, folds[is_drawn]],
            lender_outputs=lender_outputs[is_drawn, index],
            targets=targets.double(),
            weights=weights.double(),
            subject_indexes=torch.from_numpy(rows.subject_indexes)[is_drawn],
            is_held_out=is_held_out,
        )
    return scored
