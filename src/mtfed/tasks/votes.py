"""The median of one value per site, from the sum of the sites' votes.

A vote is a cumulative histogram of one value: entry `j` is 1 if the value is above threshold `j`. Noise in
the sum then moves the median by about its own size in votes, however many thresholds there are.
"""

from dataclasses import dataclass

import numpy as np

from mtfed.tasks.statistics import Doubles

VOTE_FIELD = "label_votes"
"""The extra field of a task's statistics: a vote on the log odds, then one on the log odds ratio."""
VOTE_NOISE_SCALE = 0.1
"""In each entry of the sum. With 0.2, the median of three votes can fail. Subjects are protected by the
noise in the counts behind a vote."""
MINIMUM_VOTE_COUNT = 3
"""With fewer, one faulty site would decide the median."""

_THRESHOLD_COUNT = 13
VOTE_LENGTH = 2 * (1 + _THRESHOLD_COUNT)


@dataclass(frozen=True)
class VoteScale:
    spacing: float
    """Between the thresholds, which are symmetric about 0."""

    @property
    def thresholds(self) -> Doubles:
        return self.spacing * (np.arange(_THRESHOLD_COUNT, dtype=np.float64) - _THRESHOLD_COUNT // 2)

    def encode_vote(self, value: float | None) -> Doubles:
        """Return the vote's count and its entries, which interpolate. None abstains."""
        if value is None:
            return np.zeros(1 + _THRESHOLD_COUNT)
        return np.append(1.0, ((value - self.thresholds) / self.spacing + 0.5).clip(0, 1))

    def estimate_median(self, sums: Doubles) -> float | None:
        """Return the value that half of the votes exceed. The result is the same on any CPU."""
        count, *entries = sums.tolist()
        if count < MINIMUM_VOTE_COUNT - 0.5:
            return None
        index = sum(entry > count / 2 for entry in entries)
        if index in (0, _THRESHOLD_COUNT):
            return float(self.thresholds[min(index, _THRESHOLD_COUNT - 1)])
        above, below = sorted(entries, reverse=True)[index - 1 : index + 1]
        return float(self.thresholds[index - 1] + self.spacing * (above - count / 2) / (above - below))


LOG_ODDS_SCALE = VoteScale(1.0)
LOG_ODDS_RATIO_SCALE = VoteScale(0.5)
