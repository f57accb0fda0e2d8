"""Structured logs: one JSON object per line on standard error."""

import logging
from typing import Any

from pythonjsonlogger.msgspec import MsgspecFormatter

from mtfed.runtime.text import escape_control_characters


class _LogFormatter(MsgspecFormatter):
    def jsonify_log_record(self, log_data: dict[str, Any]) -> str:
        entry = {"time": log_data["time"], **log_data, "level": log_data["level"].lower()}
        return escape_control_characters(super().jsonify_log_record(entry))


def configure_logging() -> None:
    """Write the fields that are passed as `extra` beside the time, level, logger and message."""
    handler = logging.StreamHandler()
    handler.setFormatter(
        _LogFormatter(
            "%(levelname)s %(name)s %(message)s",
            rename_fields={"levelname": "level", "name": "logger", "exc_info": "exception"},
            timestamp="time",
            json_default=str,
        )
    )
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
