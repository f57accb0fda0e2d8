"""Conditions that need an operator. They are logged, and shown by `mtfed status` and the dashboard."""

import enum
import logging
from collections.abc import Iterable

_logger = logging.getLogger(__name__)


class AlertKind(enum.StrEnum):
    AGGREGATE_MISMATCH = "aggregate_mismatch"
    KEY_HOLDER = "key_holder"
    LOST_BLOB = "lost_blob"
    MISSING_FILES = "missing_files"
    CERTIFICATE = "certificate"
    AUTHORITY = "authority"
    DUPLICATE_REPLICA = "duplicate_replica"
    METADATA_STORE = "metadata_store"
    DISK_SPACE = "disk_space"
    OVERLOAD = "overload"
    PARTIAL_SUMS = "partial_sums"
    ROUND = "round"


class Alerts:
    """The latest message of each kind that is active."""

    def __init__(self) -> None:
        self.messages: dict[AlertKind, str] = {}
        self.task_messages: dict[str, str] = {}
        """The alerts on validation metrics, by task. Every replica derives the same ones."""
        self.site_messages: dict[str, str] = {}
        """The alerts about sites, by the text before their colon. Only the leader has them."""

    def set_site_alerts(self, messages: Iterable[str]) -> None:
        by_subject = {message.partition(": ")[0]: message for message in messages}
        for subject in by_subject.keys() - self.site_messages.keys():
            _logger.error(by_subject[subject], extra={"alert": "sites"})
        self.site_messages = by_subject

    def set_task_alerts(self, messages: dict[str, str]) -> None:
        """Replace all task alerts. Their figures change in every round, so only new tasks are logged."""
        for task in messages.keys() - self.task_messages.keys():
            _logger.error(messages[task], extra={"alert": "task_validation"})
        self.task_messages = messages

    def update_alert(self, kind: AlertKind, message: str | None) -> None:
        """Set the alert, or clear it if `message` is None."""
        if message is None:
            self.messages.pop(kind, None)
        elif self.messages.get(kind) != message:
            _logger.error(message, extra={"alert": kind})
            self.messages[kind] = message
