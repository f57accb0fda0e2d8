"""The sites of a load test: their links, tasks and training times. It is a function of the seed."""

import random
from collections.abc import Sequence
from typing import Literal

from mtfed.protocol.base import Count, Fraction, NonNegative, Positive, PositiveCount, Struct
from mtfed.simulation.network.link import Link


class LinkClass(Struct, frozen=True, kw_only=True):
    share: Positive
    kilobits_per_second: Positive | None = None
    """In each direction. None is unlimited."""


class LoadSite(Struct, frozen=True, kw_only=True):
    site_id: str
    index: Count
    is_real: bool
    link: Link
    training_seconds: NonNegative
    """Training ends this long after the round opens, or at once if the base version arrives later."""
    crash_round: PositiveCount | None
    """The site goes silent after it receives this round's assignment, and returns in the next round."""

    def draw_label_counts(self, tasks: Sequence[str]) -> dict[str, int]:
        """Draw 2 to 6 tasks with heavy-tailed counts."""
        generator = random.Random(self.index)
        size = generator.lognormvariate(6, 1)
        chosen = generator.sample(sorted(tasks), min(len(tasks), generator.randint(2, 6)))
        return {task: 20 + round(size * generator.random()) for task in chosen}


class Workload(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    site_count: PositiveCount = 240
    real_site_count: Count = 0
    """Among `site_count`. They take the link classes in turn."""
    last_round: PositiveCount = 4
    link_classes: tuple[LinkClass, ...] = (
        LinkClass(share=0.6, kilobits_per_second=1000),
        LinkClass(share=0.3, kilobits_per_second=10_000),
        LinkClass(share=0.1, kilobits_per_second=100_000),
    )
    round_trip_milliseconds: NonNegative = 40.0
    training_seconds: NonNegative = 40.0
    training_spread_seconds: NonNegative = 0.0
    """Each site trains for up to this much longer, uniformly distributed."""
    computation_seconds: NonNegative = 0.4
    """An emulated site waits this long where a real one encodes an update or applies a step."""
    crash_fraction: Fraction = 0.0
    """The share of the emulated sites that crash in one of the rounds."""
    key_holder_crash_round: PositiveCount | None = None
    """The first key holder of this round, if it is emulated, exits at the end of its training."""
    reconnection_round: PositiveCount | None = None
    """Every emulated site closes its connections when it is assigned this round."""
    seed: Count = 0

    def create_sites(self) -> list[LoadSite]:
        generator = random.Random(self.seed)
        total_share = sum(link_class.share for link_class in self.link_classes)
        classes: list[LinkClass] = []
        cumulative_share = 0.0
        for link_class in self.link_classes:
            cumulative_share += link_class.share
            classes += [link_class] * (round(self.site_count * cumulative_share / total_share) - len(classes))
        generator.shuffle(classes)
        for index in range(min(self.real_site_count, self.site_count)):
            link_class = self.link_classes[index % len(self.link_classes)]
            if link_class in classes[index:]:
                classes.insert(index, classes.pop(classes.index(link_class, index)))
        return [self._create_site(index, link_class, generator) for index, link_class in enumerate(classes)]

    def _create_site(self, index: int, link_class: LinkClass, generator: random.Random) -> LoadSite:
        is_real = index < self.real_site_count
        crashes = not is_real and generator.random() < self.crash_fraction
        return LoadSite(
            site_id=f"load-{index:04d}",
            index=index,
            is_real=is_real,
            link=Link(
                uplink_kilobits_per_second=link_class.kilobits_per_second,
                downlink_kilobits_per_second=link_class.kilobits_per_second,
                round_trip_milliseconds=self.round_trip_milliseconds,
            ),
            training_seconds=self.training_seconds + self.training_spread_seconds * generator.random(),
            crash_round=generator.randint(1, self.last_round) if crashes else None,
        )
