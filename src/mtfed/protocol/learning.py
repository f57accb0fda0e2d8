"""The settings and per-round values of the learning algorithm."""

import enum
from itertools import pairwise
from typing import Annotated, Literal

from msgspec import UNSET, Meta, UnsetType

from mtfed.protocol.base import Count, Finite, Fraction, Name, NonNegative, Positive, PositiveCount, Struct
from mtfed.protocol.finishing import FinishingState, PathState
from mtfed.protocol.label_checks import LabelCheck
from mtfed.protocol.outputs import OutputName
from mtfed.protocol.validation import ValidationScope

Factor = Annotated[float, Meta(ge=1, le=1e9)]
ExtraFields = dict[Name, dict[Name, Annotated[int, Meta(ge=1, le=10**7)]]]
"""By task and field: the lengths of the vectors that a round adds to the task's statistics."""
Correlation = Annotated[float, Meta(ge=-1, le=1)]
Horizon = Annotated[float, Meta(ge=0.01, le=10_000)]
EVENT_TIME_BIN_COUNT = 8
RISK_STRATUM_COUNT = 8
_WEIGHT_COUNT = (RISK_STRATUM_COUNT + 1) * (EVENT_TIME_BIN_COUNT + 1)
SurvivorWeights = Annotated[tuple[Fraction, ...], Meta(min_length=_WEIGHT_COUNT, max_length=_WEIGHT_COUNT)]
"""See `mtfed.tasks.censoring`."""

MAXIMUM_BATCH_FACTOR = 8
"""The largest batch is this multiple of `batch_size`."""
_NARROW_LABEL_FACTOR = 1.4


class TaskSettings(Struct, frozen=True, kw_only=True):
    type: Literal["binary", "regression", "multiclass", "ordinal", "time_to_event"]
    quorum: PositiveCount | None = None
    """It overrides the default head quorum."""
    mean: Finite = 0.0
    std: Positive = 1.0
    """Regression labels are scaled by `mean` and `std`."""
    unit: Annotated[str, Meta(pattern=r"\A[^\x00-\x1f\x7f]+\Z", max_length=64)] | UnsetType = UNSET
    """The unit of `mean` and `std`. A site whose labels state another unit does not train the task."""
    related: dict[Name, Correlation] = {}
    """The expected correlation of this task's risk with other tasks' risks. It is the affinity's prior."""
    definition: Annotated[str, Meta(max_length=4096)] | UnsetType = UNSET
    """A key of `Settings.definitions`. In federation.toml, it may be the path of a definition's file."""
    classes: Annotated[tuple[Name, ...], Meta(min_length=3, max_length=32)] | UnsetType = UNSET
    """Those of a multiclass or an ordinal task. A label is an index into them."""
    horizons_days: Annotated[tuple[Horizon, ...], Meta(min_length=1, max_length=16)] | UnsetType = UNSET
    """The times after the prediction by which a time_to_event task predicts the risk."""

    def __post_init__(self) -> None:
        for key, types in (("classes", ("multiclass", "ordinal")), ("horizons_days", ("time_to_event",))):
            if (getattr(self, key) is UNSET) == (self.type in types):
                raise ValueError(
                    f"a {self.type} task {'needs' if self.type in types else 'cannot have'} `{key}`"
                )
        if self.classes and len(set(self.classes)) < len(self.classes):
            raise ValueError(f"`classes` must be distinct, but are {list(self.classes)}")
        if self.horizons_days and any(later < 1.001 * days for days, later in pairwise(self.horizons_days)):
            raise ValueError(f"`horizons_days` must increase, but are {list(self.horizons_days)}")

    def list_forbidden_changes(self, new: "TaskSettings") -> list[str]:
        """Return the keys that `new` changes, although they fix the meaning of the task's trained head."""
        keys = ("type", "mean", "std", "classes", "horizons_days")
        return [key for key in keys if getattr(self, key) != getattr(new, key)]


