import msgspec
import pytest

from mtfed.protocol import site_api
from mtfed.protocol.base import decode, encode
from mtfed.protocol.endpoint import ErrorResponse
from mtfed.protocol.errors import FormatError, RefusalReason
from mtfed.protocol.evolution import Capability, decode_response, list_missing_capabilities
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.signing import SIGNED_VERSION_FIELDS
from tests.support.records import create_receipt, create_version_record


def to_document(message):
    return msgspec.msgpack.decode(encode(message))


def test_a_response_skips_unknown_fields_inside_unions_and_tuples():
    outcome = site_api.OutcomeResponse(state="pending", receipt=create_receipt("a", round_number=1, tasks=()))
    document = to_document(outcome) | {"added": [1]}
    document["receipt"]["summary"]["added"] = {"nested": None}
    assert decode_response(encode(document), site_api.OutcomeResponse) == outcome

    versions = site_api.VersionsResponse(versions=(create_version_record(1), create_version_record(2)))
    document = to_document(versions)
    document["versions"][1]["added"] = b"value"
    assert decode_response(encode(document), site_api.VersionsResponse) == versions


def test_the_known_fields_of_an_extended_response_are_validated():
    with pytest.raises(FormatError, match="offset"):
        decode_response(encode({"added": 1, "offset": -1}), site_api.UploadResponse)


def test_codes_of_a_later_release_are_readable():
    refusal = decode_response(encode({"code": "added", "message": "the cause", "hint": 1}), ErrorResponse)
    assert (refusal.code.is_transient, refusal.message) == (False, "the cause")
    document = {"state": "refused", "receipt": None, "refusal_reason": "added"}
    assert decode_response(encode(document), site_api.OutcomeResponse).refusal_reason is RefusalReason.UNKNOWN


def test_a_newer_site_may_announce_capabilities_that_the_coordinator_does_not_know():
    document = {"site_id": "a", "known_version": None, "capabilities": 2**31}
    announced, required = decode(encode(document), site_api.Caller).capabilities, Capability.PLAN_VERSION_8
    assert list_missing_capabilities(required=required, announced=announced) == ("plan_version_8",)
    assert list_missing_capabilities(required=required, announced=announced | required) == ()


def test_every_field_of_a_version_record_is_signed():
    assert {*SIGNED_VERSION_FIELDS, "signature"} == set(VersionRecord.__struct_fields__)
