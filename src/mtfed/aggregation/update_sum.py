"""The weighted mean of a round's encoder deltas, most of which can be added before the seal.

The sum is exact, so the mean depends only on the sealed set: not on the order of the arrivals, and not
on what was added early. journal/accumulation.md has the alternatives.
"""

import functools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence

from mtfed.aggregation.weights import compute_clip_factors, compute_site_weight
from mtfed.codec import DeltaSum, Vector, derive_sign_seed
from mtfed.codec.parallel import map_ahead
from mtfed.protocol.base import Buffer, decode
from mtfed.protocol.definition import Definition
from mtfed.protocol.rounds import HeadUpdate, Receipt, RoundPlan, Update

_MAXIMUM_READER_COUNT = 4
_EXPONENT_INTERVAL = 12
"""The sum's exponent is a multiple of this, so that a later arrival seldom restarts the sum."""

HeadUpdates = dict[str, dict[str, HeadUpdate]]
"""By task, then by site."""
ReadPayload = Callable[[Receipt], Buffer]
"""Called from several threads if the thread count is above 1."""


class UpdateSum:
    """The validated updates of the round `plan`. After an exception it must be discarded."""

    def __init__(self, definition: Definition, plan: RoundPlan) -> None:
        self.plan = plan
        self._definition = definition
        self._sum: DeltaSum | None = None
        self._terms: dict[str, tuple[Receipt, float]] = {}
        """By site, each update in `_sum` and its weight."""
        self._heads: dict[str, Mapping[str, HeadUpdate]] = {}
        self._get_weight = functools.cache(functools.partial(compute_site_weight, plan))

    def add_early(
        self, receipts: Sequence[Receipt], read_payload: ReadPayload, *, thread_count: int = 1
    ) -> None:
        """Add the updates so far, except outliers, whose weights change with the median of each set."""
        factors = self.compute_clip_factors(receipts)
        regular_receipts = [receipt for receipt in receipts if factors[receipt.site_id] == 1]
        self._replace_terms(regular_receipts, factors, read_payload, thread_count)

    def finish(
        self, receipts: Sequence[Receipt], read_payload: ReadPayload, *, thread_count: int = 1
    ) -> tuple[Vector, HeadUpdates]:
        """Return the mean of the encoder deltas of the sealed set, and its head updates. Free the sum."""
        total = self._replace_terms(receipts, self.compute_clip_factors(receipts), read_payload, thread_count)
        head_updates: HeadUpdates = {}
        for site_id in sorted(self._terms):
            for task, head in self._heads[site_id].items():
                head_updates.setdefault(task, {})[site_id] = head
        self._sum = None
        mean = total.decode_mean(
            sign_seed=derive_sign_seed(self._definition.seed, self.plan.round_number, "uplink"),
            total_weight=math.fsum(self._get_weight(receipt) for receipt in receipts),
            thread_count=thread_count,
        )
        return mean, head_updates

    def compute_clip_factors(self, receipts: Sequence[Receipt]) -> dict[str, float]:
        """Return the factor that scales each site's update, which is 1 unless the update is an outlier."""
        norms = {receipt.site_id: receipt.summary.encoder_norm for receipt in receipts}
        return compute_clip_factors(norms, self.plan.settings.aggregation.clip_factor)

    def _replace_terms(
        self,
        receipts: Sequence[Receipt],
        clip_factors: Mapping[str, float],
        read_payload: ReadPayload,
        thread_count: int,
    ) -> DeltaSum:
        """Make the sum hold exactly `receipts`. Only an update whose weight changed is read again."""
        terms = {
            receipt.site_id: (
                receipt,
                self._get_weight(receipt) * clip_factors[receipt.site_id],
            )
            for receipt in receipts
        }
        exponent = _select_exponent(
            max(receipt.summary.encoder_norm * clip_factors[receipt.site_id] for receipt in receipts)
        )
        if self._sum is None or self._sum.exponent != exponent:
            self._terms = {}
            self._sum = DeltaSum(self._definition.layout, exponent=exponent)
        # Removals come first, so that the sum stays within its bound.
        changes = [
            (receipt, -weight)
            for site_id, (receipt, weight) in self._terms.items()
            if terms.get(site_id) != (receipt, weight)
        ]
        changes += [term for site_id, term in terms.items() if self._terms.get(site_id) != term]
        self._sum.add_deltas(
            self._read_deltas(changes, read_payload, thread_count), thread_count=thread_count
        )
        self._terms = terms
        return self._sum

    def _read_deltas(
        self, terms: Sequence[tuple[Receipt, float]], read_payload: ReadPayload, thread_count: int
    ) -> Iterator[tuple[float, Buffer]]:
        """Stream the encoder deltas, and keep the head updates."""
        reader_count = min(thread_count, _MAXIMUM_READER_COUNT)
        payloads = map_ahead(read_payload, (receipt for receipt, _ in terms), thread_count=reader_count)
        for (receipt, weight), payload in zip(terms, payloads, strict=True):
            update = decode(payload, Update)
            self._heads[receipt.site_id] = update.heads
            yield weight, update.encoder_delta


def _select_exponent(maximum_norm: float) -> int:
    """Return the lowest multiple of `_EXPONENT_INTERVAL` whose power of two exceeds `maximum_norm`."""
    exponent = math.frexp(maximum_norm)[1]
    return exponent + -exponent % _EXPONENT_INTERVAL
