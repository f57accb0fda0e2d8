"""A site's budget of differential privacy. OpenDP does the accounting.

Every release is a Gaussian mechanism of sensitivity 1. Its *cost* is the inverse of its noise variance, which
is twice its parameter in zero-concentrated differential privacy. Costs therefore add up, also with that of
`mtfed.site.growth_detector`.
"""

import functools
import math
from typing import Annotated

from msgspec import UNSET, Meta, UnsetType

from mtfed.protocol.base import Struct

COUNT_COST_FRACTION = 0.075
"""The share of the budget that one release of the subject counts costs."""
DETECTOR_COST_FRACTION = 1 / 3
"""The part of that share that pays for the `GrowthDetector` of those counts."""
MINIMUM_ROUND_COUNT = 10
"""A budget without a `round_count` pays for at least this many updates, whatever the coordinator asks."""
_LOWEST_COST_FRACTION = 0.1
"""Of `round_cost`. A small remainder is not spread over a whole cycle, whose model would be mostly noise."""


class PrivacyBudget(Struct, frozen=True, kw_only=True):
    """All releases together are (epsilon, delta)-private, for adding or removing all data of one subject."""

    epsilon: Annotated[float, Meta(ge=0.1, le=50)]
    delta: Annotated[float, Meta(ge=1e-12, le=1e-3)] = 1e-6
    round_count: Annotated[int, Meta(ge=1, le=100_000)] | UnsetType = UNSET
    """The number of updates that share the budget equally. If unset, the rounds of one cycle share it."""

    @property
    def total_cost(self) -> float:
        return _find_cost(self.epsilon, self.delta)

    @property
    def count_cost(self) -> float:
        return COUNT_COST_FRACTION * self.total_cost

    @property
    def round_cost(self) -> float:
        """The highest cost of an update."""
        round_count = self.round_count or MINIMUM_ROUND_COUNT
        return (self.total_cost - self.count_cost) / round_count * (1 - 1e-9)  # Allows for rounding.

    @property
    def lowest_round_cost(self) -> float:
        return self.round_cost * (1 if self.round_count else _LOWEST_COST_FRACTION)

    def has_equal_costs(self, other: "PrivacyBudget | None") -> bool:
        return other is not None and (self.total_cost, self.round_cost) == (
            other.total_cost,
            other.round_cost,
        )


def compute_epsilon(cost: float, delta: float) -> float:
    from opendp import prelude as opendp  # Only a site with a budget loads its native library.

    opendp.enable_features("contrib")
    space = opendp.atom_domain(T=float, nan=False), opendp.absolute_distance(T=float)
    measurement = opendp.c.make_zCDP_to_approxDP(opendp.m.make_gaussian(*space, scale=1.0))
    return float(measurement.map(math.sqrt(cost)).epsilon(delta))  # type: ignore[no-untyped-call]


@functools.cache
def _find_cost(epsilon: float, delta: float) -> float:
    from opendp.mod import binary_search

    return float(binary_search(lambda cost: compute_epsilon(cost, delta) <= epsilon, bounds=(1e-6, 100.0)))
