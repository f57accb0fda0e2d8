"""The retry loop of the replicas' clients."""

from mtfed.protocol.errors import UnavailableError
from mtfed.protocol.failover import Failover


async def test_an_outage_is_reported_once_after_every_replica_has_failed():
    failover, events = Failover(["first", "second"], retry_seconds=3600), []
    failover.report_outage = lambda error: events.append(str(error))

    async def fail_four_times(url):
        events.append(url)
        if len(events) < 6:
            raise UnavailableError(f"{url} is down")
        return url

    assert await failover.retry_operation(fail_four_times) == "first"
    message = "no replica is available:\n  first is down\n  second is down"
    assert events == ["first", "second", message, "first", "second", "first"]
