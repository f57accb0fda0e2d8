"""A site's part in one round: train, encode, store, upload, or else decline."""

import functools
import secrets
import time
from typing import TYPE_CHECKING
from weakref import WeakKeyDictionary

from msgspec.structs import replace

from mtfed.protocol import site_api
from mtfed.protocol.base import Digest, NonNegative, PositiveCount, decode, hash_bytes
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.rounds import Assignment, Update
from mtfed.protocol.site_api import DeclineReason, DeclineRequest, OutcomeRequest, Phase
from mtfed.runtime.failpoints import Failpoint, reach_failpoint
from mtfed.site.activity import ActivityRecorder
from mtfed.site.client import SiteClient
from mtfed.site.compute import run_computation
from mtfed.site.configuration import Policy
from mtfed.site.erasures import write_unless_erased
from mtfed.site.privacy_ledger import LedgerFile
from mtfed.site.records import UpdateRecord
from mtfed.site.rounds.baselines import StoredBaselines
from mtfed.site.rounds.declines import DeclineError, translate_errors
from mtfed.site.rounds.early_upload import EarlyUpload
from mtfed.site.rounds.permission import check_policy_is_current
from mtfed.site.rounds.progress import PhaseTracker
from mtfed.site.rounds.training import SiteTrainer, WithheldTaskError
from mtfed.site.rounds.upload import upload_update
from mtfed.site.state import SiteState, StateFile, StateVersion, read_recomputable_file
from mtfed.site.versions.store import VersionStore
from mtfed.tasks.statistics import describe_scalars
from mtfed.updates.encoding import TrainingResult, get_update_size
from mtfed.updates.segments import UpdateCodec

if TYPE_CHECKING:
    from mtfed.site.rounds.evaluation import SiteEvaluator

_TRAINING_FRACTION, _EVALUATION_END_FRACTION = 0.5, 0.9
"""In a round with an evaluation, the local steps and the scoring end after these parts of the time limit."""
_ROUND_CLOSED_CODES = (ErrorCode.LATE, ErrorCode.CONFLICT, ErrorCode.NOT_MEMBER)
_UPDATE_REFUSED_CODES = (ErrorCode.INVALID_UPDATE, ErrorCode.TOO_LARGE, ErrorCode.DIGEST_MISMATCH)
_CHARGED_CONFLICT_COUNTS = (1, 64, 512)
"""A new release follows this many conflicts on one model. After each, two copies would drain the budget."""


class PendingUpdate(StateFile, frozen=True, kw_only=True):
    """Durable before the first piece leaves, so that a restarted site sends the same bytes."""

    format_version: StateVersion = 3
    epoch: PositiveCount
    round_number: PositiveCount
    policy: Policy
    """The update is not sent if the policy has changed since it was made."""
    digest: str
    payload: bytes
    claim_id: Digest | None = None
    """The `BudgetSpending.ledger_hash` of an update that spends a privacy budget."""
    release_cost: NonNegative = 0.0


