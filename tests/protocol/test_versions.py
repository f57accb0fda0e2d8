"""What stays the same across protocol versions, and what a signature covers."""

import pytest

from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import FormatError
from mtfed.protocol.manifest import VersionRecord
from mtfed.protocol.signing import SIGNED_VERSION_FIELDS
from mtfed.protocol.site_api import Caller, CallerIdentity


def test_a_site_of_another_protocol_version_can_be_named_but_not_served():
    header = encode({"site_id": "a", "known_version": None, "release": [0, 9, 1], "added_field": 1})
    assert decode(header, CallerIdentity) == CallerIdentity(site_id="a", release=(0, 9, 1))
    with pytest.raises(FormatError, match="unknown field `added_field`"):
        decode(header, Caller)


def test_every_field_of_a_version_record_is_signed():
    assert {*SIGNED_VERSION_FIELDS, "signature"} == set(VersionRecord.__struct_fields__)
