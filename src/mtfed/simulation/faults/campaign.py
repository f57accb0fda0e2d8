"""Drawing random faults."""

import functools
import random
from collections.abc import Sequence

from mtfed.protocol.errors import ConfigurationError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.faults.specification import (
    REGION_KINDS,
    REPLICA_KINDS,
    SITE_KINDS,
    UPDATE_KINDS,
    Fault,
    FaultKind,
    RandomFaults,
    is_holder_step,
    is_site_step,
)

_SITE_SEQUENCE_COUNT = 2
_REPLICA_STEPS = [step for step in Failpoint if not is_site_step(step)]
_SITE_STEPS = [step for step in Failpoint if is_site_step(step) and not is_holder_step(step)]
_HOLDER_STEPS = [step for step in Failpoint if is_holder_step(step)]
_HOLDER_KINDS = [FaultKind.KILL, FaultKind.PAUSE, FaultKind.OUTAGE, FaultKind.LOSE_STATE]
_STEP_PROBABILITY = 0.7
_DISK_DESTROYING_KINDS = (FaultKind.WIPE_DISK, FaultKind.ROLL_BACK_DISK, FaultKind.CORRUPT_DISK)


def draw_fault_sequences(
    settings: RandomFaults, generator: random.Random, *, replica_count: int, regions: Sequence[str]
) -> list[list[Fault]]:
    """Return sequences that run side by side, so that their number bounds the concurrent faults."""
    if settings.region_fault_count and not regions:
        raise ConfigurationError(
            "`random_faults.region_fault_count` needs `region_count` or sites with a region"
        )
    unplanned_kinds = [kind for kind in REPLICA_KINDS if kind != FaultKind.DRAIN]
    transient_kinds = [kind for kind in unplanned_kinds if kind not in _DISK_DESTROYING_KINDS]
    if replica_count == 1:
        transient_kinds.remove(FaultKind.PARTITION)
    replica_kinds = unplanned_kinds if replica_count > 1 else transient_kinds
    site_kinds = [kind for kind in SITE_KINDS if kind != FaultKind.LATE_JOIN]
    sequences: list[list[Fault]] = []
    for fault_count, possible_kinds, sequence_count, draw_fault in (
        (settings.replica_fault_count, replica_kinds, max(1, replica_count // 2), _draw_replica_fault),
        (settings.majority_fault_count, transient_kinds, 1, _draw_replica_fault),
        (settings.site_fault_count, site_kinds, _SITE_SEQUENCE_COUNT, _draw_site_fault),
        (settings.key_holder_fault_count, _HOLDER_KINDS, 1, _draw_holder_fault),
        (settings.drain_count, [FaultKind.DRAIN], 1, _draw_replica_fault),
        (settings.region_fault_count, REGION_KINDS, 1, functools.partial(_draw_region_fault, regions)),
    ):
        kinds = [kind for kind in possible_kinds if kind in settings.kinds]
        if fault_count and not kinds:
            raise ConfigurationError(f"`random_faults.kinds` has none of {', '.join(possible_kinds)}")
        # Each kind occurs once before any occurs again.
        order = [kind for _ in range(fault_count) for kind in generator.sample(kinds, len(kinds))]
        faults = [
            draw_fault(kind, generator, generator.uniform(0, settings.maximum_duration_seconds))
            for kind in order[:fault_count]
        ]
        sequences += [faults[index::sequence_count] for index in range(sequence_count)]
    return sequences


def _draw_replica_fault(kind: FaultKind, generator: random.Random, duration_seconds: float) -> Fault:
    is_partition = kind == FaultKind.PARTITION
    has_sites = is_partition and generator.random() < 0.5
    return Fault(
        kind=kind,
        replicas="leader" if generator.random() < 0.4 else "any",
        sites="any" if has_sites else None,
        step=generator.choice(_REPLICA_STEPS) if generator.random() < _STEP_PROBABILITY else None,
        duration_seconds=duration_seconds,
        direction=generator.choice(["both", "inbound", "outbound"]) if is_partition else "both",
    )


def _draw_region_fault(
    regions: Sequence[str], kind: FaultKind, generator: random.Random, duration_seconds: float
) -> Fault:
    return Fault(
        kind=kind,
        region=generator.choice(regions),
        replicas="leader" if generator.random() < 0.4 else "any",
        step=generator.choice(_REPLICA_STEPS + _SITE_STEPS),
        duration_seconds=duration_seconds,
    )


def _draw_holder_fault(kind: FaultKind, generator: random.Random, duration_seconds: float) -> Fault:
    return Fault(
        kind=kind, sites="any", step=generator.choice(_HOLDER_STEPS), duration_seconds=duration_seconds / 3
    )


def _draw_site_fault(kind: FaultKind, generator: random.Random, duration_seconds: float) -> Fault:
    has_step = kind not in UPDATE_KINDS and generator.random() < _STEP_PROBABILITY
    return Fault(
        kind=kind,
        sites="any",
        step=generator.choice(_SITE_STEPS) if has_step else None,
        # An active site delays its round until it returns, which would leave less load for other faults.
        duration_seconds=duration_seconds / 3,
        offset_seconds=generator.choice([-86_400.0, -600.0, 600.0, 86_400.0]),
    )
