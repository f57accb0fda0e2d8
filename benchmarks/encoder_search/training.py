"""Pooled training of a candidate on all tasks together, with AdamW and no early stopping."""

import torch
from torch.nn import functional

from benchmarks.encoder_search.candidates import CandidateModel

_BATCH_SIZE = 256
"""A step has this many rows with a stay's labels, and as many of all rows."""


def score_candidate(cohort, candidate, *, seed, device):
    torch.manual_seed(seed)
    rows = cohort.splits["train"]
    features, future, labels = (
        torch.as_tensor(array, device=device) for array in (rows.features, rows.future, rows.labels)
    )
    is_binary, is_hourly = (
        torch.tensor(flags, device=device) for flags in (cohort.is_binary, cohort.is_hourly)
    )
    stay_rows = (~labels[:, ~is_hourly].isnan()).any(1).nonzero()[:, 0]
    means = labels.nanmean(0)
    weights = torch.where(is_binary, (0.15 / (means * (1 - means))).abs() ** (1 / 3), 2.0)
    weights *= torch.where(is_hourly, candidate.hourly_weight, 1.0)
    future_means = future[stay_rows].nanmean(0).nan_to_num()
    future_stds = (future[stay_rows] - future_means).square().nanmean(0).sqrt().nan_to_num(1).clamp(min=0.1)

    model = CandidateModel(candidate, code_count=features.shape[1], task_count=labels.shape[1]).to(device)
    model.biases.data = torch.where(is_binary, means.logit(), 0)
    decayed = [model.input_layer.weight, model.expansion.weight, model.projection.weight, model.heads]
    others = [tensor for tensor in model.parameters() if not any(tensor is other for other in decayed)]
    optimizer = torch.optim.AdamW(
        [{"params": decayed, "weight_decay": candidate.weight_decay}, {"params": others, "weight_decay": 0}],
        fused=True,
    )
    schedule = torch.optim.lr_scheduler.OneCycleLR(
        optimizer, candidate.learning_rate, candidate.step_count, pct_start=0.1, cycle_momentum=False
    )
    is_counted = torch.cat([~is_hourly.expand(_BATCH_SIZE, -1), is_hourly.expand(_BATCH_SIZE, -1)])
    for _ in range(candidate.step_count):
        stays, hours = (
            torch.randint(len(pool), (_BATCH_SIZE,), device=device) for pool in (stay_rows, labels)
        )
        indexes = torch.cat([stay_rows[stays], hours])
        outputs, embeddings = model(features[indexes])
        targets = labels[indexes].nan_to_num()
        losses = torch.where(
            is_binary, functional.softplus(outputs) - targets * outputs, (outputs - targets).square() / 2
        )
        loss = (losses.mean(0) * (is_counted & ~labels[indexes].isnan()) * weights).sum() / _BATCH_SIZE
        if candidate.forecast_weight:
            targets = ((future[indexes] - future_means) / future_stds).flatten(1).clamp(-5, 5)
            errors = (model.forecast(embeddings) - targets.nan_to_num()) * ~targets.isnan()
            loss = loss + candidate.forecast_weight * errors.square().mean()
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
        schedule.step()
    return {split: _score_split(cohort, split, model.eval(), device) for split in ("tuning", "held_out")}


@torch.no_grad()
def _score_split(cohort, split, model, device):
    batches = torch.as_tensor(cohort.splits[split].features).split(2048)
    outputs = torch.cat([model(batch.to(device))[0].mean(0) for batch in batches]).cpu().numpy()
    return {
        task: cohort.score_task(split, index, outputs[:, index]) for index, task in enumerate(cohort.tasks)
    }
