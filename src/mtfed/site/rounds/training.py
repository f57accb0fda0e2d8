"""A site's trainer behind its policy. Every local failure leaves this module as a code."""

import functools
import logging
import math
import time
from collections.abc import Callable, Collection, Iterable, Mapping, MutableMapping, Sequence

import msgspec
import numpy as np

from mtfed.codec import Model
from mtfed.codec.outputs import split_model
from mtfed.data.dataset import compute_fingerprint
from mtfed.data.rules.selection import read_directory_rules
from mtfed.masking.envelopes import list_protected_tasks
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import DataMismatchError, MtfedError, VerificationError
from mtfed.protocol.learning import SurvivorWeights, TaskSettings
from mtfed.protocol.masking import MAXIMUM_CLASS_COUNT
from mtfed.protocol.rounds import Assignment
from mtfed.protocol.site_api import DeclineReason
from mtfed.protocol.validation import Baseline
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.data_access import create_read_policy
from mtfed.site.erasures import read_erasure_token
from mtfed.site.privacy_ledger import (
    LedgerFile,
    PrivacyLedger,
)
from mtfed.site.rounds.admission import Admission
from mtfed.site.rounds.bounds import OversizedStatisticError, bound_result, clip_deltas
from mtfed.site.rounds.declines import DeclineError, translate_errors
from mtfed.site.rounds.permitted_data import PermittedData, load_permitted_data
from mtfed.site.schema_history import record_accepted_mapping, record_schema
from mtfed.site.state import SiteState
from mtfed.site.versions.anchors import select_anchor_models
from mtfed.updates.encoding import TrainingResult, encode_update
from mtfed.updates.limits import compute_delta_limit

_MAXIMUM_OVERSIZED_COUNT = 2
"""After this many oversized results a trainer declines every round. Its fault also gives values in range."""

_logger = logging.getLogger(__name__)


class WithheldTaskError(MtfedError):
    """The result is discarded, and the round needs another `run_round`."""


