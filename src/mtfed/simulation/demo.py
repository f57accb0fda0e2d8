"""The scenario of `mtfed demo`."""

import msgspec

from mtfed.protocol.errors import ConfigurationError
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.faults.specification import Fault, FaultKind
from mtfed.simulation.scenario import Scenario
from mtfed.simulation.synthetic.allocation import RARE_SITE_COUNT
from mtfed.simulation.synthetic.catalog import TASKS

RARE_TASK = next(task.name for task in TASKS if task.group == "rare")
_CRASHED_SITE_COUNT = 3


def create_demo_scenario(*, site_count: int, round_count: int, replica_count: int) -> Scenario:
    """Kill the leader in one round, and 3 of the 7 rare-task sites in a later one."""
    faults = [
        Fault(
            kind=FaultKind.KILL,
            replicas="leader",
            round=max(1, round_count // 3),
            step=Failpoint.SEAL_WRITTEN,
        )
    ]
    if site_count >= RARE_SITE_COUNT:
        crash = Fault(
            kind=FaultKind.KILL,
            task=RARE_TASK,
            count=_CRASHED_SITE_COUNT,
            round=max(1, 2 * round_count // 3),
            step=Failpoint.SITE_TRAINED,
            duration_seconds=0,
            duration_rounds=1,
        )
        faults.append(crash)
    options = {"site_count": site_count, "round_count": round_count, "replica_count": replica_count}
    try:
        return msgspec.structs.replace(msgspec.convert(options, Scenario), faults=tuple(faults))
    except msgspec.ValidationError as error:
        raise ConfigurationError(f"invalid demo option: {error}") from error
