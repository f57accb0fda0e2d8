"""A build in which replica-3 computes another aggregate than its peers, up to version 16."""

from msgspec.structs import replace

from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.rounds.aggregator import Aggregator
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(Aggregator, "_compute_aggregate")
    def compute_aggregate(original, aggregator, parent, plan, *arguments):
        if aggregator._replicator._peers.name == "replica-3" and parent.record.version < 16:
            plan = replace(
                plan, task_weights={task: index + 1 for index, task in enumerate(plan.task_weights)}
            )
        return original(aggregator, parent, plan, *arguments)

    @wrap_attribute(Election, "_write_heartbeat")
    async def write_heartbeat(original, election, conditions):
        if election._peers.name != "replica-3":
            await original(election, conditions)
