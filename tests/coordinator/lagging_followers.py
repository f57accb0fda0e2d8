"""A replica module. A follower stores the rounds' blobs, but never finishes an aggregation."""

from mtfed.coordinator.rounds.following import RoundFollower
from tests.cluster.broken_builds.patching import wrap_attribute


def prepare_fork():
    @wrap_attribute(RoundFollower, "follow_round")
    async def follow_round(original, follower):
        if follower._election.is_leader:
            await original(follower)
