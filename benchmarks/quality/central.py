"""The two neural baselines without federation: pooled training and local-only training."""

import contextlib
from collections.abc import Iterator, Sequence

import numpy as np
import torch
from torch.nn import functional

from benchmarks.quality.cohort import Cohort, Scores
from benchmarks.quality.pooling import PooledRows, pool_datasets
from benchmarks.quality.scoring import fit_constant
from mtfed.codec import Model
from mtfed.data.dataset import Dataset
from mtfed.model.encoders.encoder import load_encoder
from mtfed.protocol.base import Struct

_WARMUP_FRACTION = 0.03


class CentralSettings(Struct, frozen=True, kw_only=True):
    """AdamW with a linear warm-up and a linear decay to zero."""

    step_count: int = 1600
    batch_size: int = 256
    learning_rate: float = 5e-3
    weight_decay: float = 0.4
    task_weight_exponent: float = 0.9
    """A task's weight is its number of labelled subjects to this power."""
    dropout_rate: float = 0.1


LOCAL_SETTINGS = CentralSettings(step_count=300, batch_size=64, learning_rate=3e-3, weight_decay=2)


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
    return train_on_rows(cohort, pool_datasets(datasets, cohort.settings.tasks), settings)


def train_on_rows(
    cohort: Cohort, data: PooledRows, settings: CentralSettings, *, device: str = "cpu"
) -> Model:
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
    groups = [
        {"params": [parameter], "weight_decay": settings.weight_decay * spec.is_quantized}
        for parameter, spec in zip(encoder.parameters.values(), encoder.layout.tensors, strict=True)
    ]
    groups.append({"params": [heads.requires_grad_()], "weight_decay": 0.0})
    with _reduce_matmul_precision(), encoder.bind_parameters(values, torch.zeros_like(values)):
        optimizer = torch.optim.AdamW(groups, fused=True)
        for step, rows in enumerate(batches.split(settings.batch_size)):
            progress = (step + 0.5) / settings.step_count
            for group in optimizer.param_groups:
                group["lr"] = settings.learning_rate * min(progress / _WARMUP_FRACTION, 1 - progress)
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
    return Model(
        encoder=values.cpu().numpy(), heads=dict(zip(tasks, heads.detach().cpu().numpy(), strict=True))
    )


@contextlib.contextmanager
def _reduce_matmul_precision() -> Iterator[None]:
    """Let float32 matrix products use bfloat16 internally, on hardware where that is faster."""
    precision = torch.get_float32_matmul_precision()
    torch.set_float32_matmul_precision("medium")
    try:
        yield
    finally:
        torch.set_float32_matmul_precision(precision)
