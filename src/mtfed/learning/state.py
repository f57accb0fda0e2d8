"""The learner's state, which each manifest passes to the next plan. It is not part of the model hash."""

from collections.abc import Mapping
from typing import Any, Final, Literal

import msgspec
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from mtfed.learning.legacy_state import convert_unversioned_state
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
from mtfed.protocol.label_checks import LabelReference
from mtfed.protocol.learning import CycleReason, TaskState
from mtfed.protocol.manifest import Manifest
from mtfed.protocol.validation import TaskValidation

STATE_VERSION: Final = 1
_MAXIMUM_WITHHELD_FRACTION = 0.2
"""No single round has this fraction of a cycle's `rate_sum`. The first one often trains only the heads."""


class CappedCount(Struct, frozen=True, kw_only=True):
    """A task's cap on a site's label count, and the sum of its sites' capped counts."""

    cap: PositiveCount
    total: PositiveCount


class ReturnAttempt(Struct, frozen=True, kw_only=True):
    """Consecutive cycles that were to train a task on labels which validation rounds had delivered."""

    first_version: Count
    """The base version of the first of those cycles."""
    deadline_seconds: NonNegative
    """That of the rounds when the last one started."""
    site_ids: tuple[Name, ...]
    """The sites that delivered the task just before any of them."""
    untrained_sites: tuple[Name, ...]
    """Those of `site_ids` that have delivered it in no training round since."""
    offline_sites: tuple[Name, ...] = ()
    """Those of `site_ids` that were offline, or lacked the task, while they were `pending_sites`."""
    pending_sites: tuple[Name, ...] | UnsetType = UNSET
    """Those of `site_ids` that have delivered no validation round since the last cycle started."""
    retry_count: Count = 0
    """The number of those cycles that needed no site beyond the ones of the earlier cycles."""

    @property
    def unable_sites(self) -> set[str]:
        """The sites that seem to deliver in validation rounds only."""
        return set(self.untrained_sites).difference(self.offline_sites)


class Cycle(Struct, frozen=True, kw_only=True):
    """One rise and decay of the learning rate, and the rounds that follow it."""

    base_version: Count
    """The version on which the cycle's first round trains."""
    peak_rate: Fraction
    label_counts: dict[Name, Count]
    """Each trained task's total when the cycle started."""
    phase: str = "training"
    """The `Phase.name` of the last round."""
    shifted_round_count: Count = 0
    """The highest `TaskValidation.shifted_count`."""
    reason: CycleReason | UnsetType = UNSET
    has_ended: bool = False
    """Whether that is the last phase, in which the model no longer changes."""
    retraining_count: Count | UnsetType = UNSET
    """The number of `mtfed admin retrain` commands before the cycle started."""
    delivered_counts: dict[Name, Count] | UnsetType = UNSET
    """The label counts of the last round's updates, for each task that met its quorum."""
    trained_counts: dict[Name, NonNegative] | UnsetType = UNSET
    """The mean of those counts over the cycle's rounds, under `count_limits` and weighted by the rates."""
    fitted_counts: dict[Name, NonNegative] | UnsetType = UNSET
    """Their mean weighted by each round's share in the head, which is largest for the last rounds."""
    rate_sum: NonNegative | UnsetType = UNSET
    head_lags: dict[Name, NonNegative] | UnsetType = UNSET
    """For each head that has missed rounds of the cycle: the sum of their rates, less what its later steps
    have made up for. It is unset in a cycle of release 0.3.1 or earlier."""
    validations: dict[Name, TaskValidation] | UnsetType = UNSET
    """It is set after the cycle's end."""
    withheld_rate_sum: NonNegative | UnsetType = UNSET
    """The part of `rate_sum` from the masked rounds that released no delta of the encoder."""
    is_encoder_retry: bool | UnsetType = UNSET
    """Whether the cycle makes up for an incomplete one. If it is incomplete too, no other follows it."""
    return_attempts: dict[Name, ReturnAttempt] | UnsetType = UNSET
    """For each task whose sites had labels that the model lacked when the cycle started."""
    capped_counts: dict[Name, CappedCount] | UnsetType = UNSET
    """For each task that had a site above the cap in the cycle's first round."""

    @property
    def withheld_fraction(self) -> float:
        return (self.withheld_rate_sum or 0) / (self.rate_sum or 1)

    @property
    def is_encoder_incomplete(self) -> bool:
        """Whether the cycle has ended with too many withheld rounds for the encoder to have converged."""
        return bool(self.has_ended) and self.withheld_fraction > _MAXIMUM_WITHHELD_FRACTION


class TaskRecord(Struct, frozen=True, kw_only=True):
    """All state of one task. A round changes it only if the task has its quorum (P4)."""

    head: TaskState = TaskState()
    squared_error: Positive | UnsetType = UNSET
    """The mean squared difference of the task's training head and its targets."""


class LearnerState(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = STATE_VERSION
    cycle: Cycle | None = None
    tasks: dict[Name, TaskRecord] = {}
    affinity: dict[Name, dict[Name, Finite]] = {}
    embedding_norm: Positive | UnsetType = UNSET
    """The mean over all sites' rows."""
    confirmed_counts: dict[Name, Count] = {}
    """For each task, the most subjects that a training round's sum has had."""
    count_limits: dict[Name, dict[Name, PositiveCount]] = {}
    """By task and site: the subjects that the site's last sum had room for, if it registered more."""

    # `aggregation` writes these.
    label_references: dict[Name, LabelReference] = {}
    removed_heads: dict[Name, Count] = {}
    """The `HeadRecord.changed_version` of each head whose task is no longer in the settings."""
    expected_rms: tuple[Positive, ...] | UnsetType = UNSET
    """See `UplinkCode`."""
    class_margins: dict[Name, bool] = {}
    """After a masked round, whether each task that had an update is in `Answer.robust_tasks`."""

    @property
    def squared_errors(self) -> dict[str, float]:
        return {task: record.squared_error for task, record in self.tasks.items() if record.squared_error}

    def get_record(self, task: str) -> TaskRecord:
        return self.tasks.get(task, TaskRecord())

    def get_task(self, task: str) -> TaskState:
        return self.get_record(task).head

    def replace_task_fields(self, name: str, values: Mapping[str, object]) -> "LearnerState":
        """Return a state in which the `TaskRecord` field `name` has `values`, which are by task."""
        records = {task: replace(self.get_record(task), **{name: value}) for task, value in values.items()}
        return replace(self, tasks=self.tasks | records)


def read_state(manifest: Manifest) -> LearnerState:
    """Return the state in a manifest of any release, or raise `FormatError`."""
    document = manifest.learning_state
    try:
        return msgspec.convert(
            document if "format_version" in document else convert_unversioned_state(document), LearnerState
        )
    except msgspec.ValidationError as error:
        raise FormatError(f"invalid learning_state in version {manifest.version}: {error}") from error


def format_state(state: LearnerState) -> dict[str, Any]:
    """Return `state` as a `Manifest.learning_state`, which equals its decoded form."""
    document: dict[str, Any] = decode(encode(state), dict)
    return document
