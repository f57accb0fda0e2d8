"""The learner's state, which each manifest passes to the next plan. It is not part of the model hash."""

import functools
import math
from collections.abc import Mapping, Sequence
from typing import Any, Final, Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from mtfed.learning.legacy import convert_state
from mtfed.protocol.base import (
    Count,
    Finite,
    Fraction,
    Name,
    NonNegative,
    Positive,
    PositiveCount,
    Struct,
    decode,
    encode,
)
from mtfed.protocol.errors import FormatError
from mtfed.protocol.finishing import FinishingState, PathState
from mtfed.protocol.label_checks import LabelReference
from mtfed.protocol.learning import CycleReason, TaskState
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.outputs import (
    OutputName,
    get_output_index,
    get_task_name,
    group_outputs,
    list_output_names,
)
from mtfed.protocol.validation import BestVersion, PairedGain, ValidationSummary

STATE_VERSION: Final = 2
_MAXIMUM_WITHHELD_FRACTION = 0.2
"""No single round has this fraction of a cycle's `rate_sum`. The first one often trains only the heads."""


Outcome = Literal["promoted", "discarded", "incomplete"]
"""A challenger is `incomplete` if it is discarded because one of its heads lacks the quorum."""


class CappedCount(Struct, frozen=True, kw_only=True):
    """A task's cap on a site's label count, and the sum of its sites' capped counts."""

    cap: PositiveCount
    total: PositiveCount


class Attempt(Struct, frozen=True, kw_only=True):
    """Consecutive cycles that were to train a task on labels which validation rounds had delivered."""

    count: PositiveCount
    label_count: Count
    """The delivered count when the last of them started."""


class Cycle(Struct, frozen=True, kw_only=True):
    """One rise and decay of the learning rate, and the rounds that follow it."""

    base_version: Count
    """The version on which the cycle's first training round trains."""
    peak_rate: Fraction
    reason: CycleReason
    phase: str = "training"
    """The `Phase.name` of the last round."""
    has_ended: bool = False
    """Whether that is the last phase, in which the model no longer changes."""
    is_restart: bool = False
    """Whether the cycle trains a challenger from the initial weights."""
    next_reason: CycleReason | None = None
    """That of the challenger that follows it at once: if it extends a first cycle whose rate had already
    fallen, is `incomplete` although other tasks needed it, or has trained on labels that are withheld."""
    retraining_count: Count = 0
    forgetting_count: Count = 0
    """The numbers of `admin retrain` and `admin revoke --forget` commands before the cycle started."""
    label_counts: dict[Name, Count]
    """Each trained task's total when the cycle started."""
    capped_counts: dict[Name, CappedCount] = {}
    """For each task that had a site above the cap then."""
    changed_tasks: tuple[Name, ...] = ()
    """The tasks that then had other data than the incumbent was trained on."""
    label_weights: dict[Name, Fraction] = {}
    """See `TrainingDirective`."""
    attempts: dict[Name, Attempt] = {}
    has_outdated_settings: bool = False
    """Whether a setting that affects only training rounds has changed after the last of them."""

    # The last round, for each task that met its quorum:
    registered_counts: dict[Name, Count] = {}
    """The label counts of its updates."""
    delivered_counts: dict[Name, Count] = {}
    """The same under `count_limits`."""
    revised_tasks: tuple[Name, ...] = ()
    unfitted_shares: dict[Name, dict[Name, Fraction]] = {}
    """By site with an update, the share of the subjects that a head with a `sites` mismatch lacks."""

    # The training rounds:
    trained_counts: dict[Name, NonNegative] = {}
    """The mean of `delivered_counts`, weighted by the rates."""
    fitted_counts: dict[Name, NonNegative] = {}
    """Their mean weighted by each round's share in the head, which is largest for the last rounds."""
    rate_sum: NonNegative = 0.0
    withheld_rate_sum: NonNegative = 0.0
    """The part of `rate_sum` from the masked rounds that released no delta of the encoder."""
    offline_sites: tuple[Name, ...] = ()
    """The members that were down and sent no update in any one of them."""
    slow_sites: tuple[Name, ...] = ()
    """The other members that missed all of them."""

    # The finishing rounds:
    finishing_round_count: Count = 0

    # The comparison:
    gains: dict[Name, PairedGain] = {}
    comparison_round_count: Count = 0
    early_comparison_count: Count = 0
    """The training rounds that have compared the models."""
    outcome: Outcome | None = None

    @property
    def trains_served_model(self) -> bool:
        """Whether a cycle without a challenger is unfinished: a first one, or one that was promoted early."""
        is_promoted_early = self.outcome == "promoted" and not self.comparison_round_count
        return not self.has_ended and (self.outcome is None or is_promoted_early)

    @property
    def withheld_fraction(self) -> float:
        return self.withheld_rate_sum / (self.rate_sum or 1)

    @property
    def is_encoder_incomplete(self) -> bool:
        """Whether the training has ended with too many withheld rounds for the encoder to have converged."""
        is_trained = self.has_ended or self.phase != "training"
        return is_trained and self.withheld_fraction > _MAXIMUM_WITHHELD_FRACTION


