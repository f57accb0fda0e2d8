"""Structured logs: one JSON object per line on standard error."""

import logging
from typing import Any

from pythonjsonlogger.msgspec import MsgspecFormatter

from mtfed.runtime.text import escape_control_characters


class _LogFormatter(MsgspecFormatter):
    def jsonify_log_record(self, log_data: dict[str, Any]) -> str:
        entry = {"time": log_data["time"], **log_data, "level": log_data["level"].lower()}
        return escape_control_characters(super().jsonify_log_record(entry))


def _is_relevant(record: logging.LogRecord) -> bool:
    """uvloop reports a TLS connection that closes during a write as fatal. Its request fails as usual."""
    error = record.exc_info[1] if record.exc_info else None
    return not (str(record.msg).startswith("Fatal error on SSL") and "the handler is closed" in str(error))


def configure_logging() -> None:
    """Write the fields that are passed as `extra` beside the time, level, logger and message."""
    handler = logging.StreamHandler()
    handler.addFilter(_is_relevant)
    handler.setFormatter(
        _LogFormatter(
            "%(levelname)s %(name)s %(message)s",
            rename_fields={"levelname": "level", "name": "logger", "exc_info": "exception"},
            timestamp="time",
            json_default=str,
        )
    )
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)