class SiteTrainer:
    """Trains under one configuration, on one state of the data. Its methods block.

    A running site, `site dry-run` and the learning benchmarks all train through `run_round`.
    """

    def __init__(self, configuration: SiteConfiguration, definition: Definition, data: PermittedData) -> None:
        self.configuration = configuration
        self.definition = definition
        self.data = data
        self._is_encoder_checked = False
        self._repeated_round = 0
        """The last round that raised `WithheldTaskError`. Its labels are not checked a second time."""
        self._oversized_messages: list[str] = []
        self._split_inputs: tuple[Mapping[str, SurvivorWeights], str | None] = ({}, None)
        self._label_counts = data.label_counts
        self._subject_counts = data.label_counts | data.admission.noisy_counts
        with translate_errors(DeclineReason.POLICY):
            configuration.policy.check_encoder(definition)
        with translate_errors(DeclineReason.MODEL_MISMATCH):
            from mtfed.model.training.budget_release import BudgetRelease  # Imports PyTorch.
            from mtfed.model.training.outputs import OutputSplitter
            from mtfed.model.training.trainer import LocalTrainer
            from mtfed.site.rounds.label_check import LabelChecker

            self._splitter = OutputSplitter(data.tasks)
            dataset = self._splitter.split_dataset(data.dataset)
            budget = (
                None
                if data.ledger is None
                else BudgetRelease(
                    dataset.training,
                    subject_counts=self._splitter.repeat_values(data.admission.noisy_counts),
                    release_sums=lambda sums: self.label_checker.release_sums(sums),
                )
            )
            self._trainer = LocalTrainer(
                definition,
                dataset,
                secret_seed=data.secret_seed,
                minimum_subject_count=configuration.policy.minimum_subject_count,
                reports_metrics=configuration.policy.reports_metrics,
                budget=budget,
                interval_labels=self._splitter.list_interval_labels(data.dataset.training),
                task_subject_counts=self._splitter.count_task_subjects(data.dataset.training),
                task_validation_counts=self._splitter.count_task_subjects(data.dataset.validation),
                device=configuration.resources.device,
            )
            self.label_checker: LabelChecker = LabelChecker(
                self._trainer.encoder,
                dataset.training,
                configuration.policy,
                data.ledger,
                secret_seed=data.secret_seed,
            )

    def run_round(
        self,
        base: Model,
        assignment: Assignment,
        *,
        anchors: Iterable[Mapping[str, Model]] = (),
        baselines: MutableMapping[str, Baseline] | None = None,
        has_paired_noise: bool = True,
        time_limit_seconds: float = math.inf,
        report_progress: Callable[[], None] = lambda: None,
        send_delta: Callable[[TrainingResult], None] | None = None,
        send_paths: Callable[[TrainingResult], None] | None = None,
    ) -> TrainingResult:
        """Train those tasks of `assignment` that the policy admits.

        A result that leaves a hospital must not have `has_paired_noise`. `LocalRound` has the callbacks.
        With `send_delta` it can raise `WithheldTaskError`.
        """
        import torch

        from mtfed.model.encoders.encoder_checks import check_trained_encoder
        from mtfed.model.training.local_round import LocalRound
        from mtfed.model.training.optimizer import compute_largest_step_sum

        if len(self._oversized_messages) >= _MAXIMUM_OVERSIZED_COUNT:
            message = f"{self._oversized_messages[-1]}; check the installation, and restart the site"
            raise DeclineError(DeclineReason.UPDATE_REFUSED, message)
        torch.set_num_threads(self.configuration.resources.thread_count)  # A setting of the calling thread.
        output_assignment = msgspec.structs.replace(
            assignment, directive=self._splitter.split_directive(assignment.directive)
        )
        # The check runs the encoder but seldom withholds a task, so it can overlap the delta's upload.
        defers_check = send_delta is not None and self.label_checker.is_deferrable

        def check_labels() -> Collection[str]:
            tasks = self._splitter.repeat_values(self._label_counts)
            model = split_model(base.in_force)
            return self.label_checker.check_labels(model, output_assignment, tasks, report_progress)

        with translate_errors(DeclineReason.TRAINING_ERROR):
            self._apply_survivor_weights(base.trained, assignment, report_progress)
            is_repeated = self._repeated_round == assignment.round_number
            withheld_tasks = (
                (self.label_checker.withheld_tasks or ()) if defers_check or is_repeated else check_labels()
            )
        assigned_weights = {
            task: weight
            for task, weight in assignment.directive.loss_weights.items()
            if task not in withheld_tasks
        }
        if withheld_tasks and not assigned_weights:
            with translate_errors(DeclineReason.TRAINING_ERROR):
                self.label_checker.release_tables()
            message = f"the site withholds its assigned tasks {sorted(withheld_tasks)}"
            raise DeclineError(DeclineReason.CONTRADICTING_LABELS, message)
        protected_tasks = self.list_protected_tasks(assignment)
        masked_only_tasks = set(self.data.admission.masked_only_tasks)
        tasks = self._label_counts.keys() - (masked_only_tasks - protected_tasks)
        loss_weights = {task: assigned_weights[task] for task in sorted(assigned_weights.keys() & tasks)}
        if not loss_weights:
            raise DeclineError(
                DeclineReason.POLICY,
                f"the policy and the data admit none of the assigned tasks {sorted(assigned_weights)}",
            )
        if assignment.masking is not None:  # The key holders guard the encoder's sum only for pooled tasks.
            unpooled_tasks = masked_only_tasks.difference(assignment.masking.pooled_tasks)
            loss_weights |= dict.fromkeys(loss_weights.keys() & unpooled_tasks, 0.0)
        delta_limit = compute_delta_limit(assignment)

        def clip_result(result: TrainingResult) -> TrainingResult:
            """It must not refer to `inputs`: that cycle would retain `base` until a full collection."""
            step_sum = min(compute_largest_step_sum(assignment.directive.training), result.largest_step_sum)
            largest_rms = max(min(delta_limit, result.largest_noise_rms) + step_sum, delta_limit)
            return clip_deltas(
                self.definition.layout, assignment, result, self._subject_counts, largest_rms=largest_rms
            )

        inputs = LocalRound(
            round_number=assignment.round_number,
            base=base.trained,
            incumbent=base if base.in_force.challenger else None,
            base_model_hash=assignment.base_model_hash,
            has_paired_noise=has_paired_noise,
            subspace=assignment.code.subspace if assignment.code else None,
            is_masked=loss_weights.keys() <= protected_tasks,
            baselines={} if baselines is None else baselines,
            directive=msgspec.structs.replace(
                assignment.directive,
                loss_weights=loss_weights,
                encoder_noise_variances=self.configuration.policy.select_noise_variances(
                    assignment.directive
                ),
            ),
            anchors=map(functools.partial(select_anchor_models, base=base), anchors),
            noise_limit=delta_limit,
            deadline=time.monotonic() + time_limit_seconds,
            assigned_seconds=assignment.seconds_remaining or math.inf,
            report_progress=report_progress,
            send_delta=send_delta
            and (lambda result: send_delta(clip_result(self._splitter.join_result(result)))),
            send_paths=send_paths and (lambda result: send_paths(self._splitter.join_result(result))),
        )
        with translate_errors(DeclineReason.TRAINING_ERROR):
            if not self._is_encoder_checked:  # A stored federation can predate the check of `init`.
                check_trained_encoder(self.definition, base.in_force.encoder)
                self._is_encoder_checked = True
            result = self._trainer.train_round(self._splitter.split_round(inputs))
            if not (defers_check and loss_weights.keys() & check_labels()):
                self.label_checker.add_votes(output_assignment, result.tasks)
                return clip_result(self._splitter.join_result(result))
        self._repeated_round = assignment.round_number
        raise WithheldTaskError(f"round {assignment.round_number} has trained a task that is now withheld")

    def _apply_survivor_weights(
        self, model: Model, assignment: Assignment, report_progress: Callable[[], None]
    ) -> None:
        """Select the censored rows again for new weights, and for the model with which a cycle ends.

        The checks of drift compare that model's losses, so a restart must give them the same rows.
        """
        from mtfed.model.training.event_time_terms import score_censored_rows

        weights, encoder = assignment.directive.survivor_weights, self._trainer.encoder
        inputs = (
            weights,
            assignment.base_model_hash if weights and assignment.directive.checks_revisions else None,
        )
        if inputs == self._split_inputs:
            return
        minimum = max(self.configuration.policy.minimum_subject_count, MAXIMUM_CLASS_COUNT)
        has_budget = self.data.ledger is not None  # A test of the resulting counts would then be a release.
        with encoder.report_batches(report_progress):
            dataset = self._splitter.split_dataset(
                self.data.dataset,
                weights,
                minimum_survivor_count=0 if has_budget else minimum,
                score_rows=functools.partial(
                    score_censored_rows, encoder, model, self.data.tasks, has_budget=has_budget
                ),
            )
        self._trainer.set_dataset(dataset)
        self.label_checker.dataset, self._split_inputs = dataset.training, inputs

    def list_protected_tasks(self, assignment: Assignment) -> set[str]:
        """Return the tasks whose class minimum is left to the round's key holders."""
        terms = assignment.masking
        if terms is None or not self.configuration.policy.shares_class_minimum:
            return set()
        try:
            if terms.round_number != assignment.round_number:
                raise VerificationError(f"the terms are those of round {terms.round_number}")
            return list_protected_tasks(self.definition.federation_id, terms)
        except VerificationError as error:
            _logger.warning("applying the class minimum to round %d: %s", assignment.round_number, error)
            return set()

    def encode_result(
        self,
        assignment: Assignment,
        result: TrainingResult,
        *,
        site_id: str,
        mask_seeds: Sequence[bytes] = (),
        starts_with_paths: bool = False,
    ) -> bytes:
        """Return the update for a result of `run_round`."""
        classes = self.data.admission.classes
        counts = {task: count for task, count in classes.counts.items() if task in result.tasks}
        seed = hash_bytes(encode([self.data.secret_seed, "rounding", assignment.round_number]))
        with translate_errors(DeclineReason.TRAINING_ERROR):
            try:
                result = bound_result(self.definition.layout, assignment, result, self._subject_counts)
            except OversizedStatisticError as error:
                self._oversized_messages.append(str(error))
                raise DeclineError(DeclineReason.UPDATE_REFUSED, str(error)) from error
            return encode_update(
                self.definition.layout,
                assignment,
                result,
                site_id=site_id,
                classes=msgspec.structs.replace(classes, counts=counts),
                generator=np.random.default_rng(int(seed, 16)),
                mask_seeds=mask_seeds,
                starts_with_paths=starts_with_paths,
            )


