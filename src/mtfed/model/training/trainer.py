"""One site's work in one round, with or without a privacy budget."""

import dataclasses
import functools
from collections.abc import Collection, Mapping
from typing import Any

import numpy as np

from mtfed.codec.subspace import reduce_layout
from mtfed.data.dataset import SiteDataset
from mtfed.model.encoders.encoder import Encoder, load_encoder, seed_generators
from mtfed.model.training.budget_release import BudgetRelease
from mtfed.model.training.comparison_terms import compute_comparison_sums
from mtfed.model.training.event_time_terms import compute_event_time_sums
from mtfed.model.training.field_limits import limit_other_fields, limit_subject_sum
from mtfed.model.training.held_out_sums import compute_finishing_sums, compute_path_sums
from mtfed.model.training.label_scale_terms import compute_label_scale_sums
from mtfed.model.training.local_round import LocalRound, RoundContext
from mtfed.model.training.local_steps import train_locally
from mtfed.model.training.path_terms import compile_path_kernel
from mtfed.model.training.revisions import add_revision_flags, update_baselines
from mtfed.model.training.sampling import RowSampler, compute_head_subject_limit
from mtfed.model.training.subject_sums import SubjectSum, SumFunction, store_sum
from mtfed.model.training.training_features import TrainingFeatures
from mtfed.model.training.validation import add_validation_statistics, limit_subjects
from mtfed.protocol.definition import Definition, Subspace
from mtfed.tasks.statistics import create_statistics
from mtfed.tasks.task_type import Labels
from mtfed.updates.encoding import TrainingResult, create_untrained_result

SUM_FUNCTIONS: list[SumFunction] = [
    compute_label_scale_sums,
    compute_event_time_sums,
    compute_path_sums,
    compute_finishing_sums,
    compute_comparison_sums,
]
"""See `mtfed.model.training.subject_sums`."""


