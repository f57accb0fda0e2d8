"""The two neural baselines without federation: pooled training and local-only training."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
import torch
from msgspec.structs import replace
from torch.nn import functional

from benchmarks.quality.cohort import Cohort, Scores
from benchmarks.quality.pooling import PooledRows, pool_datasets
from benchmarks.quality.scoring import compute_loss, fit_constant
from mtfed.codec import Model
from mtfed.data.dataset import Dataset
from mtfed.model.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.protocol.base import Struct

_WARMUP_STEP_COUNT = 30
_AVERAGING_EXPONENT = 4
"""Step t has a weight in the average that is proportional to about t to this power."""
_FIRST_CHECKPOINT_STEP = 40
_CHECKPOINT_GROWTH = 1.25
_EARLY_STOPPING_RATIO = 1.5
"""A trial ends at this multiple of its best step."""
_REFERENCE_PARAMETER_COUNT = 200_000


class CentralSettings(Struct, frozen=True, kw_only=True):
    """AdamW at a constant rate after a warm-up. The result is an average of the iterates."""

    step_count: int = 6000
    batch_size: int = 256
    learning_rate: float = 3e-3
    weight_decay: float = 0.5
    task_weight_exponent: float = 0.75
    """A task's weight is its number of labelled subjects to this power."""
    dropout_rate: float = 0.1


LOCAL_SETTINGS = CentralSettings(step_count=300, batch_size=64, weight_decay=2)


@dataclass(frozen=True)
class Trial:
    validation_loss: float
    settings: CentralSettings
    model: Model


def tune_pooled_model(cohort: Cohort, *, device: str = "cpu") -> Trial:
    """Train on all sites' rows, and return the trial with the lowest loss on their validation rows.

    A coordinate search changes one setting at a time while the loss falls. Early stopping sets `step_count`.
    """
    training, validation = cohort.pool_sites()
    initial = CentralSettings()
    size_factor = min(1, math.sqrt(_REFERENCE_PARAMETER_COUNT / cohort.definition.layout.parameter_count))
    rate, decay = initial.learning_rate * size_factor, initial.weight_decay / size_factor
    directions = {
        "weight_decay": [(decay * 2.5, decay * 6, decay * 15), (decay / 2.5, decay / 6)],
        "dropout_rate": [(0.3, 0.5), (0.0,)],
        "learning_rate": [(rate * 2.5, rate * 6), (rate / 2.5, rate / 6, rate / 15)],
    }
    best = _run_trial(
        cohort, training, validation, replace(initial, learning_rate=rate, weight_decay=decay), device
    )
    for name, sequences in directions.items():
        start = best
        for values in sequences:
            for value in values:
                settings = replace(best.settings, step_count=initial.step_count, **{name: value})
                trial = _run_trial(cohort, training, validation, settings, device)
                if trial.validation_loss >= best.validation_loss:
                    break
                best = trial
            if best is not start:
                break
    return best


def score_pooled_training(cohort: Cohort, settings: CentralSettings) -> Scores:
    """Score one model that is trained on the training rows of all sites."""
    return cohort.score_model(
        train_centrally(cohort, [site.training for site in cohort.sites.values()], settings)
    )


def score_local_training(cohort: Cohort, settings: CentralSettings) -> Scores:
    """Train one model per site, and return each task's mean test score, weighted by label count."""
    scores: dict[str, list[tuple[float, int]]] = {}
    for site in cohort.sites.values():
        label_counts = site.training.get_label_counts()
        for task, score in cohort.score_model(train_centrally(cohort, [site.training], settings)).items():
            scores.setdefault(task, []).append((score, label_counts[task]))
    return {
        task: round(sum(score * count for score, count in pairs) / sum(count for _, count in pairs), 5)
        for task, pairs in scores.items()
    }


def train_centrally(cohort: Cohort, datasets: Sequence[Dataset], settings: CentralSettings) -> Model:
    """Minimize the weighted sum of the tasks' mean losses on `datasets`."""
    *_, (_, model) = _iterate_checkpoints(
        cohort, pool_datasets(datasets, cohort.settings.tasks), settings, "cpu"
    )
    return model


