"""The parts of a definition. A field that ACES also has keeps its name and its meaning."""

import itertools
import re
from collections.abc import Iterator
from datetime import timedelta
from typing import Annotated, Literal

from msgspec import Meta

from mtfed.protocol.base import Finite, Positive, Struct
from mtfed.protocol.task_definitions.syntax import (
    Boundary,
    parse_boundary,
    parse_duration,
    parse_expression,
    parse_range,
)

ANY_EVENT, RECORD_START, RECORD_END = "_ANY_EVENT", "_RECORD_START", "_RECORD_END"
SPECIAL_PREDICATES = (ANY_EVENT, RECORD_START, RECORD_END)
DATA_END = "_DATA_END"
"""In `censor_at`: the time of the site's last event."""

Key = Annotated[str, Meta(pattern=r"\A\w+\Z", max_length=64)]
Keys = Annotated[tuple[Key, ...], Meta(max_length=31)]
_Text = Annotated[str, Meta(pattern=r"\A[^\x00-\x1f\x7f-\x9f]+\Z", max_length=1024)]
_Pattern = Annotated[str, Meta(pattern=r"\A[^\x00-\x1f\x7f-\x9f]+\Z")]
"""Only the length of the whole definition limits it."""
_UNBOUNDED_SYNTAX = re.compile(r"\(\?<?[=!]|\\[1-9]")


class _Part(Struct, frozen=True, kw_only=True, omit_defaults=True):
    pass


class CodeSelector(_Part, frozen=True, kw_only=True):
    regex: _Pattern | None = None
    any: tuple[_Text, ...] = ()

    def __post_init__(self) -> None:
        if bool(self.regex) == bool(self.any):
            raise ValueError("a code needs either `regex` or `any`")
        try:
            re.compile(self.regex or "")
        except (re.error, RecursionError, OverflowError) as error:
            raise ValueError(f"{self.regex!r} is no regular expression: {error}") from error
        if _UNBOUNDED_SYNTAX.search(self.regex or ""):
            raise ValueError(f"{self.regex!r} has a lookaround or a backreference, whose cost has no bound")


class BaselineChange(_Part, frozen=True, kw_only=True):
    """The baseline is the lowest earlier value within `window`, or the highest for a fall."""

    window: _Text
    difference: Finite | None = None
    ratio: Positive | None = None

    def __post_init__(self) -> None:
        if (self.difference is None) == (self.ratio is None) or self.difference == 0 or self.ratio == 1:
            raise ValueError("a change needs either a `difference` other than 0 or a `ratio` other than 1")
        if not timedelta(seconds=1) <= parse_duration(self.window) <= timedelta(days=3660):
            raise ValueError("the window of a baseline must be from a second to 10 years")

    @property
    def is_fall(self) -> bool:
        return (self.difference or 0) < 0 or (self.ratio or 1) < 1


class Predicate(_Part, frozen=True, kw_only=True):
    code: _Text | CodeSelector | None = None
    value_min: Finite | None = None
    value_max: Finite | None = None
    value_min_inclusive: bool = False
    value_max_inclusive: bool = False
    unit: _Text | None = None
    change_from_baseline: BaselineChange | None = None
    expr: _Text | None = None
    within: _Text | None = None
    """The inputs of `and` may precede the last one by this duration."""

    def __post_init__(self) -> None:
        has_values = (self.value_min, self.value_max, self.unit, self.change_from_baseline) != (None,) * 4
        if bool(self.code) == bool(self.expr) or (self.expr and has_values):
            raise ValueError("a predicate needs either `code` or `expr`, and only `code` has values")
        operator = parse_expression(self.expr)[0] if self.expr else None
        if self.within and (parse_duration(self.within) is None or operator != "and"):
            raise ValueError("`within` needs an expression with `and`")

    def list_inputs(self) -> list[str]:
        return parse_expression(self.expr)[1] if self.expr else []


class Label(_Part, frozen=True, kw_only=True):
    duration: Literal["hours", "days"] | None = None
    edges: Annotated[tuple[Finite, ...], Meta(max_length=31)] = ()
    """With them, the label is the number of edges that the duration exceeds."""
    highest: Keys = ()
    first: Keys = ()
    time_to: Key | None = None

    def __post_init__(self) -> None:
        if sum(map(bool, (self.duration, self.highest, self.first, self.time_to))) != 1:
            raise ValueError("a label needs one of `duration`, `highest`, `first` and `time_to`")
        if (self.edges and not self.duration) or any(a >= b for a, b in itertools.pairwise(self.edges)):
            raise ValueError("`edges` must increase, and need a `duration`")

    @property
    def class_count(self) -> int | None:
        return len(items) + 1 if (items := self.edges or self.highest or self.first) else None


