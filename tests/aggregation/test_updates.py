import math
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from mtfed.aggregation.updates import get_maximum_update_size, validate_update
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.protocol.learning import TaskReport, TaskSettings
from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.protocol.validation import SUM_NAMES, ValidationReport
from tests.aggregation.federation import DEFINITION, LAYOUT, SITE_IDS, TASKS, UNCOMPRESSED, Federation

SITE_ID = SITE_IDS[0]
VALIDATION = {"subject_count": 20, "is_perturbed": False} | dict.fromkeys(SUM_NAMES, 1.0)
NON_SUMMABLE_VALUES = [math.nan, math.inf, -math.inf, 3e38, 1e20]


def create_document(federation):
    """Return a plan, and a valid update for it as a dictionary that a test may corrupt."""
    plan = federation.plan_round()
    return plan, msgspec.msgpack.decode(federation.create_payload(plan, SITE_ID))


def get_error_code(plan, document):
    with pytest.raises(RequestError) as error:
        validate_update(DEFINITION, plan, site_id=SITE_ID, payload=msgspec.msgpack.encode(document))
    return error.value.code


def test_the_summary_has_the_norm_and_the_tasks():
    federation = Federation(Settings(tasks=TASKS, codec=UNCOMPRESSED))
    plan = federation.plan_round()
    summary = validate_update(
        DEFINITION, plan, site_id=SITE_ID, payload=federation.create_payload(plan, SITE_ID)
    )
    assert summary.tasks == ("common", "rare")
    expected_norm = np.linalg.norm(federation.create_result(plan, SITE_ID)["encoder_delta"])
    assert summary.encoder_norm == pytest.approx(expected_norm, rel=1e-5)


@pytest.mark.parametrize("bits", [0.24, 0.57, 2, 32])
def test_the_size_limit_allows_the_longest_names_and_every_metric(bits):
    site_id, task = "𠀀" * 64, "𠀁" * 64
    settings = Settings(tasks={task: TaskSettings(type="binary")}, codec=CodecSettings(uplink_bits=bits))
    federation = Federation(settings, {site_id: {task: 1}})
    plan = federation.plan_round()
    validation = ValidationReport(subject_count=10**12, is_perturbed=True, **dict.fromkeys(SUM_NAMES, 0.5))
    reports = {task: TaskReport(squared_error=1.0, validation=validation)}
    payload = federation.create_payload(plan, site_id, reports=reports)
    assert len(payload) <= get_maximum_update_size(DEFINITION, plan, site_id)


@pytest.mark.parametrize(
    ("field", "value", "expected_code"),
    [
        ("round_number", 2, ErrorCode.LATE),
        ("base_model_hash", "0" * 64, ErrorCode.LATE),
        ("site_id", SITE_IDS[1], ErrorCode.INVALID_UPDATE),
        ("format_version", 1, ErrorCode.INVALID_UPDATE),
        ("heads", {}, ErrorCode.INVALID_UPDATE),
        ("encoder_delta", b"", ErrorCode.INVALID_UPDATE),
        ("encoder_delta", "text", ErrorCode.INVALID_UPDATE),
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


@pytest.mark.parametrize("codec", [CodecSettings(), UNCOMPRESSED])
@pytest.mark.parametrize("size_change", [-4, -1, 1, 4])
@pytest.mark.parametrize("part", ["encoder", "delta", "training_delta"])
def test_a_last_tensor_of_another_size_is_refused(codec, size_change, part):
    plan, document = create_document(Federation(Settings(tasks=TASKS, codec=codec)))
    parent, key = (document, "encoder_delta") if part == "encoder" else (document["heads"]["rare"], part)
    parent[key] = (parent[key] + bytes(4))[: len(parent[key]) + size_change]
    assert get_error_code(plan, document) == ErrorCode.INVALID_UPDATE


@pytest.mark.parametrize("codec", [CodecSettings(), UNCOMPRESSED])
@pytest.mark.parametrize("value", NON_SUMMABLE_VALUES)
@pytest.mark.parametrize("part", ["encoder", "delta", "training_delta"])
def test_a_value_that_could_make_a_sum_non_finite_is_refused(codec, value, part):
    federation = Federation(Settings(tasks=TASKS, codec=codec))
    plan, document = create_document(federation)
    result = federation.create_result(plan, SITE_ID)
    deltas = {
        "encoder": result["encoder_delta"],
        "delta": result["head_deltas"]["rare"],
        "training_delta": result["training_deltas"]["rare"],
    }
    last_value = deltas[part][-1]
    parent, key = (document, "encoder_delta") if part == "encoder" else (document["heads"]["rare"], part)
    assert parent[key].count(last_value.tobytes()) == 1
    parent[key] = parent[key].replace(last_value.tobytes(), np.float32(value).tobytes())
    assert get_error_code(plan, document) == ErrorCode.INVALID_UPDATE


def test_quantized_values_whose_sum_could_overflow_are_refused():
    federation = Federation()
    plan = federation.plan_round()
    payload = federation.create_payload(
        plan, SITE_ID, encoder_delta=np.full(LAYOUT.parameter_count, 1e12, np.float32)
    )
    assert get_error_code(plan, msgspec.msgpack.decode(payload)) == ErrorCode.INVALID_UPDATE


@pytest.mark.parametrize(
    "report",
    [
        *({"squared_error": value} for value in (-1.0, math.nan, math.inf, 1e300)),
        *(
            {"squared_error": 1.0, "validation": VALIDATION | {"subject_count": count}}
            for count in (0, -5, 2**63)
        ),
        {"squared_error": 1.0, "validation": VALIDATION | {"loss_sum": math.nan}},
        {"correlations": {"common": 1.5}},
    ],
)
def test_an_impossible_report_is_refused(report):
    plan, document = create_document(Federation())
    document["heads"]["rare"]["report"] = report
    assert get_error_code(plan, document) == ErrorCode.INVALID_UPDATE


@pytest.mark.parametrize("parser", ["update", "manifest"])
def test_fuzzed_input_is_refused_or_usable_within_a_memory_cap(parser, pytestconfig):
    command = [sys.executable, "-W", "error", "-m", "tests.aggregation.fuzz", parser, "3000"]
    process = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True, check=False)
    assert process.returncode == 0, process.stderr
    accepted_count, refused_count = map(int, process.stdout.split())
    assert min(accepted_count, refused_count) > 50