class LocalTrainer:
    """Trains on one site's data. Between rounds it keeps no copy of the model.

    `secret_seed` and the round determine the rows that it draws and its noise, so the coordinator knows
    neither. Whatever the directive, each class of each task trains on `minimum_subject_count` subjects and
    on as many as the site can state to the key holders, or on all that it has. A minimum of 0 turns every
    other protection of subjects off. Without `reports_metrics`, the validation terms are zeros.

    With a `budget`, all that derives from the data passes through its one release of each round.
    """

    def __init__(
        self,
        definition: Definition,
        dataset: SiteDataset,
        *,
        secret_seed: bytes,
        minimum_subject_count: int,
        reports_metrics: bool = True,
        budget: BudgetRelease | None = None,
        interval_labels: Mapping[str, Labels] = {},
        task_subject_counts: Mapping[str, int] = {},
        task_validation_counts: Mapping[str, int] = {},
        device: str = "auto",
    ) -> None:
        self._encoder = load_encoder(definition, device=device)
        if budget is None:
            self._encoder.controls.compile_kernels(self._encoder.device)
            compile_path_kernel()
        self._initial_training, self._interval_labels = dataset.training, interval_labels
        self._task_subject_counts, self._task_validation_counts = task_subject_counts, task_validation_counts
        self._secret_seed = secret_seed
        self._minimum_subject_count = minimum_subject_count
        self._reports_metrics = reports_metrics
        self._budget = budget
        self.set_dataset(dataset)

    def set_dataset(self, dataset: SiteDataset) -> None:
        """Train on `dataset`, which differs from the initial one only in the censored rows that count."""
        self._dataset = dataclasses.replace(dataset, validation=limit_subjects(dataset.validation))
        self._validation_counts = {
            name: self._dataset.validation.count_subjects(~np.isnan(labels))
            for name, labels in self._dataset.validation.labels.items()
        }
        self._cached_results: dict[object, Any] = {}
        self._sampler = RowSampler(
            dataset.training,
            compute_head_subject_limit(self._encoder.layout.parameter_count),
            self._task_subject_counts,
        )
        self._features = TrainingFeatures(self._encoder, dataset.training, self._minimum_subject_count)
        if self._budget is not None:
            self._budget.current_counts.count_subjects(dataset.training)

    @property
    def encoder(self) -> Encoder:
        return self._encoder

    def train_round(self, inputs: LocalRound) -> TrainingResult:
        """Train the tasks of the directive's `loss_weights`, all of which must have labels here."""
        context = self._create_context(inputs)
        result = self._compute_result(context)
        for name in context.statistics:
            limit_other_fields(context, name)
        return dataclasses.replace(result, field_limits=context.field_limits)

    def _compute_result(self, context: RoundContext) -> TrainingResult:
        encoder, inputs = self._encoder, context.inputs
        with encoder.report_batches(inputs.report_progress):
            if self._budget is not None:
                with encoder.isolate_rows():
                    return self._budget.release_round(context, _compute_sums(context))
            generator = np.random.default_rng(int.from_bytes(context.key))
            with seed_generators(int(generator.integers(2**63)), encoder.device), encoder.use_fast_kernels():
                if inputs.subspace is None:
                    _add_sums_and_reports(context)
                    return create_untrained_result(context.statistics)
                sent_fields = _send_path_sums(context, inputs.subspace)
                add_other_terms = functools.partial(_add_sums_and_reports, sent_fields=sent_fields)
                return train_locally(context, inputs.subspace, generator, add_other_terms=add_other_terms)

    def _create_context(self, inputs: LocalRound) -> RoundContext:
        head_size = None if inputs.subspace is None else self._encoder.layout.head_size
        return RoundContext(
            inputs=inputs,
            encoder=self._encoder,
            dataset=self._dataset,
            initial_training=self._initial_training,
            interval_labels=self._interval_labels,
            task_validation_counts=self._task_validation_counts,
            validation_counts=self._validation_counts,
            sampler=self._sampler,
            features=self._features,
            secret_seed=self._secret_seed,
            minimum_subject_count=self._minimum_subject_count,
            reports_metrics=self._reports_metrics,
            has_budget=self._budget is not None,
            cached_results=self._cached_results,
            statistics={
                name: create_statistics(head_size, inputs.directive.extra_fields.get(name, {}))
                for name in inputs.directive.loss_weights
            },
        )


def _send_path_sums(context: RoundContext, subspace: Subspace) -> set[tuple[str, str]]:
    """Use the uplink during the local steps. Return the task and the field of each sum that is stored."""
    if context.inputs.send_paths is None or context.class_minimum:
        return set()
    items = list(compute_path_sums(context, includes_residuals=False))
    for item in items:
        _store_exact_sum(context, item)
    size = reduce_layout(context.encoder.layout, subspace).parameter_count
    context.inputs.send_paths(
        TrainingResult(
            tasks=context.statistics,
            coefficients=np.zeros(size, np.float32),
            step_scales=context.encoder.get_step_scales(subspace),
        )
    )
    return {(item.task, item.field) for item in items}


def _add_sums_and_reports(context: RoundContext, sent_fields: Collection[tuple[str, str]] = ()) -> None:
    has_residual = any(state.residual_annealing for state in context.directive.path_states.values())
    for item in _compute_sums(context, skips_paths=bool(sent_fields) and not has_residual):
        if (item.task, item.field) not in sent_fields:
            _store_exact_sum(context, item)
    if context.reports_metrics:
        update_baselines(context)
        add_validation_statistics(context)
        add_revision_flags(context)


def _store_exact_sum(context: RoundContext, item: SubjectSum) -> None:
    store_sum(context, item, item.sum_terms())
    limit_subject_sum(context, item)


def _compute_sums(context: RoundContext, *, skips_paths: bool = False) -> list[SubjectSum]:
    functions = (item for item in SUM_FUNCTIONS if not (skips_paths and item is compute_path_sums))
    return [item for compute_sums in functions for item in compute_sums(context)]
