"""The event loop of tests that restart a replica within the test's process."""

import uvloop


def pytest_asyncio_loop_factories():
    """As in a replica process. asyncio's loop leaks a socket that it accepts just before a server closes."""
    return {"uvloop": uvloop.new_event_loop}
