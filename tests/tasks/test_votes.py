"""The median of noisy votes, and the verdict on one site's counts."""

import numpy as np
import pytest

from mtfed.protocol.label_checks import LabelCheck, LabelReference
from mtfed.tasks.label_evidence import LabelEvidence, NoisyCounts
from mtfed.tasks.label_verdict import LabelVerdict
from mtfed.tasks.votes import LOG_ODDS_SCALE, VOTE_NOISE_SCALE

REFERENCE = LabelReference(head_version=5, log_odds=-2.0, log_odds_ratio=1.5)


@pytest.mark.parametrize("site_count", [3, 7, 240])
def test_an_extreme_minority_and_the_noise_hardly_move_the_median(site_count):
    generator = np.random.default_rng(0)
    for _ in range(100):
        values = generator.normal(generator.uniform(-4, 4), 0.3, site_count)
        values[: site_count // 3] = generator.choice([-100, 100])
        sums = sum(map(LOG_ODDS_SCALE.encode_vote, values))
        sums[1:] += generator.normal(0, VOTE_NOISE_SCALE, len(sums) - 1)
        assert LOG_ODDS_SCALE.estimate_median(sums) == pytest.approx(
            np.median(values), abs=LOG_ODDS_SCALE.spacing
        )


def test_two_votes_have_no_median():
    assert LOG_ODDS_SCALE.estimate_median(sum(map(LOG_ODDS_SCALE.encode_vote, [1, 2, None, None]))) is None


@pytest.mark.parametrize(
    ("table", "expected_text"),
    [
        ([[600, 280], [40, 80]], None),
        ([[450, 450], [50, 50]], None),  # The model has not learned this site's subjects.
        ([[500, 500], [0, 0]], None),
        ([[200, 100], [200, 500]], None),  # A referral hospital.
        ([[2, 3], [2, 0]], None),
        ([[280, 600], [80, 40]], "labels are low where the model's predictions are high"),
        ([[50, 50], [450, 450]], "90% of its labels are positive, and 12% at the median site"),
        ([[0, 0], [50, 50]], "of its labels are positive"),
    ],
)
def test_only_the_opposite_of_the_median_site_is_a_contradiction(table, expected_text):
    table = np.array(table, float)
    evidence = LabelEvidence(class_counts=NoisyCounts(table.sum(1), 4), table=NoisyCounts(table, 4))
    verdict = LabelVerdict(is_cumulative=False)
    verdict.add_measurement(REFERENCE.head_version, evidence)
    check = LabelCheck(head_version=5, collects_votes=False, reference=REFERENCE, pair_count=35)
    text = verdict.decide_round(check, round_number=6)
    assert expected_text in text if expected_text else text is None
