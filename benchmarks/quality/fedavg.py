"""The federated baseline: sample-weighted, task-masked, uncompressed FedAvg with server momentum.

Its sites run the product's round, which includes the heads' Newton steps, so the local work is equal.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from mtfed.aggregation.optimizer import NesterovMomentum, Transform, WeightDecay, compute_weight_decay
from mtfed.aggregation.weights import normalize_weights
from mtfed.protocol.base import Struct
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.settings import CodecSettings, Settings


class FedAvg(Struct, frozen=True, kw_only=True):
    """The first three fields have the meaning of those of `AggregationSettings`."""

    learning_rate: float = 3.0
    momentum: float = 0.9
    weight_decay: float = 0.005
    half_rate_round: int = 20
    """The round at which the rate and the decay have annealed to half of their initial values."""

    def convert_settings(self, settings: Settings) -> Settings:
        """Turn off compression, count caps, clipping, lending and stale protection."""
        return replace(
            settings,
            aggregation=replace(
                settings.aggregation,
                learning_rate=self.learning_rate,
                momentum=self.momentum,
                weight_decay=self.weight_decay,
                count_cap_factor=1e9,
                clip_factor=1e9,
            ),
            training=replace(settings.training, lending_strength=0, anchor_strength=0),
            codec=CodecSettings(uplink_bits=32, downlink_bits=32),
        )

    def convert_plan(self, plan: RoundPlan) -> RoundPlan:
        """Weight every label equally, and replace the product's schedule."""
        return replace(
            plan,
            task_weights=normalize_weights(plan.total_label_counts),
            rate=1 / (1 + (plan.round_number / self.half_rate_round) ** 4),
        )


def create_fedavg_optimizer(plan: RoundPlan) -> Sequence[Transform]:
    settings = plan.settings.aggregation
    return [
        NesterovMomentum(settings.momentum, learning_rate=settings.learning_rate * plan.rate),
        WeightDecay(compute_weight_decay(plan)),
    ]
