"""The known values of a status column: whether the row's event took place, and its result is valid."""

from collections.abc import Sequence

import polars as pl

from mtfed.data.rules.records import StatedRules

RETRACTED_STATUS = "retracted"
"""The status of a row whose retraction column is set."""
STATUS_SEPARATOR = "//"
"""It joins the cells of a row's status columns."""

_STATUS = pl.col("status")
_EXCLUDED_PATTERN = (
    r"\b(?:not|no show|never|undone|error|erroneous|cancell?ed|cancel|deleted?|void(?:ed)?|invalid(?:ated)?"
    r"|retracted|withdrawn|rejected|refuted|ruled out|rewritten|superseded|duplicate|wrong|hold|held|withheld"
    r"|refused|declined|missed|omitted|skipped|aborted|revoked|unverify|inerror|noshow|notgiven|notdone"
    r"|storniert|gelöscht|annulée?|anulad[oa]|cancelad[oa])\b|^delayed$"
    r"|作废|取消|撤销|删除|未执行|未给|拒绝|退[药检]"
)
_NEGATED_EVENT_PATTERN = (
    r"\b(?:not|never) (?:yet |been |be )*(?:given|administered|done|performed|taken|applied|flushed|infused"
    r"|(?:re)?started|stopped|removed|assessed|confirmed|read|collected|drawn|received|obtained|completed?"
    r"|finished|dispensed|filled|ordered|tested|measured|processed|run|resulted|reported|released|approved"
    r"|valid|available|arrived|carried out)\b"
)
"""Any other negation, such as `Not Critical`, may describe a valid event, so an import asks about it."""
_QUALIFIER_PATTERN = r"\b(?:non|un|unable|cannot|failed|to be)\b"
"""Beside such a word, one of `_INCLUDED_PATTERN` does not state that the event took place."""
_UNREVIEWED_PATTERN = r"\bnot (?:yet )?(?:reviewed|verified|validated|authori[sz]ed|signed|final(?:ized)?)\b"
_INCLUDED_PATTERN = (
    r"\b(?:final(?:ized)?|preliminary|prelim|amended|corrected|appended|modified|edited|verified|validated"
    r"|valid|authorized|auth|approved|released|signed|resulted|reported|partial|pending|registered|ordered"
    r"|collected|received|complete[d]?|done|performed|finished|finishedrunning|active|inactive|resolved"
    r"|recurrence|relapse|remission|confirmed|provisional|in progress|in process|arrived|administered|given"
    r"|taken|applied|flushed|started|restarted|stopped|paused|changed?|changedose|new bag|bolus|infusing"
    r"|removed|assessed|discontinued|reconciliation|in other location|dispensed|ok|normal|abnormal|critical"
    r"|read|high|low|endbefund|validiert|validée?|validad[oa])\b|^[fcp]$"
    r"|已(?:审核|执行|完成|发布|报告|确认)|正常"
)


def is_correction_status(status: pl.Expr) -> pl.Expr:
    """A correction is final, so any column may state it in a result's words."""
    is_stated = _split_words(status).str.contains(r"\b(?:amended|corrected|appended)\b").fill_null(False)
    return is_stated | _states_version(status, r"\b(?:modified|edited)\b|^c$")


def is_preliminary_status(status: pl.Expr) -> pl.Expr:
    words = _split_words(status)
    is_stated = words.str.contains(r"\bprelim(?:inary)?\b") & ~words.str.contains(r"\bfinal\b")
    pattern = r"\b(?:preliminary|prelim|partial|pending|provisional|in progress|in process)\b|^p$"
    return is_stated.fill_null(False) | _states_version(status, pattern)


def select_first_status(status: pl.Expr) -> pl.Expr:
    return status.cast(pl.String).str.split(STATUS_SEPARATOR).list.first()


def normalize_status(status: pl.Expr) -> pl.Expr:
    """Return the form in which rules.toml lists a status."""
    return status.cast(pl.String).str.strip_chars().str.to_lowercase()


def list_excluded_statuses(statuses: pl.Series, stated: StatedRules) -> pl.Series:
    """List the `statuses` that mark a row as no event, such as `entered-in-error` and `Not Given`."""
    included, excluded, part = stated.included_statuses, stated.excluded_statuses, pl.element()
    is_part_excluded = _split_words(part).str.contains(_EXCLUDED_PATTERN) & ~_is_listed(part, included)
    parts = _STATUS.str.split(STATUS_SEPARATOR).list.eval(is_part_excluded | _is_listed(part, excluded))
    is_excluded = parts.list.any() & ~_is_listed(_STATUS, included)
    return _filter_distinct(statuses, is_excluded | _is_listed(_STATUS, excluded))


def list_unknown_statuses(statuses: pl.Series, stated: StatedRules) -> pl.Series:
    words = _split_words(_STATUS)
    other_words = words.str.replace_all(_NEGATED_EVENT_PATTERN, "undone").str.replace_all(
        r"\b(?:not|never)\b(?: \w+)?", ""
    )
    is_known = other_words.str.contains(_EXCLUDED_PATTERN) | (
        words.str.contains(_INCLUDED_PATTERN)
        & ~words.str.contains(f"{_EXCLUDED_PATTERN}|{_QUALIFIER_PATTERN}")
    )
    is_stated = _is_listed(_STATUS, (*stated.included_statuses, *stated.excluded_statuses))
    return _filter_distinct(statuses, ~is_known & ~is_stated)


def _filter_distinct(statuses: pl.Series, condition: pl.Expr) -> pl.Series:
    return statuses.cast(pl.String).drop_nulls().unique().to_frame("status").filter(condition).to_series()


def _states_version(status: pl.Expr, pattern: str) -> pl.Expr:
    """Only the first column counts, and not beside a final result: another may be that of the order."""
    has_final_part = normalize_status(status).str.contains(
        rf"{STATUS_SEPARATOR}\W*(?:final|verified|validated|f\b)"
    )
    return (_split_words(select_first_status(status)).str.contains(pattern) & ~has_final_part).fill_null(
        False
    )


def _is_listed(status: pl.Expr, names: Sequence[str]) -> pl.Expr:
    return normalize_status(status).is_in([name.strip().lower() for name in names])


def _split_words(status: pl.Expr) -> pl.Expr:
    return (
        normalize_status(status)
        .str.normalize("NFKC")
        .str.replace_all(r"[\W_]+", " ")
        .str.replace(_UNREVIEWED_PATTERN, "preliminary")
    )
