"""What one round at a site is computed from."""

import math
from collections.abc import Callable, Iterable, Mapping, MutableMapping
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, TypeVar, cast

from mtfed.codec import Model
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.model.encoders.encoder import Encoder
from mtfed.model.noise import derive_key
from mtfed.model.training.sampling import RowSampler
from mtfed.model.training.training_features import TrainingFeatures
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.definition import Subspace
from mtfed.protocol.learning import TrainingDirective
from mtfed.protocol.masking import MAXIMUM_CLASS_COUNT
from mtfed.protocol.validation import Baseline
from mtfed.tasks.statistics import TaskStatistics
from mtfed.tasks.task_type import Labels
from mtfed.updates.encoding import TrainingResult
from mtfed.updates.field_limits import FieldLimits

_Result = TypeVar("_Result")


@dataclass(frozen=True, kw_only=True)
class LocalRound:
    """The inputs of one round at a site, besides its data and its policy."""

    round_number: int
    base: Model
    """The model that the cycle trains: the base version's challenger, or else its own."""
    incumbent: Model | None = None
    """The base version's model, if it has a challenger."""
    base_model_hash: str
    directive: TrainingDirective
    subspace: Subspace | None
    """None in a validation round."""
    has_paired_noise: bool = True
    """Whether the noise is independent of the model and the data, so that two simulations can share it."""
    is_masked: bool = False
    """Whether the update leaves under masks that the site has checked, which lifts the class minimum."""
    anchors: Iterable[Mapping[str, Model]] = ()
    """For each stale task, the version whose outputs the site keeps. Only one item is in memory at a time."""
    baselines: MutableMapping[str, Baseline] = field(default_factory=dict)
    """The site's only state between rounds. The trainer updates it."""
    noise_limit: float = math.inf
    """The largest RMS of the noise in the encoder's delta, in step scales."""
    deadline: float = math.inf
    """After this `time.monotonic`, no step starts unless the subject minimum needs it."""
    assigned_seconds: float = math.inf
    """The assignment's remaining time. Unlike `deadline`, it does not depend on the site's data."""
    report_progress: Callable[[], None] = lambda: None
    """It is called after every batch."""
    send_delta: Callable[[TrainingResult], None] | None = None
    """A large site calls it after its local steps, if the tasks' terms can wait. They are still zeros."""
    send_paths: Callable[[TrainingResult], None] | None = None
    """It is called before the local steps, with the linear paths' sums, except those of their residuals."""

    @property
    def served(self) -> Model:
        return self.incumbent or self.base

    def derive_noise_key(self, key: bytes, *values: bytes) -> bytes:
        """Return the key of the noise for `values`, which include its scale.

        A site can answer a round twice, after a policy edit or from a copy. Equal noise would cancel in the
        difference of unequal values, and unequal noises on equal values could be averaged.
        """
        return key if self.has_paired_noise else derive_key(key, "values", *values)


@dataclass(frozen=True, kw_only=True)
class RoundContext:
    """A round's inputs with the site's data and policy. The parts of the round fill in `statistics`."""

    inputs: LocalRound
    encoder: Encoder
    dataset: SiteDataset
    initial_training: Dataset
    """`dataset.training` without the directive's `survivor_weights`, so only the site's data changes it."""
    interval_labels: Mapping[str, Labels]
    """See `OutputSplitter.list_interval_labels`."""
    task_validation_counts: Mapping[str, int]
    """`OutputSplitter.count_task_subjects` of the validation subjects."""
    validation_counts: Mapping[str, int]
    """The subjects with a label in `dataset.validation`."""
    sampler: RowSampler
    features: TrainingFeatures
    """In these two, one subject affects the others. A `SubjectSum` takes its rows from `subject_rows`."""
    secret_seed: bytes = field(repr=False)
    minimum_subject_count: int
    reports_metrics: bool
    has_budget: bool
    statistics: Mapping[str, TaskStatistics]
    """For each task of the directive's `loss_weights`."""
    cached_results: dict[object, Any] = field(repr=False)
    """They last as long as the trainer and its data."""
    field_limits: FieldLimits = field(default_factory=dict)
    """Each part states those of its fields."""

    def compute_once(self, function: Callable[..., _Result], *arguments: object) -> _Result:
        """Return `function(dataset.training, *arguments)`, which is too slow to repeat in each round."""
        key = function, hash_bytes(encode(arguments))
        if key not in self.cached_results:
            self.cached_results[key] = function(self.dataset.training, *arguments)
        return cast(_Result, self.cached_results[key])

    @property
    def directive(self) -> TrainingDirective:
        return self.inputs.directive

    @cached_property
    def key(self) -> bytes:
        """The round's secret key. It determines the drawn rows and the noise."""
        round_number = str(self.inputs.round_number)
        if self.has_budget:
            return derive_key(self.secret_seed, "private training", round_number)
        # The hash would make two simulations that differ in one bit, as on two CPUs, draw different noise.
        if self.inputs.has_paired_noise:
            return derive_key(self.secret_seed, "training", round_number, "")
        model_hash = self.inputs.base_model_hash
        if self.inputs.is_masked or self.directive.shares_validation_noise:
            return derive_key(self.secret_seed, "training", round_number, model_hash)
        # The coordinator reads this update, and could average those of a round that it refuses and repeats.
        return derive_key(self.secret_seed, "unmasked", model_hash, encode(self.directive.finishing_states))

    @property
    def class_minimum(self) -> int:
        """The minimum subject count that the site applies by itself."""
        return 0 if self.inputs.is_masked else self.minimum_subject_count

    @property
    def sample_minimum(self) -> int:
        """The subjects of each class in a sample, which cover the count that the key holders get."""
        return max(self.minimum_subject_count, MAXIMUM_CLASS_COUNT)
