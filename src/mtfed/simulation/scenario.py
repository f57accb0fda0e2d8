"""The contents of scenario.toml."""

import math
import random
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated, Any, Literal

from msgspec import Meta

from mtfed.protocol.base import Count, Fraction, Name, NonNegative, Positive, PositiveCount, Struct
from mtfed.protocol.errors import ConfigurationError
from mtfed.protocol.settings import MAXIMUM_SITE_COUNT
from mtfed.simulation.faults.specification import Fault, FaultKind, Names, RandomFaults
from mtfed.simulation.network.link import Link
from mtfed.site.configuration import Policy


class DataSource(Struct, frozen=True, kw_only=True):
    sites_directory: Path
    """One MEDS directory per site."""
    test_directory: Path | None = None
    """A MEDS directory on which the last version is scored."""


class SiteClass(Struct, frozen=True, kw_only=True):
    """Conditions for the sites in `names`, or for a random `fraction` of all sites, or for the rest."""

    name: Name | None = None
    """Labels the class in the report."""
    names: Names | None = None
    fraction: Fraction | None = None
    uplink_kilobits_per_second: Positive | None = None
    downlink_kilobits_per_second: Positive | None = None
    round_trip_milliseconds: NonNegative = 0.0
    training_seconds: NonNegative = 0.0
    """Local training takes at least this long."""

    def __post_init__(self) -> None:
        if self.names is not None and self.fraction is not None:
            raise ValueError("a site class takes only one of `names` and `fraction`")

    def get_link(self) -> Link:
        return Link(
            uplink_kilobits_per_second=self.uplink_kilobits_per_second,
            downlink_kilobits_per_second=self.downlink_kilobits_per_second,
            round_trip_milliseconds=self.round_trip_milliseconds,
        )


class Scenario(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    federation: Path | None = None
    data: DataSource | None = None
    """Without `federation` and `data`, the synthetic cohort is used."""
    site_count: Annotated[int, Meta(ge=2, le=MAXIMUM_SITE_COUNT)] | None = None
    """The size of the synthetic cohort (default 24), or the number of sites to take from `data`."""
    seed: Count = 0
    replica_count: Literal[1, 3, 5] | None = None
    """The default is 3 if etcd is installed, and otherwise 1."""
    region_count: PositiveCount | None = None
    """Declares the regions region-1, region-2 and so on, and assigns the sites to them in turn."""
    round_count: PositiveCount = 20
    """The run ends when this many versions are committed and every fault has fired."""
    pace: Literal["fixed", "continuous"] = "continuous"
    round_seconds: Positive | None = None
    settings: dict[str, Any] = {}
    """Overrides keys of federation.toml."""
    policy: Policy = Policy()
    """The [policy] of every site's site.toml."""
    shares_models: bool = False
    """The sites share their models' memory and files, and take turns to train. See `shared_models`."""
    sites: tuple[SiteClass, ...] = ()
    faults: tuple[Fault, ...] = ()
    random_faults: RandomFaults = RandomFaults()

    def __post_init__(self) -> None:
        if (self.federation is None) != (self.data is None):
            raise ValueError("set both `federation` and [data], or neither for the synthetic cohort")
        if sum(site_class.fraction or 0 for site_class in self.sites) > 1 + 1e-9:
            raise ValueError("the fractions of the site classes add up to more than 1")
        if (budget := self.policy.privacy_budget) and (budget.round_count or math.inf) < self.round_count:
            raise ValueError(f"round_count exceeds the {budget.round_count} of [policy.privacy_budget]")
        for fault in self.faults:
            if (fault.round or 0) > self.round_count:
                raise ValueError(f"the fault `{fault}` is after round_count {self.round_count}")

    @property
    def has_random_faults(self) -> bool:
        faults = self.random_faults
        site_fault_count = faults.site_fault_count + faults.key_holder_fault_count
        replica_fault_count = faults.replica_fault_count + faults.majority_fault_count + faults.drain_count
        return replica_fault_count + site_fault_count + faults.region_fault_count > 0

    def has_replica_fault(self, *kinds: FaultKind) -> bool:
        faults = self.random_faults
        random_kinds = faults.kinds if faults.replica_fault_count + faults.majority_fault_count else ()
        return not set(kinds).isdisjoint([*random_kinds, *(fault.kind for fault in self.faults)])

    @property
    def last_version(self) -> int | None:
        """None if faults that are not tied to a round may need more than `round_count` rounds."""
        is_open_ended = self.has_random_faults or any(fault.round is None for fault in self.faults)
        return None if is_open_ended else self.round_count

    def assign_site_classes(self, site_ids: Sequence[str]) -> dict[str, SiteClass]:
        """Named sites go first, then the fractions in order. A class with neither takes the rest."""
        assigned: dict[str, SiteClass] = {}
        for site_class in self.sites:
            check_names(site_class.names or (), site_ids, subject="site")
            assigned |= dict.fromkeys(site_class.names or (), site_class)
        remaining = [site_id for site_id in site_ids if site_id not in assigned]
        random.Random(self.seed).shuffle(remaining)
        total_fraction, start = 0.0, 0
        for site_class in self.sites:
            total_fraction += site_class.fraction or 0
            stop = round(total_fraction * len(site_ids))
            assigned |= dict.fromkeys(remaining[start:stop], site_class)
            start = stop
        default_classes = (item for item in self.sites if item.names is None and item.fraction is None)
        default = next(default_classes, SiteClass())
        return {site_id: assigned.get(site_id, default) for site_id in site_ids}


def check_names(names: Sequence[str], known_names: Sequence[str], *, subject: str) -> None:
    for name in names:
        if name not in known_names:
            examples = ", ".join(known_names[:14]) + ", ..." * (len(known_names) > 14)
            raise ConfigurationError(
                f"the scenario names the {subject} {name!r}, but there are only {examples}"
            )