class TrainingSettings(Struct, frozen=True, kw_only=True):
    step_count: Count = 10
    batch_size: PositiveCount = 32
    """The smallest batch. A site with more rows takes batches of up to 8 times this size."""
    learning_rate: Positive = 4e-3
    """The size of a local step, which each tensor scales by its initial magnitude."""
    head_learning_rate: Annotated[float, Meta(gt=0, le=1.5)] = 0.5
    """The training heads' local step, relative to their curvature."""
    dropout_rate: Annotated[float, Meta(ge=0, le=0.9)] = 0.04
    """It applies to the input of a built-in encoder's MLP."""
    lending_strength: Annotated[float, Meta(ge=0, le=100)] = 1.0
    """It scales the influence of related heads on a head's prior. 0 turns lending off."""
    anchor_strength: NonNegative = 1.0
    """It scales the loss that keeps a stale head's outputs. 0 turns stale protection off."""
    encoder_noise: NonNegative | UnsetType = UNSET
    """It scales the noise in the encoder's delta. Unset means 1, and keeps earlier records' encoding.
    0 gains a small federation about 0.002 in the mean score, and exposes a rare task's positives. See
    journal/white-noise.md. A value below 1 needs each site's `allows_reduced_encoder_noise`."""

    @property
    def reduced_noise_factor(self) -> float:
        """The factor on the plan's noise variances at a site that consents to `encoder_noise`."""
        return 1.0 if self.encoder_noise is UNSET else min(self.encoder_noise, 1.0)


class AggregationSettings(Struct, frozen=True, kw_only=True):
    task_weight_exponent: Fraction = 0.55
    """A task's weight in the encoder is proportional to its label count to this power."""
    count_cap_factor: Factor = 10.0
    """A site's label count is capped at no more than this multiple of the task's median."""
    clip_factor: Factor = 3.0
    """A site scales down a delta that is above this multiple of the largest norm of a correct one."""
    learning_rate: Annotated[float, Meta(gt=0, le=100)] = 1.0
    """It multiplies the encoder's step."""
    momentum: Fraction = 0.9
    weight_decay: Fraction = 0.016
    """It scales the fraction of each of the encoder's matrices that a round removes."""
    unquantized_decay_ratio: Fraction = 0.3
    """The decay of the training heads' weights, relative to that of the encoder."""
    whitening_gain: Annotated[float, Meta(gt=0, le=100)] = 2.0
    """It multiplies the norm of each matrix's whitened step."""

    # The files and records of release 0.1.0 have these keys. They have no effect.
    initial_task_weight_exponent: float | UnsetType = UNSET
    normalizes_gradients: bool | UnsetType = UNSET
    scales_batch_size: bool | UnsetType = UNSET
    annealing_version: int | UnsetType = UNSET
    minimum_rate_fraction: float | UnsetType = UNSET
    whitening_version: int | UnsetType = UNSET


class Attendance(Struct, frozen=True, kw_only=True):
    """A head's last training round or, with an `absence_error`, the last one before that absence."""

    delivered_fraction: Fraction
    squared_error: Positive
    bias_error: Finite
    absence_error: Finite = 0.0
    """The error that the bias keeps on the remaining sites. Both are in units of the output."""


class EventTimes(Struct, frozen=True, kw_only=True):
    """When the events of a time-to-event output happen within its interval."""

    cycle_version: Count
    round_count: PositiveCount
    sums: tuple[Finite, ...]
    """The mean over that many rounds of the cycle. Empty unless a later round adds to it."""
    survivor_weights: SurvivorWeights


