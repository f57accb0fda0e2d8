"""A replica raises the metadata's version when it joins, so it must not join an earlier release."""

import pytest
from msgspec.structs import replace

from mtfed.protocol.base import decode, encode
from mtfed.protocol.errors import FormatError
from mtfed.storage.etcd.exchange import PeerState
from mtfed.storage.records import METADATA_VERSION

REPORT_VERSIONS = {2: 4, 3: 5}
"""By metadata version, the last version of the supervisors' reports that a release has used with it."""


def test_the_supervisors_of_two_metadata_versions_form_no_cluster():
    state = PeerState(
        federation_id="test",
        epoch=1,
        name="a",
        generation=1,
        addresses=(),
        confirmed_addresses=(),
        report=None,
    )
    assert decode(encode(state), PeerState) == state
    with pytest.raises(FormatError, match="format_version"):
        decode(encode(replace(state, format_version=REPORT_VERSIONS[METADATA_VERSION - 1])), PeerState)