class HeadFit(Struct, frozen=True, kw_only=True):
    """What a head was fitted to. `mtfed.learning.fits` writes it, and derives the head's marks from it."""

    cycle_version: Count
    """The `Cycle.base_version` of its last training round."""
    definition: str | None = None
    """The `TaskSettings.definition` in its rounds of that cycle, or "mixed" if they had several."""
    rate_sum: NonNegative = 0.0
    """The part of that cycle's `rate_sum` that it has followed. The remainder is its lag."""
    encoder_version: Count | None = None
    """That of the encoder on which it was finished without a lag, if it was."""
    site_fractions: dict[Name, Fraction] = {}
    """For each site, the fraction of the finishing rounds' weight that its rounds have."""
    has_unlisted_sites: bool = False
    """Whether an earlier release wrote it, which listed only absent sites. The next plan lists the others."""


class TaskRecord(Struct, frozen=True, kw_only=True):
    """All state of one task. A round changes it only if the task has its quorum (P4)."""

    outputs: "tuple[TaskRecord, ...]" = ()
    """Those of a head with several outputs. The other fields then have their means, or the first one's."""
    head: TaskState = TaskState()
    squared_error: Positive | UnsetType = UNSET
    """The mean squared difference of the task's training head and its targets."""
    path: PathState | UnsetType = UNSET
    finishing: FinishingState | UnsetType = UNSET
    """Both may be those of an earlier cycle."""
    fit: HeadFit | None = None
    """One for all outputs."""

    def get_output(self, output: str) -> "TaskRecord":
        is_whole = output == get_task_name(output) or not self.outputs
        return self if is_whole else self.outputs[get_output_index(output)]


def _join_records(records: Sequence[TaskRecord], fit: HeadFit | None) -> TaskRecord:
    first, *others = records
    if not others:
        return first
    variance = math.fsum(record.head.output_variance for record in records) / len(records)
    return replace(
        first,
        outputs=tuple(records),
        fit=fit,
        head=replace(first.head, steps=(), output_variance=variance),
        squared_error=math.fsum(record.squared_error or 0 for record in records) / len(records) or UNSET,
    )


class Incumbent(Struct, frozen=True, kw_only=True):
    """The state of the served model while a challenger trains."""

    tasks: dict[Name, TaskRecord]
    affinity: dict[Name, dict[Name, Finite]]
    embedding_norm: Positive | UnsetType = UNSET
    encoder_version: Count = 0
    is_superseded: bool = False
    """Whether a migration has given only the challenger another specification. No site can then score the
    served model, and the challenger is never discarded."""


class LossCheck(Struct, frozen=True, kw_only=True):
    """The schedule of the checks in `mtfed.learning.drift`."""

    version: Count
    label_count: Count
    """The base version and the task's registered labels at the last check, or else at the cycle's end."""
    interval: PositiveCount = 1
    is_due: bool = False
    drifted_count: Count = 0
    """The consecutive checks that have found the loss far from the sites' baselines."""


class TaskValidation(Struct, frozen=True, kw_only=True):
    """A task's last report on a served model."""

    summary: ValidationSummary
    version: Count
    """The last version that it is known to describe."""
    is_current: bool = False
    """Whether the served model has not changed since, so that the sites need not report again."""
    reference: BestVersion | None = None
    """The last score of a completed model or, while that is clearly lower, the score that it fell from."""
    loss_check: LossCheck | None = None


