"""Turning every local failure into a `DeclineReason`, which is all that the coordinator learns of it."""

import contextlib
import logging
from collections.abc import Iterator
from typing import get_args

from polars.exceptions import PanicException

from mtfed.protocol.errors import DataMismatchError, MismatchReason, MtfedError, StorageError
from mtfed.protocol.site_api import DeclineReason
from mtfed.site.privacy_ledger import (
    BudgetSpentError,
)

_DATA_REASONS = {DeclineReason.DATA_ERROR, DeclineReason.TRAINING_ERROR, *get_args(MismatchReason)}

_logger = logging.getLogger(__name__)


class DeclineError(MtfedError):
    """The site cannot take part in a round. Only `reason` leaves the site: the message may name a patient."""

    def __init__(self, reason: DeclineReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason

    @property
    def may_quote_data(self) -> bool:
        return self.reason in _DATA_REASONS or super().may_quote_data


@contextlib.contextmanager
def translate_errors(reason: DeclineReason) -> Iterator[None]:
    """Raise `DeclineError` in place of any exception, including those of a custom encoder."""
    try:
        yield
    except DeclineError:
        raise
    except DataMismatchError as error:
        raise DeclineError(DeclineReason(error.reason), str(error)) from error
    except BudgetSpentError as error:
        raise DeclineError(DeclineReason.POLICY, str(error)) from error
    except StorageError as error:
        raise DeclineError(DeclineReason.DISK_FULL, str(error)) from error
    except (MtfedError, OSError) as error:
        raise DeclineError(reason, str(error)) from error
    except (Exception, PanicException, SystemExit) as error:
        _logger.exception("unexpected %s", reason)
        raise DeclineError(reason, f"{type(error).__name__}: {error}") from error
