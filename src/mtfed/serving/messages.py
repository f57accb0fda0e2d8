"""The JSON of `POST /v1/score`. docs/serving.md describes it."""

import operator
from typing import Annotated

import msgspec
from msgspec import Meta

from mtfed.data.importing.patient_import import SourcePatient
from mtfed.protocol.base import Struct
from mtfed.protocol.errors import DataError

MAXIMUM_BODY_SIZE = 16 * 1024**2
MAXIMUM_EVENT_COUNT = 100_000
MAXIMUM_EXPLAINED_COUNT = 100

_Code = Annotated[str, Meta(min_length=1, max_length=1024)]
_TimeText = Annotated[str, Meta(max_length=40)]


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


def decode_request(body: bytes) -> tuple[ScoreRequest, SourcePatient]:
    try:
        request = _DECODER.decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise DataError(f"invalid request: {error}") from error
    fields = {name: list(map(operator.attrgetter(name), request.events)) for name in Event.__struct_fields__}
    identifiers = {str(item) for item in {request.subject_id, *fields["subject_id"]} - {None}}
    if len(identifiers) > 1:
        raise DataError(f"the request has {len(identifiers)} values of subject_id, but must be one patient's")
    return request, SourcePatient(next(iter(identifiers), "0"), request.prediction_time, fields)
