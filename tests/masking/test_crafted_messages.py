"""What a site, a key holder or a coordinator achieves with messages that it computes on purpose."""

import functools
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.codec.residues import CHECKSUM_LENGTH, append_checksum
from mtfed.masking import envelopes, holder
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.masking import KEY_HOLDER_COUNT
from mtfed.protocol.settings import Settings
from mtfed.tasks.statistics import NOISE_SCALE, flatten_statistics
from tests.learning.cohort import TASKS, Cohort, create_federation
from tests.masking.faults import run_faulty_round
from tests.masking.test_shared_protection import COMMON_TASK, create_dominated_federation, released_sums
from tests.support.open_bugs import check_setup, create_open_case, mark_open_bug

__all__ = ["released_sums"]


def record_results(federation):
    """Run a round, and return each site's result."""
    results = {}
    federation.run_round(transform_result=lambda site_id, result: results.setdefault(site_id, result))
    return results


def test_a_site_that_states_other_class_counts_to_each_key_holder_is_suspended(tmp_path):
    seal_envelopes = envelopes.seal_envelopes

    def seal_different_envelopes(*arguments, classes, **options):
        variants = [replace(classes, counts={"common": count}) for count in range(KEY_HOLDER_COUNT)]
        return tuple(
            seal_envelopes(*arguments, classes=item, **options)[index] for index, item in enumerate(variants)
        )

    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6), tasks=COMMON_TASK)
    context = functools.partial(mock.patch.object, envelopes, "seal_envelopes", seal_different_envelopes)
    outcomes = [run_faulty_round(federation, "site-4", context=context) for _ in range(2)]
    assert outcomes == [(False, {"site-4"}), (True, set())]


@pytest.mark.parametrize(
    "has_valid_checksum", [False, create_open_case(True, reason="the checksum is linear and public")]
)
def test_a_crafted_share_is_not_committed_without_a_third_answer(tmp_path, has_valid_checksum):
    answer_round = holder.HeldRound.answer_round

    def craft_answer(held_round, sealed_set_hash):
        answer = answer_round(held_round, sealed_set_hash)
        if answer.site_id != held_round.terms.holder_ids[1]:
            return answer
        share = np.frombuffer(answer.shares["common"], "<u8")
        error = np.ones(len(share) - CHECKSUM_LENGTH, "<u8")
        error = append_checksum(error) - has_valid_checksum * append_checksum(0 * error)
        return replace(answer, shares=answer.shares | {"common": memoryview((share + error).tobytes())})

    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6), tasks=COMMON_TASK)
    with mock.patch.object(holder.HeldRound, "answer_round", craft_answer):
        try:
            federation.run_round()
        except RoundRefusedError:
            return
    raise AssertionError("the round was committed")


@mark_open_bug("a site may have 10 times the weight of all others, and the key holders allow 20")
def test_the_encoders_sum_is_not_nearly_the_delta_of_one_site(tmp_path, released_sums):
    federation = create_dominated_federation(tmp_path)
    delta = record_results(federation)["large"].coefficients
    check_setup(released_sums[-1].mean_delta.any(), "the encoder's sum was withheld")
    assert np.corrcoef(released_sums[-1].mean_delta, delta)[0, 1] < 0.8


@mark_open_bug("each site knows its own terms and its own share of the noise")
def test_a_site_of_a_head_with_two_sites_sees_the_other_under_the_whole_noise(tmp_path, released_sums):
    sites = Cohort(900, seed=1).split_sites(6) | {"site-1": Cohort(20, seed=2).split_sites(1)["site-0"]}
    for site in list(sites.values())[2:]:
        del site.training.labels["days"], site.validation.labels["days"]
    federation = create_federation(tmp_path, sites)
    federation.apply_settings(Settings(tasks=TASKS | {"days": replace(TASKS["days"], quorum=2)}))
    differences = []
    for _ in range(3):
        results = record_results(federation)
        total, own = released_sums[-1].outputs["days"], results["site-0"].tasks["days"]
        differences.append(flatten_statistics(total["head"]) - flatten_statistics(own["head"]))
    # The median ignores the few values in which the other site's terms exceed the noise.
    assert np.median(np.abs(differences)) / 0.6745 > 0.9 * NOISE_SCALE
