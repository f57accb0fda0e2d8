"""A build in which replica-3 computes another aggregate than its peers, up to version 16."""

import copy
from contextvars import ContextVar

from msgspec.structs import replace

from mtfed.coordinator.cluster.election import Election
from mtfed.coordinator.rounds import aggregator as aggregator_module
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    is_divergent = ContextVar("is_divergent")

    @wrap_attribute(aggregator_module.Aggregator, "_compute_aggregate")
    async def compute_aggregate(original, aggregator, parent, *arguments):
        is_divergent.set(aggregator._replicator._peers.name == "replica-3" and parent.record.version < 16)
        return await original(aggregator, parent, *arguments)

    @wrap_attribute(aggregator_module, "aggregate_round")
    def aggregate_round(original, *, plan, early_sum, **options):
        if is_divergent.get():
            plan = replace(
                plan, task_weights={task: index + 1 for index, task in enumerate(plan.task_weights)}
            )
            early_sum = copy.copy(early_sum)
            early_sum.plan = plan
        return original(plan=plan, early_sum=early_sum, **options)

    @wrap_attribute(Election, "_write_heartbeat")
    async def write_heartbeat(original, election, conditions):
        if election._peers.name != "replica-3":
            await original(election, conditions)
