"""The settings and per-round values of the learning algorithm."""

from typing import Annotated, Literal

from msgspec import Meta

from mtfed.protocol.base import Count, Finite, Fraction, Name, NonNegative, Positive, PositiveCount, Struct
from mtfed.protocol.validation import ValidationMetrics, ValidationReport

Factor = Annotated[float, Meta(ge=1, le=1e9)]


class TaskSettings(Struct, frozen=True, kw_only=True):
    type: Literal["binary", "regression"]
    quorum: PositiveCount | None = None
    """Overrides the default head quorum."""
    mean: Finite = 0.0
    std: Positive = 1.0
    """Regression labels are scaled by `mean` and `std`."""


class TrainingSettings(Struct, frozen=True, kw_only=True):
    step_count: Count = 10
    batch_size: PositiveCount = 32
    learning_rate: Positive = 4e-3
    """The encoder's Adam rate at up to 100,000 parameters. Larger encoders scale it down."""
    head_learning_rate: Annotated[float, Meta(gt=0, le=1.5)] = 0.5
    """The heads' step, relative to the inverse of the trace of their curvature."""
    dropout_rate: Annotated[float, Meta(ge=0, le=0.9)] = 0.04
    """Applies to the input of a built-in encoder's MLP. It is adjusted to the total label count."""
    lending_strength: Annotated[float, Meta(ge=0, le=100)] = 1.0
    """Scales the help that a head gets from related heads. 0 turns lending off."""
    anchor_strength: NonNegative = 1.0
    """Scales the loss that keeps a stale head's outputs. 0 turns stale protection off."""


class AggregationSettings(Struct, frozen=True, kw_only=True):
    """`mtfed.aggregation.schedule` adjusts the rates to the version and to the total label count."""

    task_weight_exponent: Fraction = 0.85
    """A task's weight in the encoder is proportional to its label count to this power."""
    initial_task_weight_exponent: Fraction = 0.6
    """Applies at first, and gives way to `task_weight_exponent` as the learning rate falls."""
    count_cap_factor: Factor = 10.0
    """A site's label count is capped at no more than this multiple of the task's median."""
    clip_factor: Factor = 3.0
    """A delta above this multiple of the round's median norm is scaled to the median. A reported gradient
    norm is clipped to this multiple."""
    normalizes_gradients: bool = True
    scales_batch_size: bool = True
    """Whether a site's batch size is in proportion to its weight, within limits."""
    learning_rate: Annotated[float, Meta(gt=0, le=100)] = 1.4
    """Multiplies the encoder's step."""
    momentum: Fraction = 0.9
    weight_decay: Fraction = 0.016
    """The fraction of the encoder's quantized tensors that is removed in a round."""
    unquantized_decay_ratio: Fraction = 0.3
    """The decay of unquantized matrices and of a fresh head's weights, relative to `weight_decay`."""
    annealing_version: PositiveCount = 20
    """After this version, the learning rate falls with the root of the version."""
    minimum_rate_fraction: Fraction = 0.1
    """The floor of that fall."""
    whitening_version: Count = 10
    """After this version, whitening fades with the square of the version. 0 turns whitening off."""
    whitening_gain: Annotated[float, Meta(gt=0, le=100)] = 2.0
    """Multiplies the norm of each matrix's whitened step."""


class TrainingDirective(Struct, frozen=True, kw_only=True):
    """The input of one site's local training in one round, besides the base version and its data."""

    seed: Count
    training: TrainingSettings
    tasks: dict[Name, TaskSettings]
    """Every task of the federation."""
    loss_weights: dict[Name, NonNegative]
    """The encoder's loss weight, `c_it * s_t`, for each task that this site is to train."""
    total_label_counts: dict[Name, Count]
    affinity: dict[Name, dict[Name, Finite]]
    anchor_versions: dict[Name, Count]
    """For each stale head, the last version at which it was fresh."""


class TaskReport(Struct, frozen=True, kw_only=True):
    """The task metadata that accompanies a head delta."""

    squared_gradient_norm: NonNegative
    """The mean squared norm of the task's gradient at the encoder output."""
    validation: ValidationReport | None = None
    """It is measured on the base version."""
    metrics: ValidationMetrics | None = None
    """Only sites of release 0.1.0 send this field. It is ignored."""
    correlations: dict[Name, Annotated[float, Meta(ge=-1, le=1)]] = {}
    """Of this head's output with each other head's, over the round's training rows."""


class LearningState(Struct, frozen=True, kw_only=True):
    """Derived scalars that a manifest passes to the next plan. They are not part of the model hash."""

    loss_scales: dict[Name, Positive] = {}
    affinity: dict[Name, dict[Name, Finite]] = {}
