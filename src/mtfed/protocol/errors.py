"""The exception tree, and the error codes that cross the network."""

import enum
from collections.abc import Iterable
from typing import Literal


class MtfedError(Exception):
    """Base class of every expected failure. The message is addressed to the operator."""

    def __str__(self) -> str:
        """Escape the surrogates in a file name or a proxy's text that is not UTF-8, so that it encodes."""
        return str(self.args[-1] if self.args else "").encode(errors="backslashreplace").decode()

    def __reduce__(self) -> tuple[object, ...]:
        """Unpickle without the constructor, whose parameters differ from `args` in most subclasses."""
        return _restore_error, (type(self), self.args), self.__dict__

    @property
    def may_quote_data(self) -> bool:
        """Whether the message is only for the operator's terminal, or for the caller who sent the data."""
        return isinstance(self.__cause__, MtfedError) and self.__cause__.may_quote_data


def _restore_error(error_type: type[MtfedError], arguments: tuple[object, ...]) -> MtfedError:
    return error_type.__new__(error_type, *arguments)


def describe_without_data(error: BaseException, advice: str = "") -> str:
    """Return the text for a log or another caller. That of an unexpected error may quote any value."""
    if isinstance(error, OSError) or (isinstance(error, MtfedError) and not error.may_quote_data):
        return str(error) or type(error).__name__
    return f"{type(error).__name__}, whose text may quote patient data{advice}"


class ConfigurationError(MtfedError):
    """A configuration file, an option or the environment is invalid."""


class DataError(MtfedError):
    """A dataset cannot be read. The message may name patient data and must not leave the site."""

    @property
    def may_quote_data(self) -> bool:
        return True


MismatchReason = Literal["missing_events", "unmapped_codes", "wrong_unit", "implausible_time"]


class DataMismatchError(DataError):
    """A readable dataset does not fit the schema. `reason` may leave the site, as a decline code."""

    def __init__(self, reason: MismatchReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class MissingRulesError(DataMismatchError):
    """A dataset would be misread, unless rules are proposed for it."""


class DataWarning(UserWarning):
    """A small part of a dataset is defective. The message must not leave the site."""


class FormatError(MtfedError):
    """Bytes do not conform to their wire or storage format."""


class VerificationError(MtfedError):
    """A hash or a signature does not match."""


class UnavailableError(MtfedError):
    """A transient failure. The operation may or may not have taken effect, and can be retried."""


class StorageError(UnavailableError):
    """A local write failed, for example on a full disk. Nothing was stored."""


class MetadataStoreError(UnavailableError):
    """A request to the metadata store failed."""


class StaleHeadWarning(UserWarning):
    """A head is older than the encoder because it missed its quorum, is untrained, or lacks evidence."""


class ErrorCode(enum.StrEnum):
    """The reason for which a replica refused a request."""

    BAD_REQUEST = "bad_request"
    PROTOCOL_MISMATCH = "protocol_mismatch"
    UNAUTHORIZED = "unauthorized"
    FORBIDDEN = "forbidden"
    REVOKED = "revoked"
    NOT_FOUND = "not_found"
    NOT_CAUGHT_UP = "not_caught_up"
    NOT_MEMBER = "not_member"
    LATE = "late"
    CONFLICT = "conflict"
    INVALID_UPDATE = "invalid_update"
    DIGEST_MISMATCH = "digest_mismatch"
    EPOCH_CHANGED = "epoch_changed"
    UNKNOWN_VERSION = "unknown_version"
    TOO_LARGE = "too_large"
    RATE_LIMITED = "rate_limited"
    UNAVAILABLE = "unavailable"

    @property
    def http_status(self) -> int:
        return _HTTP_STATUSES.get(self, 409)

    @property
    def is_transient(self) -> bool:
        """Whether the same request may succeed later or on another replica."""
        return self in (ErrorCode.RATE_LIMITED, ErrorCode.UNAVAILABLE)


_HTTP_STATUSES = {
    ErrorCode.BAD_REQUEST: 400,
    ErrorCode.PROTOCOL_MISMATCH: 400,
    ErrorCode.UNAUTHORIZED: 401,
    ErrorCode.FORBIDDEN: 403,
    ErrorCode.REVOKED: 403,
    ErrorCode.NOT_MEMBER: 403,
    ErrorCode.NOT_FOUND: 404,
    ErrorCode.NOT_CAUGHT_UP: 404,
    ErrorCode.TOO_LARGE: 413,
    ErrorCode.INVALID_UPDATE: 422,
    ErrorCode.DIGEST_MISMATCH: 422,
    ErrorCode.RATE_LIMITED: 429,
    ErrorCode.UNAVAILABLE: 503,
}


class RequestError(MtfedError):
    """A replica refused a request."""

    def __init__(self, code: ErrorCode, message: str) -> None:
        super().__init__(message)
        self.code = code


class RefusalReason(enum.StrEnum):
    """The reason for which a sealed round produced no version."""

    NO_ENCODER_QUORUM = "no_encoder_quorum"
    NON_FINITE_AGGREGATE = "non_finite_aggregate"
    IMPLAUSIBLE_SUM = "implausible_sum"
    SUSPECT_UPDATE = "suspect_update"
    FAULTY_SITE = "faulty_site"
    KEY_HOLDERS_LOST = "key_holders_lost"
    BELOW_CLASS_MINIMUM = "below_class_minimum"
    UNRECOVERABLE_UPDATE = "unrecoverable_update"
    RESTORED = "restored"
    OUTDATED_PLAN = "outdated_plan"


class RoundRefusedError(MtfedError):
    """A sealed round cannot be committed."""

    def __init__(self, reason: RefusalReason, message: str) -> None:
        super().__init__(message)
        self.reason = reason


class ClassMinimumError(RoundRefusedError):
    """The key holders released no sum, because the pooled `tasks` miss the class minimum."""

    def __init__(self, tasks: Iterable[str]) -> None:
        self.tasks = frozenset(tasks)
        message = f"the sites of {', '.join(sorted(self.tasks))} have too few subjects in a class"
        super().__init__(RefusalReason.BELOW_CLASS_MINIMUM, message)


class FaultySiteError(RoundRefusedError):
    """A round is refused because of the updates of `site_ids`, which later rounds leave out."""

    def __init__(self, site_ids: Iterable[str], description: str) -> None:
        self.site_ids = sorted(site_ids)
        super().__init__(RefusalReason.FAULTY_SITE, f"{', '.join(self.site_ids)}: {description}")