class Participation:
    def __init__(
        self,
        state: SiteState,
        client: SiteClient,
        store: VersionStore,
        recorder: ActivityRecorder,
        progress: PhaseTracker,
        ledger_file: LedgerFile,
        *,
        has_paired_noise: bool,
    ) -> None:
        self._has_paired_noise = has_paired_noise
        self._ledger_file = ledger_file
        self._claim_id = secrets.token_hex(32)
        self._conflict_round: int | None = None
        """The last round in which a copy of the site may have taken the charge of this process's release."""
        self._conflict_count = 0
        """Since the last round that was read, or that had an update of the copy."""
        self._state = state
        self._client = client
        self._store = store
        self._recorder = recorder
        self._progress = progress
        self._evaluators: WeakKeyDictionary[SiteTrainer, SiteEvaluator] = WeakKeyDictionary()
        self.last_decline: DeclineError | None = None
        """The answer to the last assignment, if the site declined it."""
        self.acknowledged_round = 0

    async def resume_upload(self, epoch: int) -> int:
        """Finish the upload that a crash or an error interrupted. Return its round number, or 0."""
        pending = read_recomputable_file(self._state.pending_update_path, PendingUpdate)
        if pending is None:
            return 0
        if pending.epoch != epoch or hash_bytes(pending.payload) != pending.digest:
            self._state.pending_update_path.unlink()
            return 0
        self._enter_upload_phase(pending.round_number)
        return pending.round_number if await self._upload_update(pending, offset=None) else 0

    async def answer_assignment(
        self, assignment: Assignment, trainer: SiteTrainer, *, deadline: float
    ) -> bool:
        """Answer `assignment`, whose base version the store holds. `deadline` is a monotonic time.

        Return False if the policy or the label check's verdict has changed, so that it needs another answer.
        """
        self.last_decline = None
        self._progress.closed_round = assignment.round_number - 1
        reach_failpoint(Failpoint.SITE_ASSIGNED, assignment.round_number)
        try:
            return await self._train_and_upload(assignment, trainer, deadline)
        except DeclineError as error:
            await self.decline_round(assignment.epoch, assignment.round_number, error)
            return True

    async def decline_round(self, epoch: int, round_number: int, error: DeclineError) -> None:
        self.last_decline = type(error)(error.reason, str(error))  # A traceback would retain the tensors.
        self._recorder.record_round(epoch, round_number, "declined", error)
        try:
            await self._client.call_endpoint(
                site_api.DECLINE, DeclineRequest(round_number=round_number, reason=error.reason)
            )
        except RequestError as refusal:
            if refusal.code not in _ROUND_CLOSED_CODES:
                raise

    async def _train_and_upload(self, assignment: Assignment, trainer: SiteTrainer, deadline: float) -> bool:
        loaded = self._store.loaded
        assert loaded is not None
        layout = self._store.definition.apply_specification(loaded.model.in_force.specification).layout
        codec = UpdateCodec.from_assignment(layout, assignment)
        update_size = get_update_size(codec, assignment.task_shares)
        path_size = sum(spec.early_size for spec in codec.list_segments(assignment.task_shares))
        stored = read_recomputable_file(self._state.baselines_path, StoredBaselines) or StoredBaselines()
        baselines = dict(stored.tasks)
        if await self._needs_new_release(assignment):
            # Reused sums would claim the same total again, which the copy holds even after it has stopped.
            directive = replace(assignment.directive, is_last_round_unread=False)
            assignment = replace(assignment, directive=directive)

        upload_seconds = self._client.link.get_best_seconds(update_size)
        early_upload = EarlyUpload(
            self._client,
            trainer,
            assignment,
            upload_seconds=upload_seconds,
            path_seconds=self._client.link.get_best_seconds(path_size),
            check_permission=functools.partial(
                check_policy_is_current, self._state, trainer.configuration.policy
            ),
        )

        def train_model() -> TrainingResult:
            start_time, is_evaluating = time.monotonic(), assignment.evaluated_version is not None
            limit_seconds = self._client.link.get_training_seconds(update_size, deadline - start_time)
            result = trainer.run_round(
                loaded.model,
                assignment,
                anchors=self._store.iterate_anchors(),
                baselines=baselines,
                has_paired_noise=self._has_paired_noise,
                time_limit_seconds=limit_seconds * (_TRAINING_FRACTION if is_evaluating else 1),
                send_delta=early_upload.send_delta if early_upload.is_enabled else None,
                send_paths=early_upload.send_paths if early_upload.starts_with_paths else None,
                report_progress=functools.partial(self._report_batch, assignment.round_number),
            )
            if is_evaluating:
                with translate_errors(DeclineReason.TRAINING_ERROR):
                    result = self._get_evaluator(trainer).add_counts(
                        result,
                        self._state,
                        trainer,
                        assignment,
                        deadline=start_time + _EVALUATION_END_FRACTION * limit_seconds,
                        report_progress=functools.partial(self._report_batch, assignment.round_number),
                    )
            self._report_batch(assignment.round_number)
            reach_failpoint(Failpoint.SITE_TRAINED, assignment.round_number)
            return result

        def store_update() -> PendingUpdate:
            with translate_errors(DeclineReason.TRAINING_ERROR):
                pending = self._store_update(assignment, trainer, result, early_upload.encode_result(result))
                # After the update, so that a round which a crash repeats gives the same bytes.
                if baselines != stored.tasks:
                    path, token = self._state.baselines_path, trainer.data.erasure_token
                    write_unless_erased(self._state, path, StoredBaselines(tasks=baselines), token)
                return pending

        subject = f"a training batch of round {assignment.round_number}"
        self._progress.enter_phase(Phase.TRAINING, subject, deadline=deadline)
        try:
            result = await run_computation(train_model)
        except WithheldTaskError:
            await early_upload.wait_for_offset()  # Otherwise this prefix could replace the next answer's.
            return False
        self._enter_upload_phase(assignment.round_number)
        pending = await run_computation(store_update)
        self._store.release_save()
        reach_failpoint(Failpoint.SITE_UPDATE_STORED, assignment.round_number)
        return await self._upload_update(pending, offset=await early_upload.wait_for_offset())

    def _get_evaluator(self, trainer: SiteTrainer) -> "SiteEvaluator":
        from mtfed.site.rounds.evaluation import SiteEvaluator  # Imports PyTorch.

        return self._evaluators.setdefault(trainer, SiteEvaluator())

    async def _needs_new_release(self, assignment: Assignment) -> bool:
        """Whether the last round's claim was lost to a copy that then delivered no update."""
        if not assignment.directive.is_last_round_unread:
            self._conflict_count = 0
        elif self._conflict_round == assignment.round_number - 1:
            request = OutcomeRequest(round_number=assignment.round_number - 1)
            if (await self._client.call_endpoint(site_api.GET_OUTCOME, request)).receipt is not None:
                self._conflict_count = 0
            return self._conflict_count in _CHARGED_CONFLICT_COUNTS
        return False

    def _enter_upload_phase(self, round_number: int) -> None:
        self._progress.enter_phase(Phase.UPLOADING, f"the upload of its update for round {round_number}")

    def _report_batch(self, round_number: int) -> None:
        """Called by the trainer after each batch. It ends the training once the update would be late."""
        self._progress.report_progress()
        if self._progress.closed_round >= round_number:
            raise DeclineError(DeclineReason.OUT_OF_TIME, f"round {round_number} closed during the training")

    def _store_update(
        self, assignment: Assignment, trainer: SiteTrainer, result: TrainingResult, payload: bytes
    ) -> PendingUpdate:
        update = decode(payload, Update)  # Nothing but a valid `Update` is uploaded.
        pending = PendingUpdate(
            epoch=assignment.epoch,
            round_number=assignment.round_number,
            policy=trainer.configuration.policy,
            digest=hash_bytes(payload),
            payload=payload,
            claim_id=self._claim_id if result.release_cost else None,
            release_cost=result.release_cost,
        )
        self._client.egress.log.append_record(
            UpdateRecord,
            is_durable=True,
            epoch=pending.epoch,
            round_number=pending.round_number,
            base_model_hash=update.base_model_hash,
            digest=pending.digest,
            size=len(payload),
            reports={task: describe_scalars(terms) for task, terms in result.tasks.items()},
        )
        self._state.write_file(self._state.pending_update_path, pending)
        return pending

    async def _upload_update(self, pending: PendingUpdate, *, offset: int | None) -> bool:
        """Return False if the update was dropped, because its policy no longer applies."""
        epoch, round_number = pending.epoch, pending.round_number
        spending = self._ledger_file.get_spending()
        try:
            receipt = await upload_update(
                self._client,
                round_number=round_number,
                payload=pending.payload,
                is_resumed=offset is None,
                prefix_size=offset or 0,
                budget_spending=spending and replace(spending, ledger_hash=pending.claim_id),
                release_cost=pending.release_cost,
                check_permission=functools.partial(check_policy_is_current, self._state, pending.policy),
            )
        except DeclineError:
            return False
        except RequestError as error:
            if error.code == ErrorCode.CONFLICT and pending.claim_id:
                self._conflict_count += self._conflict_round != round_number
                self._conflict_round = round_number
            if error.code in _UPDATE_REFUSED_CODES:
                await self.decline_round(
                    epoch, round_number, DeclineError(DeclineReason.UPDATE_REFUSED, str(error))
                )
            elif error.code in _ROUND_CLOSED_CODES:
                self._recorder.record_round(epoch, round_number, "refused", f"{error.code}: {error}")
            else:
                raise
        else:
            reach_failpoint(Failpoint.SITE_RECEIPT_RECEIVED, round_number)
            self.acknowledged_round = round_number
            self._recorder.record_round(epoch, round_number, "acknowledged", f"{receipt.size} bytes")
        self._state.pending_update_path.unlink(missing_ok=True)
        return True
