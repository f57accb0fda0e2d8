"""The federated baseline: sample-weighted, task-masked, uncompressed FedAvg with server momentum.

Its sites run the product's round, and its heads are the product's, so the local work is equal. Its
residues have 16 bits and no subspace.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from mtfed.learning.directive import get_directive
from mtfed.learning.optimizer import NesterovMomentum, Transform, WeightDecay
from mtfed.learning.weights import normalize_weights
from mtfed.protocol.base import Struct, encode
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.settings import CodecSettings, Settings


class FedAvg(Struct, frozen=True, kw_only=True):
    learning_rate: float = 0.9
    momentum: float = 0.9
    weight_decay: float = 0.02
    """The fraction of each matrix that a round at the full rate removes."""
    half_rate_round: int = 20
    """The round at which the rate and the decay have annealed to half of their initial values."""

    def convert_settings(self, settings: Settings) -> Settings:
        """Turn off compression, count caps, lending and stale protection."""
        return replace(
            settings,
            aggregation=replace(settings.aggregation, count_cap_factor=1e9),
            training=replace(settings.training, lending_strength=0, anchor_strength=0),
            codec=CodecSettings(uplink_bits=32, downlink_bits=32),
        )

    def convert_plan(self, plan: RoundPlan) -> RoundPlan:
        """Weight every label equally, and replace the product's schedule."""
        rate = 1 / (1 + (plan.round_number / self.half_rate_round) ** 4)
        task_weights = normalize_weights(plan.total_label_counts)
        directive = replace(get_directive(plan), rate=rate, weight_decay=self.weight_decay * rate)
        return replace(plan, task_weights=task_weights, directive=encode(directive))

    def create_optimizer(self, plan: RoundPlan) -> Sequence[Transform]:
        return [
            NesterovMomentum(self.momentum, learning_rate=self.learning_rate * get_directive(plan).rate),
            WeightDecay(get_directive(plan).weight_decay),
        ]
