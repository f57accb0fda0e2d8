"""Telling the operator, and by a flag the administrator, of heads that are miscalibrated at this site."""

import logging
from collections.abc import Mapping

from msgspec.structs import replace

from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.site_api import DeclineReason, Miscalibration, Phase, RegisterTasksRequest
from mtfed.site.activity import ActivityRecorder
from mtfed.site.compute import run_computation
from mtfed.site.rounds.admission import Admission
from mtfed.site.rounds.progress import PhaseTracker
from mtfed.site.rounds.training import DeclineError, SiteTrainer, translate_errors
from mtfed.site.versions.store import LoadedModel

CHECK_INTERVAL = 10
"""In versions. All sites check at the same ones, and not before the heads have had this many to learn."""

_logger = logging.getLogger(__name__)


class CalibrationMonitor:
    def __init__(self, recorder: ActivityRecorder, progress: PhaseTracker) -> None:
        self._recorder = recorder
        self._progress = progress
        self._interval_index = 0
        self._admission: Admission | None = None
        """It identifies the data and the policy of the last check."""
        self._flags: dict[str, Miscalibration] = {}

    def create_registration(self, admission: Admission) -> RegisterTasksRequest:
        """Add the flags, unless they were set for other data or under another policy."""
        flags = self._flags if admission is self._admission else {}
        return replace(admission.registration, miscalibrated_tasks=flags)

    async def check_version(
        self, trainer: SiteTrainer, tasks: Mapping[str, TaskSettings], loaded: LoadedModel
    ) -> None:
        """Check `loaded` if that is due. A failure is logged, and does not affect the site's training."""
        interval_index, admission = loaded.version // CHECK_INTERVAL, trainer.data.admission
        if interval_index == 0 or (interval_index == self._interval_index and admission is self._admission):
            return
        self._interval_index, self._admission, self._flags = interval_index, admission, {}
        self._progress.enter_phase(Phase.LOADING, f"the calibration check of version {loaded.version}")
        try:
            with translate_errors(DeclineReason.TRAINING_ERROR):
                explanations, self._flags = await run_computation(
                    lambda: self._find_miscalibrated_tasks(trainer, tasks, loaded)
                )
        except DeclineError as error:
            _logger.warning("cannot check the calibration of version %d: %s", loaded.version, error)
        else:
            self._recorder.set_miscalibrated_tasks(explanations)
        self._progress.enter_phase(Phase.CONNECTING, "the coordinator")

    def _find_miscalibrated_tasks(
        self, trainer: SiteTrainer, tasks: Mapping[str, TaskSettings], loaded: LoadedModel
    ) -> tuple[dict[str, str], dict[str, Miscalibration]]:
        """Return the explanations, which stay at the site, and the flags that its policy lets it send."""
        from mtfed.model.encoders.encoder import load_encoder
        from mtfed.model.inference.calibration_check import compare_means  # Imports PyTorch.
        from mtfed.model.inference.recalibration import select_trained_heads
        from mtfed.model.losses import create_task_loss
        from mtfed.model.noise import derive_key

        policy, data = trainer.configuration.policy, trainer.data
        encoder = load_encoder(trainer.definition, device=trainer.configuration.resources.device)
        explanations, flags = {}, {}
        for name in select_trained_heads(loaded.model, data.dataset):
            task = tasks[name]
            comparison = compare_means(
                encoder,
                loaded.model,
                name,
                create_task_loss(task),
                data.dataset,
                report_progress=self._progress.report_progress,
            )
            # With a known limit, a coordinator could find the exact label sum by varying the head's bias.
            margin = int.from_bytes(derive_key(data.secret_seed, "calibration margin", name)) / 2**256
            if not comparison.is_miscalibrated(margin=margin):
                continue
            predicted, observed = comparison.mean_prediction, comparison.mean_label
            if task.type == "regression":
                predicted, observed = task.mean + task.std * predicted, task.mean + task.std * observed
            explanations[name] = (
                f"version {loaded.version} predicts a mean of {predicted:.3g} for this site's subjects, "
                f"whose mean label is {observed:.3g}. Check the label's definition, and use "
                "`mtfed site export` without --shared, which corrects the mean"
            )
            has_enough_subjects = comparison.minority_subject_count >= policy.minimum_subject_count
            if policy.reports_metrics and policy.privacy_budget is None and has_enough_subjects:
                flags[name] = Miscalibration.TOO_HIGH if predicted > observed else Miscalibration.TOO_LOW
        return explanations, flags
