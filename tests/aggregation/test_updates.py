import math
import subprocess
import sys

import msgspec
import pytest

from mtfed.protocol.errors import ErrorCode, FormatError, RequestError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.settings import Settings
from mtfed.tasks.statistics import flatten_statistics
from mtfed.updates.encoding import get_update_size, validate_update
from mtfed.updates.segments import UpdateCodec
from tests.aggregation.federation import (
    DEFINITION,
    LARGE_DEFINITION,
    LAYOUT,
    SITE_IDS,
    Federation,
)

SITE_ID = SITE_IDS[0]


def create_document(federation):
    """Return a plan, and a valid update for it as a dictionary that a test may corrupt."""
    plan = federation.plan_round()
    return plan, msgspec.msgpack.decode(federation.create_payload(plan, SITE_ID))


def get_error_code(plan, document):
    with pytest.raises(RequestError) as error:
        validate_update(LAYOUT, plan, site_id=SITE_ID, payload=msgspec.msgpack.encode(document))
    return error.value.code


@pytest.mark.parametrize("definition", [DEFINITION, LARGE_DEFINITION], ids=["small", "large"])
def test_the_size_limit_allows_the_longest_names(definition):
    site_id, task = "𠀀" * 64, "𠀁" * 64
    federation = Federation(
        Settings(tasks={task: TaskSettings(type="binary")}), {site_id: {task: 1}}, definition
    )
    plan = federation.plan_round()
    payload = federation.create_payload(plan, site_id)
    assert len(payload) <= get_update_size(UpdateCodec.from_plan(definition.layout, plan), [task])
    assert validate_update(definition.layout, plan, site_id=site_id, payload=payload).tasks == (task,)


@pytest.mark.parametrize(
    ("field", "value", "expected_code"),
    [
        ("round_number", 2, ErrorCode.LATE),
        ("base_model_hash", "0" * 64, ErrorCode.LATE),
        ("site_id", SITE_IDS[1], ErrorCode.INVALID_UPDATE),
        ("format_version", 2, ErrorCode.INVALID_UPDATE),
        ("segments", {}, ErrorCode.INVALID_UPDATE),
        ("segments", {"common": "text"}, ErrorCode.INVALID_UPDATE),
        *(("step_scales", scales, ErrorCode.INVALID_UPDATE) for scales in ([1.0], [1, 0], [1, math.nan])),
        ("comment", "text", ErrorCode.INVALID_UPDATE),
    ],
)
def test_an_invalid_field_is_refused(field, value, expected_code):
    plan, document = create_document(Federation())
    assert get_error_code(plan, document | {field: value}) == expected_code


def test_a_head_that_the_site_does_not_label_is_refused():
    federation = Federation()
    _, document = create_document(federation)
    del federation.label_counts[SITE_ID]["rare"]
    assert get_error_code(federation.plan_round(), document) == ErrorCode.INVALID_UPDATE


@pytest.mark.parametrize("size_change", [-8, -1, 1, 8])
@pytest.mark.parametrize("name", ["", "rare"])
def test_a_segment_of_another_size_is_refused(size_change, name):
    plan, document = create_document(Federation())
    segments = document["segments"]
    segments[name] = (segments[name] + bytes(8))[: len(segments[name]) + size_change]
    assert get_error_code(plan, document) == ErrorCode.INVALID_UPDATE


def test_an_update_without_the_encoders_segment_is_refused():
    plan, document = create_document(Federation())
    del document["segments"][""]
    assert get_error_code(plan, document) == ErrorCode.INVALID_UPDATE


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
@pytest.mark.parametrize("is_in_encoder", [True, False])
def test_a_non_finite_value_is_never_encoded(value, is_in_encoder):
    federation = Federation()
    plan = federation.plan_round()
    result = federation.create_result(plan, SITE_ID)
    (result.coefficients if is_in_encoder else flatten_statistics(result.tasks["rare"]))[-1] = value
    with pytest.raises(FormatError, match="non-finite"):
        federation.encode_result(plan, SITE_ID, result)


@pytest.mark.parametrize("parser", ["update", "manifest"])
def test_fuzzed_input_is_refused_or_usable_within_a_memory_cap(parser, pytestconfig):
    command = [sys.executable, "-W", "error", "-m", "tests.aggregation.fuzz", parser, "3000"]
    process = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    accepted_count, refused_count = map(int, process.stdout.split())
    assert min(accepted_count, refused_count) > 50
