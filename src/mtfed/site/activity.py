"""What the running site last did, kept for `mtfed site status` and the adaptation. No round depends on it."""

import contextlib
import logging
import re
import time
from collections.abc import Collection
from typing import Literal, Self

from msgspec import field
from msgspec.structs import replace

from mtfed.protocol.base import Struct
from mtfed.site.erasures import read_erasure_token
from mtfed.site.rounds.declines import DeclineError
from mtfed.site.state import SiteState, StateFile, StateVersion, encode_file, read_recomputable_file

UpdateResult = Literal["acknowledged", "declined", "refused"]

_ROUND_COUNT = 3
_ADVICE = "`mtfed site status` shows the cause, which may quote patient data"
_SUBJECT_PATTERN = re.compile(r"subject_id -?\d")
_REDACTED_TEXT = "the error named a patient, and `mtfed data remove` has deleted it; run `mtfed site check`"
_logger = logging.getLogger(__name__)


class RoundActivity(Struct, frozen=True, kw_only=True):
    epoch: int
    round_number: int
    result: UpdateResult
    detail: str
    unix_time: float


class SiteActivity(StateFile, frozen=True, kw_only=True):
    format_version: StateVersion = 3
    rounds: tuple[RoundActivity, ...] = ()
    """Newest first."""
    blocking_error: str | None = field(default=None, name="problem")
    """What currently keeps the site from taking part."""
    excluded_tasks: dict[str, str] = {}
    """Why the policy excludes each of these tasks."""
    masked_only_tasks: dict[str, str] = {}
    """Why the policy admits each of these tasks only to masked rounds."""
    wrong_labels: dict[str, str] = {}
    """Those of `excluded_tasks` whose labels are withheld or underivable. No head is adapted to them."""

    def redact_subjects(self) -> Self:
        """Replace each text that names a subject. The running site stores a persisting error again."""

        def redact_text(text: str) -> str:
            return _REDACTED_TEXT if _SUBJECT_PATTERN.search(text) else text

        return replace(
            self,
            rounds=tuple(replace(item, detail=redact_text(item.detail)) for item in self.rounds),
            blocking_error=self.blocking_error and redact_text(self.blocking_error),
            excluded_tasks={task: redact_text(text) for task, text in self.excluded_tasks.items()},
            wrong_labels={task: redact_text(text) for task, text in self.wrong_labels.items()},
        )


def read_activity(state: SiteState) -> SiteActivity:
    return read_recomputable_file(state.activity_path, SiteActivity) or SiteActivity()


def _describe_decline(error: DeclineError) -> str:
    return f"{error.reason}: {_ADVICE if error.may_quote_data else error}"


class ActivityRecorder:
    def __init__(self, state: SiteState) -> None:
        self._state, self._path = state, state.activity_path
        self._erasure_token = read_erasure_token(state)
        self._activity = read_activity(state)

    def record_round(
        self, epoch: int, round_number: int, result: UpdateResult, detail: str | DeclineError
    ) -> None:
        level = logging.INFO if result == "acknowledged" else logging.WARNING
        logged = detail
        if isinstance(detail, DeclineError):
            logged, detail = _describe_decline(detail), f"{detail.reason}: {detail}"
        _logger.log(
            level, "round %d %s: %s", round_number, result, logged, extra={"round_number": round_number}
        )
        entry = RoundActivity(
            epoch=epoch, round_number=round_number, result=result, detail=detail, unix_time=time.time()
        )
        earlier = [
            other
            for other in self._activity.rounds
            if (other.epoch, other.round_number) != (epoch, round_number)
        ]
        self._write_activity(replace(self._activity, rounds=(entry, *earlier)[:_ROUND_COUNT]))

    def set_blocking_error(self, error: str | DeclineError | None) -> None:
        if (blocking_error := None if error is None else str(error)) != self._activity.blocking_error:
            if error is not None:
                _logger.error("%s", _describe_decline(error) if isinstance(error, DeclineError) else error)
            self._write_activity(replace(self._activity, blocking_error=blocking_error))

    def set_excluded_tasks(
        self, explanations: dict[str, str], underivable_tasks: Collection[str] = ()
    ) -> None:
        """The explanation of one of `underivable_tasks` is the text of a `DataError`."""
        if explanations != self._activity.excluded_tasks:
            for task, explanation in explanations.items():
                _logger.warning(
                    "task %s is left out: %s", task, _ADVICE if task in underivable_tasks else explanation
                )
            self._write_activity(replace(self._activity, excluded_tasks=explanations))

    def set_wrong_labels(self, explanations: dict[str, str]) -> None:
        if explanations != self._activity.wrong_labels:
            self._write_activity(replace(self._activity, format_version=3, wrong_labels=explanations))

    def set_masked_only_tasks(self, explanations: dict[str, str]) -> None:
        if explanations != self._activity.masked_only_tasks:
            for task, explanation in explanations.items():
                _logger.info("task %s trains only in masked rounds: %s", task, explanation)
            self._write_activity(replace(self._activity, masked_only_tasks=explanations))

    def _write_activity(self, activity: SiteActivity) -> None:
        self._activity = activity
        temporary_path = self._path.with_suffix(".tmp")
        with contextlib.suppress(OSError):
            if (token := read_erasure_token(self._state)) != self._erasure_token:
                self._activity, self._erasure_token = activity.redact_subjects(), token
            temporary_path.touch(0o600)
            temporary_path.write_bytes(encode_file(self._activity))
            temporary_path.replace(self._path)