class TrainerCache:
    """Rebuilds the trainer when site.toml, the rules, the data, the tasks or the definition change."""

    def __init__(self, state: SiteState, ledger_file: LedgerFile) -> None:
        self.admission: Admission | None = None
        """None while the data cannot be read, in which case the registration stays as it is."""
        self.policy = Policy()
        """The policy under which `admission` was decided."""
        self._ledger_file = ledger_file
        self._state = state
        self._inputs: object = None
        self._result: SiteTrainer | DeclineError | None = None

    def get_trainer(
        self, definition: Definition, tasks: Mapping[str, TaskSettings], *, retries_failure: bool
    ) -> SiteTrainer:
        """Return the current trainer, or raise `DeclineError`. Blocks."""
        with translate_errors(DeclineReason.POLICY):
            configuration = self._state.read_configuration()
            budget, file = configuration.policy.privacy_budget, self._ledger_file
            file.read_record().check_policy(configuration.policy)
            has_budget = (
                not budget or PrivacyLedger(budget, secret_seed=b"", file=file).count_remaining_rounds() > 0
            )
        with translate_errors(DeclineReason.DATA_ERROR):
            inputs = (
                configuration,
                has_budget,
                read_erasure_token(self._state),
                compute_fingerprint(configuration.data_directory, create_read_policy(configuration.policy)),
                # The proposals in the state directory follow from the data, and the load itself writes them.
                read_directory_rules(configuration.data_directory, self._state.rules_path).stated,
                definition,
                tasks,
            )
        # A mismatch persists until the inputs change, and finding it again would read every event.
        is_retriable = isinstance(self._result, DeclineError) and not isinstance(
            self._result.__cause__, DataMismatchError
        )
        if inputs != self._inputs or (retries_failure and is_retriable):
            self._inputs, self._result, self.admission = inputs, None, None
            record_schema(self._state, definition.features, tasks)
            try:
                with translate_errors(DeclineReason.DATA_ERROR):
                    data = load_permitted_data(
                        self._state, configuration, definition, tasks, ledger_file=self._ledger_file
                    )
                record_accepted_mapping(self._state, definition.features, data.dataset)
                self.admission, self.policy = data.admission, configuration.policy
                self._result = SiteTrainer(configuration, definition, data)
            except DeclineError as error:
                self._result = error
        if isinstance(self._result, DeclineError):
            raise DeclineError(self._result.reason, str(self._result))
        assert self._result is not None
        self._result.data.check_has_task()
        return self._result
