"""Three answers show which one is wrong, or that no sum can be trusted."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.aggregation.answers import AmbiguousAnswersError, check_third_answer
from mtfed.codec.residues import CHECKSUM_LENGTH, append_checksum, compute_checksum
from mtfed.masking.shares import combine_shares, create_share, generate_stream
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.masking import ENCODER_SEGMENT, Answer, MaskingTerms, SegmentTerms
from mtfed.updates.segments import UpdateCodec
from tests.aggregation.federation import Federation
from tests.coordinator.test_key_holder_selection import Sites

SEGMENT = SegmentTerms(length=1000, bits=16, quorum=2)


@pytest.fixture
def terms():
    return MaskingTerms(
        round_number=1,
        base_model_hash=hash_bytes(b""),
        key_holders=Sites(dict.fromkeys("abc")).select_holders(),
        segments={ENCODER_SEGMENT: SEGMENT},
    )


def create_answers(terms, errors):
    """Return each key holder's answer, whose share has its entry of `errors` added."""
    streams, answers = [generate_stream(bytes([index]) * 32, "", SEGMENT) for index in range(3)], {}
    for index, site_id in enumerate(terms.holder_ids):
        share = create_share(streams[(index + 1) % 3], streams[(index + 2) % 3]) + errors.get(site_id, 0)
        shares = {ENCODER_SEGMENT: memoryview(share.tobytes())}
        answers[site_id] = encode(
            Answer(
                site_id=site_id,
                round_number=1,
                sealed_set_hash=hash_bytes(b""),
                shares=shares,
                tasks_below_minimum=(),
                robust_tasks=(),
                unreadable_sites=(),
                out_of_range_sites=(),
            )
        )
    return answers


@pytest.mark.parametrize("head_size", [None, 64, 65])
def test_a_wrong_residue_at_any_index_fails_the_checksum_of_both_of_its_pairs(head_size):
    """Otherwise two key holders could have caused the only failure."""
    federation = Federation(label_counts={"a": {"common": 100}})
    layout = replace(federation.definition.layout, head_size=head_size or 1)
    length = UpdateCodec(layout, head_size and federation.plan_round().code).get_segment("common").length
    for error in np.eye(length + length % 2, dtype="<u8"):
        for other_index in (0, 2):
            assert compute_checksum(combine_shares({1: error, other_index: 0 * error})[:length]).any()


def test_a_wrong_third_answer_is_not_ambiguous(terms):
    check_third_answer(terms, *create_answers(terms, {}).values())
    with pytest.raises(RoundRefusedError, match="does not remove the masks"):
        check_third_answer(terms, *create_answers(terms, {"c": 1}).values())


def test_a_wrong_answer_with_a_valid_checksum_refuses_the_round_and_blames_nobody(terms):
    values = np.ones(SEGMENT.length - CHECKSUM_LENGTH, "<u2")
    error = append_checksum(values) - append_checksum(0 * values)
    first, second, third = create_answers(terms, {"b": error}).values()
    for pair in itertools.permutations([first, second]):
        with pytest.raises(AmbiguousAnswersError):
            check_third_answer(terms, *pair, third)


@pytest.mark.parametrize("dtype", ["<u1", "<u2"])
@pytest.mark.parametrize("distance", [1, 4091, 4093, 4096, 2 * 4093])
def test_two_opposite_errors_do_not_cancel_in_the_checksum(dtype, distance):
    error = np.zeros(100_000, dtype)
    error[[0, distance]] = 1, np.iinfo(dtype).max
    assert compute_checksum(error).any()
