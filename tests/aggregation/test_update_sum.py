from collections import Counter

import numpy as np
from hypothesis import given, settings, strategies
from mtfed.aggregation.update_sum import UpdateSum

from tests.aggregation.federation import DEFINITION, SITE_IDS, Federation

SITE_COUNT = len(SITE_IDS)


def create_round(scales):
    """Return a plan, the payloads by site, and their receipts. Each encoder delta has one of `scales`."""
    federation = Federation()
    plan = federation.plan_round()
    payloads = {
        site_id: federation.create_payload(
            plan,
            site_id,
            encoder_delta=np.float32(scale) * federation.create_result(plan, site_id)["encoder_delta"],
        )
        for site_id, scale in zip(SITE_IDS, scales, strict=True)
    }
    return plan, payloads, federation.create_receipts(plan, payloads)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    strategies.lists(
        strategies.sampled_from([0, 1e-20, 1e-4, 1, 1, 2.9, 4, 1e6]), min_size=SITE_COUNT, max_size=SITE_COUNT
    ),
    strategies.lists(
        strategies.lists(strategies.integers(0, SITE_COUNT - 1), min_size=1, unique=True),
        min_size=2,
        max_size=5,
    ),
)
def test_what_was_added_early_changes_no_bit(scales, index_lists):
    """The scales make updates enter and leave the outliers, and change the exponent of the sum."""
    plan, payloads, receipts = create_round(scales)
    *early_sets, sealed_set = ([receipts[index] for index in indexes] for indexes in index_lists)

    def read_payload(receipt):
        return payloads[receipt.site_id]

    update_sum = UpdateSum(DEFINITION, plan)
    for early_set in early_sets:
        update_sum.add_early(early_set, read_payload)
    mean, heads = update_sum.finish(sealed_set, read_payload)
    expected_mean, expected_heads = UpdateSum(DEFINITION, plan).finish(sealed_set[::-1], read_payload)
    assert (mean.tobytes(), heads) == (expected_mean.tobytes(), expected_heads)
    assert np.isfinite(mean).all()


def test_each_update_is_read_once_and_an_outlier_only_at_the_seal():
    plan, payloads, receipts = create_round([1000] + [1] * (SITE_COUNT - 1))
    read_counts = Counter()

    def read_payload(receipt):
        read_counts[receipt.site_id] += 1
        return payloads[receipt.site_id]

    update_sum = UpdateSum(DEFINITION, plan)
    for count in range(3, SITE_COUNT):
        update_sum.add_early(receipts[:count], read_payload)
    assert read_counts == dict.fromkeys(SITE_IDS[1:-1], 1)
    update_sum.finish(receipts, read_payload)
    assert read_counts == dict.fromkeys(SITE_IDS, 1)
