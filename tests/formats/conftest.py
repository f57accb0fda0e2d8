"""The event loop and the address of a replica that runs within the test's process."""

import pytest
import uvloop

from mtfed.protocol.cluster import ReplicaAddress
from mtfed.simulation.ports import HOST, reserve_ports


def pytest_asyncio_loop_factories():
    """As in a replica process. asyncio's loop leaks a socket that it accepts just before a server closes."""
    return {"uvloop": uvloop.new_event_loop}


@pytest.fixture
def address():
    with reserve_ports() as port:
        yield ReplicaAddress(name="replica", host=HOST, port=port)