class Window(_Part, frozen=True, kw_only=True):
    start: _Text | None
    end: _Text | None
    start_inclusive: bool
    end_inclusive: bool
    has: dict[Key, _Text] = {}
    label: Key | Label | None = None
    index_timestamp: Literal["start", "end"] | None = None
    censor_at: Keys = ()

    def __post_init__(self) -> None:
        for text in self.has.values():
            parse_range(text)
        if self.censor_at and not self.label:
            raise ValueError("only the window with the label can have `censor_at`")

    def get_boundary(self, name: str, side: str) -> Boundary | None:
        """Return None for the start or the end of the record. `name` is that of this window."""
        text = self.start if side == "start" else self.end
        return None if text is None else parse_boundary(text, name)

    def list_label_predicates(self) -> list[str]:
        if isinstance(label := self.label, Label):
            return [*label.highest, *label.first, *filter(None, [label.time_to])]
        return [label] if label else []


class Repetition(_Part, frozen=True, kw_only=True):
    """Each trigger recurs until the next trigger or `until`, for at most `limit`."""

    every: _Text
    until: Key
    limit: _Text

    def __post_init__(self) -> None:
        interval = parse_duration(self.every)
        if interval < timedelta(hours=1) or parse_duration(self.limit) > 1000 * interval:
            raise ValueError("`every` must be at least 1h, and `limit` at most 1,000 times that")


class Stays(_Part, frozen=True, kw_only=True):
    """The predicates whose events are paired to stays, in which each of them occurs at most once."""

    start: Key
    end: Key
    death: Key
    death_within: _Text | None = None
    """A death within this duration after a discharge, and before any admission, gets the discharge's time."""

    def __post_init__(self) -> None:
        if self.death_within:
            parse_duration(self.death_within)
        if len(set(self.list_predicates())) < 3:
            raise ValueError("`start`, `end` and `death` of `stays` need three different predicates")

    def list_predicates(self) -> list[str]:
        return [self.start, self.end, self.death]


class TaskDefinition(_Part, frozen=True, kw_only=True):
    predicates: Annotated[dict[Key, Predicate], Meta(max_length=64)] = {}
    patient_demographics: Annotated[dict[Key, Predicate], Meta(max_length=8)] = {}
    stays: Stays | None = None
    trigger: Key
    repeat: Repetition | None = None
    windows: Annotated[dict[Key, Window], Meta(max_length=16)]

    def get_label_window(self) -> tuple[str, Window]:
        return next((name, window) for name, window in self.windows.items() if window.label)

    def iterate_boundaries(self) -> Iterator[tuple[str, Boundary | None]]:
        for (name, window), side in itertools.product(self.windows.items(), ("start", "end")):
            yield f"{name}.{side}", window.get_boundary(name, side)

    def compute_follow_up(self) -> timedelta | None:
        """Return the time from the prediction to the end of the label's window, if that is a constant."""
        boundaries = dict(self.iterate_boundaries())

        def resolve_boundary(name: str) -> tuple[str, timedelta]:
            """Return the boundary that an event sets, and the offset of `name` from it."""
            offset = timedelta()
            for _ in boundaries:  # A cycle of references is another check's error.
                if (boundary := boundaries.get(name)) and not boundary.predicate:
                    name, offset = boundary.reference, offset + boundary.offset
            return name, offset

        indexes = [
            f"{name}.{side}" for name, window in self.windows.items() if (side := window.index_timestamp)
        ]
        (index_origin, index_offset), (end_origin, end_offset) = map(
            resolve_boundary, (next(iter(indexes), "trigger"), f"{self.get_label_window()[0]}.end")
        )
        return end_offset - index_offset if index_origin == end_origin else None

    def list_used_predicates(self, names: list[str] | None = None) -> list[str]:
        """List the predicates that `names`, or else the trigger and the windows, refer to at any depth."""
        if names is None:
            names = [self.trigger, *([self.repeat.until] if self.repeat else [])]
            names += self.stays.list_predicates() if self.stays else []
            names += [item.predicate for _, item in self.iterate_boundaries() if item and item.predicate]
            for window in self.windows.values():
                names += [*window.has, *window.list_label_predicates(), *set(window.censor_at) - {DATA_END}]
        used, pending = set[str](), list(names)
        while pending:
            if (name := pending.pop()) not in used:
                used.add(name)
                pending += self.predicates[name].list_inputs() if name in self.predicates else []
        return sorted(used)