def _run_trial(
    cohort: Cohort, training: PooledRows, validation: PooledRows, settings: CentralSettings, device: str
) -> Trial:
    """Return the best checkpoint.

    A task's loss is divided by that of a constant, so that its influence does not depend on its prevalence.
    """
    tasks = {name: cohort.settings.tasks[name] for name in training.targets if name in validation.targets}
    weights = np.sqrt([validation.subject_counts[name] for name in tasks])
    encoder = load_encoder(cohort.definition, device=device)
    best = Trial(math.inf, replace(settings, step_count=0), cohort.initial_model)
    for step, model in _iterate_checkpoints(cohort, training, settings, device):
        outputs = compute_outputs(encoder, model, tasks, validation.features)
        losses = [
            compute_loss(values, validation.targets[name], task)
            / compute_loss(fit_constant(training.targets[name], task), validation.targets[name], task)
            for (name, task), values in zip(tasks.items(), outputs.T, strict=True)
        ]
        if (loss := float(np.average(losses, weights=weights))) < best.validation_loss:
            best = Trial(loss, replace(settings, step_count=step), model)
        elif step >= _EARLY_STOPPING_RATIO * best.settings.step_count:
            break
    return best


def _iterate_checkpoints(
    cohort: Cohort, data: PooledRows, settings: CentralSettings, device: str
) -> Iterator[tuple[int, Model]]:
    """Yield the step number and the averaged model, at geometrically spaced steps and at the last."""
    tasks = {name: cohort.settings.tasks[name] for name in data.targets}
    features = torch.from_numpy(data.features).to(device)
    targets = torch.from_numpy(np.column_stack(list(data.targets.values()))).to(device)
    is_binary = torch.tensor([task.type == "binary" for task in tasks.values()], device=device)
    is_labelled, targets = ~targets.isnan(), targets.nan_to_num()
    task_weights = targets.new_tensor(list(data.subject_counts.values())) ** settings.task_weight_exponent
    label_weights = is_labelled * task_weights / is_labelled.sum(0)
    # Rows are drawn in proportion to their weight in the objective, which minimizes the gradient's variance.
    row_weights = label_weights.sum(1)
    torch.manual_seed(cohort.definition.seed)
    batches = torch.multinomial(
        row_weights.double(), settings.step_count * settings.batch_size, replacement=True
    )

    encoder = load_encoder(cohort.definition, device=device)
    # An encoder without a dropout setting of its own gets dropout on its input.
    input_dropout_rate = 0.0 if hasattr(encoder.module, "dropout_rate") else settings.dropout_rate
    encoder.module.dropout_rate = settings.dropout_rate
    values = torch.tensor(cohort.initial_model.encoder, device=device)
    heads = values.new_zeros(len(tasks), encoder.layout.head_size)
    heads[:, -1] = heads.new_tensor([fit_constant(data.targets[name], task) for name, task in tasks.items()])
    average_values, average_heads = values.clone(), heads.clone()
    groups = [
        {"params": [parameter], "weight_decay": settings.weight_decay * spec.is_quantized}
        for parameter, spec in zip(encoder.parameters.values(), encoder.layout.tensors, strict=True)
    ]
    groups.append({"params": [heads.requires_grad_()], "weight_decay": 0.0})
    checkpoint_step = _FIRST_CHECKPOINT_STEP
    with encoder.bind(values, torch.zeros_like(values)):
        optimizer = torch.optim.AdamW(groups, fused=True)
        for step, rows in enumerate(batches.split(settings.batch_size), 1):
            for group in optimizer.param_groups:
                group["lr"] = settings.learning_rate * min(step / _WARMUP_STEP_COUNT, 1)
            inputs = functional.dropout(features.index_select(0, rows).float(), input_dropout_rate)
            outputs = functional.linear(encoder.embed(inputs), heads[:, :-1], heads[:, -1])
            losses = torch.where(
                is_binary,
                functional.binary_cross_entropy_with_logits(outputs, targets[rows], reduction="none"),
                (outputs - targets[rows]) ** 2 / 2,
            )
            optimizer.zero_grad()
            (losses * label_weights[rows] / row_weights[rows, None]).sum(1).mean().backward()
            optimizer.step()
            averaging_weight = (_AVERAGING_EXPONENT + 1) / (_AVERAGING_EXPONENT + step)
            average_values.lerp_(values, averaging_weight)
            average_heads.lerp_(heads.detach(), averaging_weight)
            if step in (checkpoint_step, settings.step_count):
                checkpoint_step = round(step * _CHECKPOINT_GROWTH)
                head_values = dict(zip(tasks, average_heads.cpu().numpy().copy(), strict=True))
                yield step, Model(encoder=average_values.cpu().numpy().copy(), heads=head_values)
