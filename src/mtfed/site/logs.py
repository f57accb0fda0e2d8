"""The log of a process that has patient data. The type of an error decides whether its text is logged."""

import logging
import sys
import traceback
import warnings

from mtfed.protocol.errors import describe_without_data
from mtfed.runtime.logs import configure_logging

_logger = logging.getLogger(__name__)


def configure_local_logging() -> None:
    """Like `configure_logging`. It also takes over warnings and uncaught errors."""
    configure_logging()
    logging.getLogger().handlers[0].addFilter(_remove_error_texts)
    warnings.showwarning = _log_warning
    sys.excepthook = lambda _, error, __: _logger.critical("unexpected error", exc_info=error)


def _remove_error_texts(record: logging.LogRecord) -> bool:
    if isinstance(record.args, tuple):
        record.args = tuple(
            describe_without_data(item) if isinstance(item, BaseException) else item for item in record.args
        )
    if record.name == "asyncio":  # The further lines have the `repr` of a task's exception.
        record.msg, record.args = record.getMessage().partition("\n")[0], ()
    if record.exc_info and (error := record.exc_info[1]):
        record.exc_info, record.exc_text = None, _format_traceback(error, set())
    return True


def _format_traceback(error: BaseException, visited_ids: set[int]) -> str:
    if id(error) in visited_ids:
        return ""
    visited_ids.add(id(error))
    members = error.exceptions if isinstance(error, BaseExceptionGroup) else ()
    lines = [
        *(_format_traceback(item, visited_ids) for item in (error.__cause__, *members) if item),
        *traceback.format_tb(error.__traceback__),
    ]
    return f"{''.join(lines)}{describe_without_data(error)}\n"


def _log_warning(
    message: object,
    category: type[Warning],
    filename: str,
    lineno: int,
    file: object = None,
    line: object = None,
) -> None:
    _logger.warning("%s at %s:%d, whose text may quote patient data", category.__name__, filename, lineno)