class LearnerState(Struct, frozen=True, kw_only=True, dict=True):
    """The fields that `Incumbent` also has describe the challenger, if there is one."""

    format_version: Literal[2] = STATE_VERSION
    cycle: Cycle | None = None
    tasks: dict[Name, TaskRecord] = {}
    affinity: dict[Name, dict[Name, Finite]] = {}
    embedding_norm: Positive | UnsetType = UNSET
    """The mean over all sites' rows."""
    encoder_version: Count = 0
    """The version of the last training round of the encoder."""
    incumbent: Incumbent | None = None
    validations: dict[Name, TaskValidation] = {}
    missed_round_counts: dict[Name, PositiveCount] = {}
    """For each task that is below its quorum, the consecutive rounds in which it was."""
    step_factor: PositiveCount = 1
    """The multiple of `training.step_count` that the sites take. See `mtfed.learning.workload`."""
    incomplete_count: Count = 0
    """The consecutive challengers that were `incomplete`."""
    forgotten_count: Count = 0
    """The `Cycle.forgetting_count` that the served model satisfies."""
    first_influence_version: Count = 0
    """No update of an earlier version has affected the model, because of a `revoke --forget`."""
    confirmed_counts: dict[Name, Count] = {}
    """For each task, the most subjects that a training round's sum has had."""
    count_limits: dict[Name, dict[Name, PositiveCount]] = {}
    """By task and site: the subjects that the site's last sum had room for, if it registered more."""

    # `aggregation` writes these.
    label_references: dict[OutputName, LabelReference] = {}
    withholding_counts: dict[Name, PositiveCount] = {}
    """The sites that withheld each task in the last round."""
    overruled_cycles: dict[Name, Count] = {}
    """By task, the `Cycle.base_version` of the last cycle that has made its withholding sites resume."""
    removed_heads: dict[Name, Count] = {}
    """The `HeadRecord.changed_version` of each head whose task is no longer in the settings."""
    expected_rms: tuple[Positive, ...] | UnsetType = UNSET
    """See `UplinkCode`."""
    class_margins: dict[Name, bool] = {}
    """After a masked round, whether each task that had an update is in `Answer.robust_tasks`."""

    @property
    def served(self) -> "LearnerState | Incumbent":
        return self.incumbent or self

    @property
    def is_training(self) -> bool:
        """Whether the model of `tasks` is in its cycle's training or finishing rounds."""
        return self.cycle is not None and self.cycle.phase in ("training", "finishing")

    @property
    def is_migrating(self) -> bool:
        return self.incumbent is not None and self.incumbent.is_superseded

    @property
    def awaits_migrated_heads(self) -> bool:
        """Whether a migration's challenger is trained, but lacks a head or a quorum for its promotion.

        That wait has no timeout, unless the cycle also forgets a site.
        """
        cycle = self.cycle
        if cycle is None or cycle.next_reason or cycle.forgetting_count != self.forgotten_count:
            return False
        return self.is_migrating and cycle.outcome is None and cycle.comparison_round_count > 0

    @functools.cached_property
    def squared_errors(self) -> dict[str, float]:
        """By task, and by output."""
        records = dict(self.tasks)
        for task, record in self.tasks.items():
            records.update(zip(list_output_names(task, len(record.outputs)), record.outputs, strict=True))
        return {name: record.squared_error for name, record in records.items() if record.squared_error}

    def get_record(self, name: str) -> TaskRecord:
        """Return that of a task or of an output. The other accessors also take both."""
        return self.tasks.get(get_task_name(name), TaskRecord()).get_output(name)

    def get_served_record(self, name: str) -> TaskRecord:
        return self.served.tasks.get(get_task_name(name), TaskRecord()).get_output(name)

    def has_head(self, task: str) -> bool:
        """Return whether the task has met its quorum in a training round of the model that is trained."""
        return self.get_record(task).squared_error is not UNSET

    def get_task(self, task: str) -> TaskState:
        return self.get_record(task).head

    def get_path(self, task: str) -> PathState | None:
        """Return the state of the task's linear path, if the current cycle has trained one."""
        path = self.get_record(task).path
        return path if path and self.cycle and path.cycle_version == self.cycle.base_version else None

    def get_finishing(self, task: str) -> FinishingState | None:
        """Return the task's state after its finishing rounds of the current cycle, if it has had one."""
        state = self.get_record(task).finishing
        return state if state and self.cycle and state.cycle_version == self.cycle.base_version else None

    def is_finished(self, task: str) -> bool:
        return (state := self.get_finishing(task)) is not None and state.is_complete

    def replace_task_fields(self, name: str, values: Mapping[str, object]) -> "LearnerState":
        """Return a state in which the `TaskRecord` field `name` has `values`, which are by output."""
        records = {
            output: replace(self.get_record(output), **{name: value}) for output, value in values.items()
        }
        joined = {
            task: _join_records(parts, self.get_record(task).fit)
            for task, parts in group_outputs(records).items()
        }
        return replace(self, tasks=self.tasks | joined)

    def replace_fits(self, fits: Mapping[str, HeadFit]) -> "LearnerState":
        records = {task: replace(self.get_record(task), fit=fit) for task, fit in fits.items()}
        return replace(self, tasks=self.tasks | records)


def read_state(manifest: Manifest) -> LearnerState:
    """Return the state in a manifest of any release, or raise `FormatError`."""
    try:
        return msgspec.convert(convert_state(manifest), LearnerState)
    except msgspec.ValidationError as error:
        raise FormatError(f"invalid learning_state in version {manifest.version}: {error}") from error


def format_state(state: LearnerState) -> dict[str, Any]:
    """Return `state` as a `Manifest.learning_state`, which equals its decoded form."""
    document: dict[str, Any] = decode(encode(state), dict)
    return document
