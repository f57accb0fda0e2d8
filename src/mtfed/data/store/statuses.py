"""The known values of a status column: whether the row's event took place, and its result is valid."""

import polars as pl

_EXCLUDED_PATTERN = (
    r"\b(?:not|no show|never|undone|error|erroneous|cancell?ed|cancel|deleted?|void(?:ed)?|invalid(?:ated)?"
    r"|retracted|withdrawn|rejected|refuted|ruled out|rewritten|superseded|duplicate|wrong|hold|held|withheld"
    r"|refused|declined|missed|omitted|skipped|aborted|revoked|unverify|inerror|noshow|notgiven|notdone"
    r"|storniert|gelöscht|annulée?|anulad[oa]|cancelad[oa])\b|作废|取消|撤销|删除|未执行|未给|拒绝|退[药检]"
)
_INCLUDED_PATTERN = (
    r"\b(?:final(?:ized)?|preliminary|prelim|amended|corrected|appended|modified|edited|verified|validated"
    r"|valid|authorized|auth|approved|released|signed|resulted|reported|partial|pending|registered|ordered"
    r"|collected|received|complete[d]?|done|performed|finished|finishedrunning|active|inactive|resolved"
    r"|recurrence|relapse|remission|confirmed|provisional|in progress|in process|arrived|administered|given"
    r"|taken|applied|flushed|started|restarted|stopped|paused|changed?|changedose|new bag|bolus|infusing"
    r"|removed|assessed|discontinued|reconciliation|in other location|dispensed|ok|normal|abnormal|critical"
    r"|high|low|endbefund|validiert|validée?|validad[oa])\b|^[fcp]$|已(?:审核|执行|完成|发布|报告|确认)|正常"
)


def normalize_status(status: pl.Expr) -> pl.Expr:
    """Return the form in which rules.toml lists a status."""
    return status.cast(pl.String).str.strip_chars().str.to_lowercase()


def is_excluded_status(status: pl.Expr) -> pl.Expr:
    """Select statuses such as `entered-in-error` and `Not Given`. A null one is not excluded."""
    return _split_words(status).str.contains(_EXCLUDED_PATTERN).fill_null(False)


def is_known_status(status: pl.Expr) -> pl.Expr:
    return is_excluded_status(status) | _split_words(status).str.contains(_INCLUDED_PATTERN).fill_null(True)


def _split_words(status: pl.Expr) -> pl.Expr:
    return normalize_status(status).str.replace_all(r"[\W_]+", " ")
