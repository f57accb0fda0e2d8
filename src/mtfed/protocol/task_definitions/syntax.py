"""The expressions within a definition's strings. Each parser raises `ValueError`."""

import re
from datetime import timedelta
from typing import NamedTuple

_UNITS = {"w": "weeks", "d": "days", "h": "hours", "m": "minutes", "s": "seconds"}
_TERM = re.compile(
    r"(\d{1,9}(?:\.\d+)?) ?"
    r"(w(?:ks?|eeks?)?|d(?:ays?)?|h(?:rs?|ours?)?|m(?:ins?|inutes?)?|s(?:ecs?|econds?)?)\b"
)
_MAXIMUM_DURATION = timedelta(days=150 * 365)
_BOUNDARY = re.compile(r"(\w+(?:\.(?:start|end))?) *(?:(->|<-) *(\w+)|([-+]) *(.+))?")
_RANGE = re.compile(r"\( *(\d{1,9}|None)? *, *(\d{1,9}|None)? *\)")
_EXPRESSION = re.compile(r"(and|or) *\(( *\w+ *(?:, *\w+ *)+)\)")


class Boundary(NamedTuple):
    reference: str
    """`trigger`, or a window's name with `.start` or `.end`."""
    offset: timedelta = timedelta()
    predicate: str | None = None
    """The boundary is the nearest such event after the reference, or before it if `is_backward`."""
    is_backward: bool = False


def parse_duration(text: str) -> timedelta:
    spaced = re.sub(r"(?<=[a-z])(?=\d)", " ", text.lower())
    if not (terms := _TERM.findall(spaced)) or _TERM.sub("", spaced).strip(" ,"):
        raise ValueError(f"{text!r} is no duration such as 24h or 30 days")
    seconds = sum(float(count) * timedelta(**{_UNITS[unit[0]]: 1}).total_seconds() for count, unit in terms)
    if seconds > _MAXIMUM_DURATION.total_seconds():
        raise ValueError(f"the duration {text!r} is over 150 years")
    return timedelta(seconds=seconds)


def parse_boundary(text: str, window: str) -> Boundary:
    if not (match := _BOUNDARY.fullmatch(text.strip())):
        raise ValueError(f"{text!r} is no boundary such as `trigger + 24h` or `start -> discharge`")
    reference, arrow, predicate, sign, duration = match.groups()
    offset = parse_duration(duration) * int(f"{sign}1") if duration else timedelta()
    reference = f"{window}.{reference}" if reference in ("start", "end") else reference
    return Boundary(reference, offset, predicate, is_backward=arrow == "<-")


def parse_range(text: str) -> tuple[int, int | None]:
    """Return the lowest and the highest permitted count."""
    if not (match := _RANGE.fullmatch(text.strip())):
        raise ValueError(f"{text!r} is no range of counts such as (1, None)")
    lowest, highest = (int(bound) if bound not in (None, "None") else None for bound in match.groups())
    return lowest or 0, highest


def parse_expression(text: str) -> tuple[str, list[str]]:
    """Return `and` or `or`, and the names of the predicates."""
    if not (match := _EXPRESSION.fullmatch(text.strip())):
        raise ValueError(f"{text!r} is no expression such as or(discharge, death)")
    return match[1], [name.strip() for name in match[2].split(",")]
