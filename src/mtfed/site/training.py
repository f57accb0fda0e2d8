"""A site's data and trainer behind its policy. Every local failure leaves this module as a code."""

import contextlib
import logging
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

import msgspec
import numpy as np

from mtfed.codec import Model
from mtfed.data.dataset import SiteDataset, compute_fingerprint, load_site_dataset
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import DataMismatchError, MtfedError, StorageError
from mtfed.protocol.learning import TaskSettings, TrainingDirective
from mtfed.protocol.site_api import DeclineReason
from mtfed.site.configuration import SiteConfiguration
from mtfed.site.state import SiteState

if TYPE_CHECKING:
    from mtfed.model.training import TrainingResult

_logger = logging.getLogger(__name__)


class DeclineError(MtfedError):
    """The site cannot take part in a round. Only `reason` leaves the site: the message may name a patient."""

    def __init__(self, reason: DeclineReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


@contextlib.contextmanager
def translate_errors(reason: DeclineReason) -> Iterator[None]:
    """Raise `DeclineError` in place of any exception, including those of a custom encoder."""
    try:
        yield
    except DeclineError:
        raise
    except DataMismatchError as error:
        raise DeclineError(DeclineReason(error.reason), str(error)) from error
    except StorageError as error:
        raise DeclineError(DeclineReason.DISK_FULL, str(error)) from error
    except (MtfedError, OSError) as error:
        raise DeclineError(reason, str(error)) from error
    except Exception as error:
        _logger.exception("unexpected %s", reason)
        raise DeclineError(reason, f"{type(error).__name__}: {error}") from error


@dataclass(frozen=True)
class PermittedData:
    dataset: SiteDataset
    subject_counts: dict[str, int]
    """The number of labelled training subjects of each allowed task."""
    label_counts: dict[str, int]
    """Only the tasks that the policy admits."""
    secret_seed: bytes = field(repr=False)


def load_permitted_data(
    state: SiteState,
    configuration: SiteConfiguration,
    definition: Definition,
    tasks: Mapping[str, TaskSettings],
) -> PermittedData:
    """Load the features through the state directory's cache. Labels of other tasks are never read."""
    policy = configuration.policy
    dataset = load_site_dataset(
        configuration.data_directory,
        features=definition.features,
        tasks={name: task for name, task in tasks.items() if policy.allows_task(name)},
        cache_directory=state.cache_directory,
    )
    training = dataset.training
    subject_counts = {
        task: len(np.unique(training.subject_ids[~np.isnan(labels)]))
        for task, labels in training.labels.items()
    }
    label_counts = {
        task: count
        for task, count in training.get_label_counts().items()
        if subject_counts[task] >= policy.minimum_subject_count
    }
    return PermittedData(dataset, subject_counts, label_counts, state.load_secret_seed())


class SiteTrainer:
    """Trains under one configuration, on one state of the data. Its methods block."""

    def __init__(self, configuration: SiteConfiguration, definition: Definition, data: PermittedData) -> None:
        self.configuration = configuration
        self._label_counts = data.label_counts
        self._secret_seed = data.secret_seed if configuration.policy.minimum_subject_count else None
        with translate_errors(DeclineReason.POLICY):
            configuration.policy.check_encoder(definition)
        with translate_errors(DeclineReason.MODEL_MISMATCH):
            from mtfed.model.training import LocalTrainer  # Imports PyTorch.

            self._trainer = LocalTrainer(definition, data.dataset, device=configuration.resources.device)

    def train(
        self,
        base: Model,
        directive: TrainingDirective,
        *,
        anchors: Mapping[int, Model] = {},
        time_limit_seconds: float | None = None,
        report_progress: Callable[[], None] = lambda: None,
    ) -> "TrainingResult":
        """Train those tasks of `directive` that the policy admits."""
        import torch

        loss_weights = {
            task: weight for task, weight in directive.loss_weights.items() if task in self._label_counts
        }
        if not loss_weights:
            raise DeclineError(
                DeclineReason.POLICY,
                f"the policy and the data admit none of the assigned tasks {sorted(directive.loss_weights)}",
            )
        torch.set_num_threads(self.configuration.resources.thread_count)  # A setting of the calling thread.
        with translate_errors(DeclineReason.TRAINING_ERROR):
            return self._trainer.train(
                base,
                msgspec.structs.replace(directive, loss_weights=loss_weights),
                anchors=anchors,
                time_limit_seconds=time_limit_seconds,
                report_progress=report_progress,
                reports_metrics=self.configuration.policy.reports_metrics,
                minimum_subject_count=self.configuration.policy.minimum_subject_count,
                secret_seed=self._secret_seed,
            )


class TrainerCache:
    """Rebuilds the trainer when site.toml, the data files or the federation's tasks change."""

    def __init__(self, state: SiteState, definition: Definition) -> None:
        self.label_counts: dict[str, int] | None = None
        """None while the data cannot be read, in which case the registration stays as it is."""
        self._state = state
        self._definition = definition
        self._inputs: object = None
        self._result: SiteTrainer | DeclineError | None = None

    def get_trainer(self, tasks: Mapping[str, TaskSettings], *, retries_failure: bool) -> SiteTrainer:
        """Return the current trainer, or raise `DeclineError`. Blocks."""
        with translate_errors(DeclineReason.POLICY):
            configuration = self._state.read_configuration()
        with translate_errors(DeclineReason.DATA_ERROR):
            inputs = (configuration, compute_fingerprint(configuration.data_directory), tasks)
        # A mismatch persists until the inputs change, and finding it again would read every event.
        is_retriable = isinstance(self._result, DeclineError) and not isinstance(
            self._result.__cause__, DataMismatchError
        )
        if inputs != self._inputs or (retries_failure and is_retriable):
            self._inputs, self._result, self.label_counts = inputs, None, None
            try:
                with translate_errors(DeclineReason.DATA_ERROR):
                    data = load_permitted_data(self._state, configuration, self._definition, tasks)
                self.label_counts = data.label_counts
                self._result = SiteTrainer(configuration, self._definition, data)
            except DeclineError as error:
                self._result = error
        if isinstance(self._result, DeclineError):
            raise DeclineError(self._result.reason, str(self._result))
        assert self._result is not None
        return self._result
