"""Decides under differential privacy when a site counts its subjects again. See journal/growth-detector.md.

This is the sparse vector technique: any number of tests up to the first positive one have a fixed cost. A
subject only raises the tested value, by at most 1. With exponential noise of scale `b`, the privacy loss of
`c` positive tests is therefore from `-c / b` to `(c + 1) / b`, and its cost is the square of half that range.
"""

import math
from collections.abc import Mapping

from mtfed.protocol.base import Count, NonNegative, Struct, encode, hash_bytes

_HALF_LOSS_RANGE = 2.5
"""Times `1 / b`, for `c = 2`, because a copy of the ledger can repeat a positive test."""
_MARGIN = 3.0
"""In noise scales. On unchanged labels, the n-th test is positive with a probability of at most 0.025 / n."""
_GROWTH_FACTOR = 2
"""An admitted task is counted again at this multiple of its count."""


class GrowthDetector(Struct, frozen=True, kw_only=True):
    spent_cost: NonNegative
    """The ledger's total after the counts that paid for this detector. It keys the threshold's noise."""
    test_count: Count = 0

    def detect_growth(
        self,
        exact_counts: Mapping[str, int],
        released_counts: Mapping[str, float],
        *,
        minimum_count: int,
        cost: float,
        secret_seed: bytes,
        label_fingerprints: Mapping[str, str],
    ) -> bool:
        """Return whether a task has reached `minimum_count`, or has outgrown its entry of `released_counts`.

        The caller must raise `test_count` after a negative result, and discard the detector after a positive.
        """

        def draw_exponential(*context: object) -> float:
            digest = hash_bytes(encode([secret_seed, "growth detector", self.spent_cost, *context]))
            return -math.log((int(digest, 16) + 1) / 2**256)

        excess = max(
            exact_counts[task] - (_GROWTH_FACTOR * count if count >= minimum_count else minimum_count)
            for task, count in released_counts.items()
            if task in exact_counts
        )
        threshold = _MARGIN + math.log(self.test_count + 1) + draw_exponential()
        noise = draw_exponential(self.test_count, label_fingerprints)
        return excess * math.sqrt(cost) / _HALF_LOSS_RANGE + noise > threshold