class TaskState(Struct, frozen=True, kw_only=True):
    """What one head's next step needs from its earlier ones. It changes only while the head is fresh."""

    row_ratio: NonNegative = 0.0
    """The labelled rows per subject, over all sites. It is 0 until it is measured."""
    steps: tuple[bytes, ...] = ()
    """The directions of the last steps of the weights, newest first, as int8 values."""
    label_variance: NonNegative = 0.0
    """The squared error in the head's first rounds, before it can have memorized any label."""
    output_mean: Finite = 0.0
    output_variance: NonNegative = 0.0
    """Both are over the training rows."""
    warmup_round_count: Count = 0
    """The number of further rounds in which the head follows its training head."""
    unit_factor: Factor | UnsetType = UNSET
    """It widens the bound on a subject's term, so that few subjects are clipped. Unset means 1."""
    label_mean: Finite | UnsetType = UNSET
    label_deviation: Positive | UnsetType = UNSET
    """Those of a regression's targets, if `mtfed.learning.label_scale` has measured them."""
    attendance: Attendance | UnsetType = UNSET
    event_times: EventTimes | UnsetType = UNSET
    budget_gain: Fraction | UnsetType = UNSET
    """See `mtfed.learning.budget_weights`. In a training round, it applies to all of the head's terms."""

    @property
    def label_unit(self) -> float:
        """The factor on each constant that assumes targets with a deviation of about 1."""
        return min(_NARROW_LABEL_FACTOR * (self.label_deviation or 1), 1.0)


class TrainingDirective(Struct, frozen=True, kw_only=True):
    """The coordinator's input to one site's local training in one round."""

    training: TrainingSettings
    tasks: dict[Name, TaskSettings]
    """It has every task of the federation."""
    loss_weights: dict[Name, NonNegative]
    """The weight in the encoder's loss of each task that this site is to train."""
    noise_site_counts: dict[Name, PositiveCount]
    """The number of sites among which each of those tasks' noise is divided."""
    budget_only_tasks: tuple[Name, ...] = ()
    """See `RoundPlan`."""
    budget_share: Fraction = 1.0
    """The round's share of what remains of a privacy budget that is to last until the cycle's end."""
    encoder_noise_variances: dict[Name, NonNegative] = {}
    """The scale of the encoder's noise: a variance per subject, relative to its error limit's square."""
    label_weights: dict[Name, Fraction] = {}
    """The label's weight in a target of the local steps. The incumbent's prediction has the rest."""
    capped_counts: dict[Name, PositiveCount] = {}
    """The counts that weigh the site's delta, where the cap has lowered them."""
    batch_size_limit: PositiveCount | None = None
    """The most rows of a local step, including those that the subject minimum adds."""
    sample_fractions: dict[Name, Fraction] = {}
    """The factor on the size limits of a task's head sample and validation rows. The default is 1."""
    extra_fields: ExtraFields = {}
    label_checks: dict[OutputName, LabelCheck] = {}
    """It also has the tasks that the site withholds."""
    squared_errors: dict[OutputName, Positive] = {}
    task_states: dict[OutputName, TaskState] = {}
    survivor_weights: dict[OutputName, SurvivorWeights] = {}
    path_states: dict[OutputName, PathState] = {}
    """For the tasks whose linear path the round trains."""
    finishing_states: dict[OutputName, FinishingState] = {}
    """For the tasks that the round finishes."""
    embedding_norm: Positive = 1.0
    validation_scopes: dict[Name, ValidationScope] = {}
    """The default is the whole report."""
    cycle_version: Count = 0
    """The base version of the cycle, which identifies a site's `Baseline`."""
    checks_revisions: bool = False
    comparison_bounds: dict[Name, Positive] = {}
    """For each task that the round compares, the bound of a subject's difference."""
    shares_validation_noise: bool = False
    """It would protect no site in a round without masks."""
    is_last_round_unread: bool = False
    """See `RoundPlan`."""

    def get_task_state(self, task: str) -> TaskState:
        return self.task_states.get(task, TaskState())


class CycleReason(enum.StrEnum):
    """Why a training cycle started."""

    START = "start"
    REQUEST = "request"
    MIGRATION = "migration"
    NEW_TASK = "new_task"
    GROWTH = "growth"
    RETURN = "return"
    """A task's or the encoder's sites are back, after they missed the end or much of the last cycle."""
    SHIFT = "shift"
    """The labels or the features of subjects that the last cycle trained on were revised."""
    WITHHOLDING = "withholding"
    """The last cycle trained on labels that their site has withheld since."""
    FORGET = "forget"
    SETTINGS = "settings"
    """The settings of training, aggregation or the codec have changed since the last training round."""
