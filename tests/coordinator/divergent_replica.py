"""A build in which replica-3 computes another aggregate than its peers, up to version 16."""

from msgspec.structs import replace

from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.rounds.aggregator import Aggregator
from tests.cluster.broken_builds.patching import wrap


def prepare_fork():
    @wrap(Aggregator, "_compute")
    def compute(original, aggregator, parent, plan, *arguments):
        if aggregator._replicator._peers.name == "replica-3" and parent.record.version < 16:
            plan = replace(
                plan, task_weights={task: index + 1 for index, task in enumerate(plan.task_weights)}
            )
        return original(aggregator, parent, plan, *arguments)

    @wrap(Election, "_write_heartbeat")
    async def write_heartbeat(original, election, conditions):
        if election._name != "replica-3":
            await original(election, conditions)
