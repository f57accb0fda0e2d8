"""An outlier is measured against the other sites' largest norms, and not against their median."""

import numpy as np
import pytest

from mtfed.aggregation.weights import compute_clip_factors, compute_clipped_weights
from tests.aggregation.federation import RARE_SITE_IDS, Federation


def list_clip_factors(norms):
    return list(compute_clip_factors({str(index): norm for index, norm in enumerate(norms)}, 3).values())


def test_only_an_outlier_is_scaled_to_the_largest_other_norm():
    norms = {"zero": 0.0, "small": 1.0, "median": 2.0, "other": 2.0, "large": 6.0, "outlier": 2000.0}
    weights = compute_clipped_weights(dict.fromkeys(norms, 1.0), norms, clip_factor=3)
    assert weights == pytest.approx(dict.fromkeys(norms, 1 / 6) | {"outlier": 1 / 2000})


@pytest.mark.parametrize("norms", [[], [0, 0], [0, 5], [1, 3], [1] * 200 + [8] * 40], ids=len)
def test_correct_sites_are_not_clipped_even_if_only_a_minority_has_positives(norms):
    assert list_clip_factors(norms) == [1] * len(norms)


@pytest.mark.parametrize(("site_count", "faulty_count"), [(2, 1), (7, 1), (7, 3), (240, 12), (240, 119)])
def test_a_minority_of_scaled_deltas_is_bounded(site_count, faulty_count):
    norms = [1e9] * faulty_count + [1] * (site_count - faulty_count)
    clipped_norms = np.multiply(norms, list_clip_factors(norms))
    assert clipped_norms.max() < 100
    assert (clipped_norms[faulty_count:] == 1).all()


def test_a_scaled_head_delta_loses_its_weight_and_the_others_keep_their_proportions():
    federation, (faulty_id, *other_ids) = Federation(), RARE_SITE_IDS
    plan = federation.plan_round()
    delta = 1000 * federation.create_result(plan, faulty_id)["head_deltas"]["rare"]
    payloads = federation.create_payloads(plan)
    payloads[faulty_id] = federation.create_payload(plan, faulty_id, head_deltas={"rare": delta})
    weights = federation.aggregate_payloads(plan, payloads).manifest.heads["rare"].site_weights
    counts = np.array([0, *(federation.label_counts[site_id]["rare"] for site_id in other_ids)])
    assert list(weights.values()) == pytest.approx(counts / counts.sum(), abs=1e-5)
