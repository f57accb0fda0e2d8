"""The Gaussian prior of a head, through which related tasks lend it strength. See journal/lending.md.

Its covariance is isotropic, plus one rank along the base version's head of each lender. A lender that the
administrator has declared as related also moves the mean, and narrows the isotropic part. A measured
affinity does neither, because it is the correlation with this very head, and would confirm itself.
"""

from dataclasses import dataclass

import torch
from torch import Tensor

from mtfed.aggregation.affinity import get_declared_affinity, select_lending_tasks
from mtfed.aggregation.weights import estimate_event_counts
from mtfed.codec import Model
from mtfed.protocol.learning import TrainingDirective

VARIANCE_FLOOR = 1e-4
"""This fraction of the embeddings' mean square is added to their variance, which is 0 for identical rows."""

_OUTPUT_VARIANCE = 0.8
"""The prior variance of the output of a head without lenders."""
_LENDER_VARIANCE = 1.0
"""The prior variance of the output along a lender with affinity 1."""
_MINIMUM_OUTPUT_VARIANCE = 0.01
"""It bounds the factor that scales a nearly constant lender's output to variance 1."""
_MAXIMUM_VARIANCE_REDUCTION = 0.9
"""A declared lender with affinity 1 removes this fraction of the isotropic variance."""


@dataclass(frozen=True)
class Prior:
    mean: Tensor
    precision: Tensor
    """It is per label, so each site adds it to the Hessian of its mean loss."""
    embedding_variance: Tensor
    """The mean over the dimensions, which makes the prior independent of the encoder's scale."""


def create_prior(task: str, base: Model, directive: TrainingDirective, embeddings: Tensor) -> Prior:
    """Return the prior of the weights of `task`, in float64."""
    size = embeddings.shape[1]
    variance = (
        embeddings.var(0, correction=0).mean() + VARIANCE_FLOOR * embeddings.square().mean()
    ).double() + 1e-12
    mean = torch.zeros(size, dtype=torch.float64)
    covariance = torch.eye(size, dtype=torch.float64) * _OUTPUT_VARIANCE / (size * variance)
    event_counts = estimate_event_counts(
        directive.tasks, directive.total_label_counts, directive.squared_errors
    )
    lenders = select_lending_tasks(task, directive.affinity, event_counts)
    lenders = tuple(name for name in lenders if name in base.heads)
    if lenders and (strength := directive.training.lending_strength):
        directions = torch.stack([torch.tensor(base.heads[name][:-1]) for name in lenders])
        output_variances = (embeddings @ directions.T).var(0, correction=0)
        directions /= (output_variances + _MINIMUM_OUTPUT_VARIANCE).sqrt()[:, None]
        directions = directions.double()
        affinities = mean.new_tensor([directive.affinity[task][name] for name in lenders]).clamp(-1, 1)
        # The fourth power gives most of the variance to the most related lenders.
        shares, explained_fraction = affinities**4 / (affinities**4).sum(), affinities.square().max()
        is_declared = [get_declared_affinity(directive.tasks, task, name) is not None for name in lenders]
        declared_affinities = min(strength, 1) * mean.new_tensor(is_declared) * affinities
        mean = (shares * declared_affinities) @ directions
        covariance *= 1 - _MAXIMUM_VARIANCE_REDUCTION * declared_affinities.square().max()
        covariance += strength * _LENDER_VARIANCE * explained_fraction * (directions.T * shares) @ directions
    label_count = max(directive.total_label_counts.get(task, 0), 1)
    return Prior(mean, torch.linalg.inv(covariance) / label_count, variance)
