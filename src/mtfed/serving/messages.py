"""The JSON of `POST /v1/score`. docs/serving.md describes it."""

import operator
from collections.abc import Sequence
from datetime import datetime, timedelta
from typing import Annotated

import msgspec
import numpy as np
import polars as pl
from msgspec import Meta

from mtfed.data.meds.events import TIME_RANGE
from mtfed.data.patient import StoredPatient
from mtfed.data.rules.arrays import create_series
from mtfed.data.store.facts import DATE, INSTANT, NO_TIME, select_event_time
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import DataError

MAXIMUM_BODY_SIZE = 16 * 1024**2
MAXIMUM_EVENT_COUNT = 100_000
MAXIMUM_EXPLAINED_COUNT = 100

_Code = Annotated[str, Meta(min_length=1, max_length=1024)]
_TimeText = Annotated[str, Meta(max_length=40)]
_EPOCH, _MICROSECOND = datetime(1970, 1, 1), timedelta(microseconds=1)
_DATE_LENGTH = len("2024-01-31")
_NULL_TIME = int(np.datetime64("NaT").view(np.int64))
_TIME_RANGE = np.array(TIME_RANGE, "M8[us]")
_TIME_COLUMNS = ("local_time", "time_kind", "utc_offset_seconds", "time")
_KNOWN_TIME_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds")
_TEXT_FIELDS = ("text_value", "unit", "status", "modifier")


class Event(Struct, frozen=True, kw_only=True, gc=False):
    time: _TimeText | None = None
    code: _Code
    numeric_value: Annotated[float, Meta(ge=-3e38, le=3e38)] | None = None
    text_value: str | None = None
    unit: _Code | None = None
    status: _Code | None = None
    modifier: _Code | None = None
    known_time: _TimeText | None = None
    """When the result became known, if that was after `time`."""
    subject_id: int | str | None = None
    """A row of a MEDS file has it."""


class ScoreRequest(Struct, frozen=True, kw_only=True):
    subject_id: int | _Code | None = None
    prediction_time: _TimeText
    events: Annotated[list[Event], Meta(max_length=MAXIMUM_EVENT_COUNT)]
    tasks: tuple[str, ...] = ()
    explain: Annotated[int, Meta(ge=0, le=MAXIMUM_EXPLAINED_COUNT)] = 0


_DECODER = msgspec.json.Decoder(ScoreRequest)


def decode_request(body: bytes) -> tuple[ScoreRequest, StoredPatient]:
    """The patient's events have the facts that an import would store."""
    try:
        request = _DECODER.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise DataError(f"invalid request: {error}") from error
    fields = {name: list(map(operator.attrgetter(name), request.events)) for name in Event.__struct_fields__}
    identifiers = {str(item) for item in {request.subject_id, *fields["subject_id"]} - {None}}
    if len(identifiers) > 1:
        raise DataError(f"the request has {len(identifiers)} values of subject_id, but must be one patient's")
    _, kind, offset = _parse_time(request.prediction_time)
    if kind != INSTANT:
        raise DataError(f"prediction_time is {request.prediction_time!r}, but needs a time of day")
    columns = [
        pl.Series("code", fields["code"], pl.String),
        pl.Series("numeric_value", fields["numeric_value"], pl.Float32),
        *(pl.Series(name, fields[name], pl.String) for name in _TEXT_FIELDS if any(fields[name])),
        *_read_times(fields["time"], _TIME_COLUMNS, has_offset=offset is not None),
    ]
    if any(fields["known_time"]):
        columns += _read_times(fields["known_time"], _KNOWN_TIME_COLUMNS, has_offset=offset is not None)
    events = pl.DataFrame(columns)
    if any(text and len(text) <= _DATE_LENGTH for text in set(fields["time"])):
        events = events.with_columns(select_event_time())
    prediction_time = datetime.fromisoformat(request.prediction_time)
    return request, StoredPatient(next(iter(identifiers), "0"), events, prediction_time)


def _read_times(texts: Sequence[str | None], names: Sequence[str], *, has_offset: bool) -> list[pl.Series]:
    """Return as many as there are `names` of the local times, their kinds, their offsets and UTC times."""
    distinct = {text: index for index, text in enumerate(set(texts))}
    facts = list(map(_parse_time, distinct))
    for text, (_, kind, offset) in zip(distinct, facts, strict=True):
        if kind == INSTANT and (offset is not None) != has_offset:
            raise DataError(f"only one of prediction_time and the time {text!r} has a UTC offset")
    local_times = np.array([time for time, _, _ in facts], np.int64).view("M8[us]")
    offsets = [offset for _, _, offset in facts]
    times = (local_times - np.array([offset or 0 for offset in offsets], "m8[s]")).clip(*_TIME_RANGE)
    columns = [
        create_series("", local_times),
        pl.Series([kind for _, kind, _ in facts], dtype=pl.String),
        pl.Series(offsets, dtype=pl.Int32),
        create_series("", times),
    ]
    indexes = pl.Series(list(map(distinct.__getitem__, texts)), dtype=pl.UInt32)
    return [column[indexes].alias(name) for name, column in zip(names, columns, strict=False)]


def _parse_time(text: str | None) -> tuple[int, str, int | None]:
    """Return the microseconds of the clock time as written, its kind, and its UTC offset in seconds."""
    if text is None:
        return _NULL_TIME, NO_TIME, None
    try:
        time = datetime.fromisoformat(text)
    except ValueError:
        raise DataError(f"the time {text!r} is not in ISO 8601, such as 2024-01-31T08:15:00+08:00") from None
    offset, kind = time.utcoffset(), DATE if len(text) <= _DATE_LENGTH else INSTANT
    microseconds = (time.replace(tzinfo=None) - _EPOCH) // _MICROSECOND
    return microseconds, kind, None if offset is None else int(offset.total_seconds())
