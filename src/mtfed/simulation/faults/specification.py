"""The `[[faults]]` and `[random_faults]` tables of a scenario."""

import enum
from typing import Annotated, Literal

from msgspec import Meta

from mtfed.protocol.base import Count, Finite, Name, NonNegative, PositiveCount, Struct
from mtfed.runtime.failpoints import Failpoint


class FaultKind(enum.StrEnum):
    KILL = "kill"
    PAUSE = "pause"

    POWER_LOSS = "power_loss"
    PARTITION = "partition"
    WIPE_DISK = "wipe_disk"
    ROLL_BACK_DISK = "roll_back_disk"
    CORRUPT_DISK = "corrupt_disk"
    FULL_DISK = "full_disk"
    SLOW_DISK = "slow_disk"
    DRAIN = "drain"

    OUTAGE = "outage"
    LOSE_STATE = "lose_state"
    LATE_JOIN = "late_join"
    CLOCK_SKEW = "clock_skew"
    LOSE_ACKNOWLEDGEMENT = "lose_acknowledgement"
    DUPLICATE_UPDATE = "duplicate_update"
    CONFLICTING_UPDATE = "conflicting_update"
    LATE_UPDATE = "late_update"
    REPLAYED_UPDATE = "replayed_update"
    ABANDONED_UPDATE = "abandoned_update"
    CORRUPT_UPDATE = "corrupt_update"
    INVALID_UPDATE = "invalid_update"


_KINDS = tuple(FaultKind)
REPLICA_KINDS = _KINDS[: _KINDS.index(FaultKind.OUTAGE)]
SITE_KINDS = (FaultKind.KILL, FaultKind.PAUSE, *_KINDS[len(REPLICA_KINDS) :])
UPDATE_KINDS = _KINDS[_KINDS.index(FaultKind.LOSE_ACKNOWLEDGEMENT) :]
"""These act on a site's next update, and therefore take no `step`."""
REGION_KINDS = (FaultKind.KILL, FaultKind.PAUSE)

Names = Annotated[tuple[Name, ...], Meta(min_length=1)]


def is_site_step(step: str) -> bool:
    return step.startswith(("site.", "holder."))


def is_holder_step(step: str) -> bool:
    return step.startswith("holder.")


def is_ingest_step(step: str) -> bool:
    return step.startswith("ingest.")


class Fault(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A fault with neither `at_seconds` nor `round` starts when the preceding fault has recovered."""

    kind: FaultKind
    replicas: Literal["leader", "follower", "any", "all"] | Names | None = None
    sites: Literal["any", "all"] | Names | None = None
    """In a partition, the sites that can reach only `replicas`. At a holder step, "any" is a key holder."""
    task: Name | None = None
    """Selects sites among those that train this task."""
    region: Name | None = None
    """Selects all sites of this region. They fail at one instant, together with `replicas`."""
    count: PositiveCount = 1
    """The number of targets that "any" or "follower" selects."""

    at_seconds: NonNegative | None = None
    """Counted from the opening of the first round."""
    round: PositiveCount | None = None
    """Not before this round."""
    step: Failpoint | None = None

    duration_seconds: Annotated[float, Meta(ge=0)] = 1.0
    """`inf` lasts until the run ends."""
    duration_rounds: PositiveCount | None = None
    """Lasts at least until this many rounds have finished."""

    direction: Literal["both", "inbound", "outbound"] = "both"
    """The traffic of `replicas` that a partition stops."""
    offset_seconds: Finite = 600.0
    """For `clock_skew`."""
    delay_seconds: NonNegative = 0.25
    """For `slow_disk`: added to each flush."""

    def __post_init__(self) -> None:
        targets_sites = self.sites is not None or self.task is not None
        if self.region is not None:
            if targets_sites or self.kind not in REGION_KINDS:
                raise ValueError("`region` needs a kill or pause fault without `sites` and `task`")
            return
        accepts_replicas = self.kind in (*REPLICA_KINDS, FaultKind.CLOCK_SKEW)
        if self.replicas is None and not (targets_sites and self.kind in SITE_KINDS):
            keys = ["`replicas`"] * accepts_replicas + ["`sites`"] * (self.kind in SITE_KINDS)
            raise ValueError(f"a {self.kind} fault needs {' or '.join(keys)}")
        if self.replicas is not None and not accepts_replicas:
            raise ValueError(f"a {self.kind} fault takes `sites`, not `replicas`")
        if self.replicas is not None and targets_sites and self.kind != FaultKind.PARTITION:
            raise ValueError(f"a {self.kind} fault takes only one of `replicas` and `sites`")
        if self.step is not None and self.kind in UPDATE_KINDS:
            raise ValueError(f"a {self.kind} fault acts on the site's next update and takes no `step`")

    @property
    def follows_previous(self) -> bool:
        return self.at_seconds is None and self.round is None

    def __str__(self) -> str:
        target = self.replicas or self.sites or "any"
        parts = [self.kind, "replica" if self.replicas else "site", f"{target!r}"]
        if self.region is not None:
            parts = [*parts[: 3 if self.replicas else 1], f"region {self.region!r}"]
        parts += [f"at {self.step}"] * (self.step is not None)
        parts += [f"in round {self.round}"] * (self.round is not None)
        parts += [f"after {self.at_seconds} s"] * (self.at_seconds is not None)
        return " ".join(parts)


class RandomFaults(Struct, frozen=True, kw_only=True):
    """Faults drawn from the scenario's seed."""

    replica_fault_count: Count = 0
    """These affect at most a minority of the replicas at a time."""
    majority_fault_count: Count = 0
    """These affect one more replica, and so can halt the cluster. They destroy no disk."""
    site_fault_count: Count = 0
    key_holder_fault_count: Count = 0
    """These affect one key holder at a time, at one of its steps. They need a masked federation."""
    drain_count: Count = 0
    """These drain one more replica, so the other faults hit the replicas that remain."""
    region_fault_count: Count = 0
    """These affect the sites of one region, and one more replica. They need sites with a region."""
    kinds: Annotated[tuple[FaultKind, ...], Meta(min_length=1)] = _KINDS
    maximum_duration_seconds: NonNegative = 6.0
