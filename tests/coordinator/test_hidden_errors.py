"""An error reaches the log, the metrics or its caller."""

import asyncio
import pickle

import pytest

from mtfed.protocol import site_api
from mtfed.protocol.errors import ClassMinimumError, FaultySiteError, RefusalReason, RoundRefusedError
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.storage.tls import create_client_context
from tests.support.open_bugs import check_setup


async def test_the_failure_of_a_background_task_is_logged(caplog):
    async def send_heartbeats():
        raise RuntimeError("the heartbeat has failed")

    await asyncio.wait([task := asyncio.create_task(send_heartbeats())])
    await cancel_tasks([task])
    assert "the heartbeat has failed" in caplog.text


@pytest.mark.parametrize(
    "error",
    [
        RoundRefusedError(RefusalReason.FAULTY_SITE, "the sum is out of range"),
        FaultySiteError(["alpha"], "the sum is out of range"),
        ClassMinimumError(["sepsis"]),
    ],
    ids=lambda error: type(error).__name__,
)
def test_an_error_of_a_job_process_keeps_its_type_and_message(error):
    try:
        received = pickle.loads(pickle.dumps(error))
    except TypeError as failure:
        received = failure
    assert (type(received), str(received)) == (type(error), str(error))


async def test_a_refused_upload_is_counted_in_the_metrics(start_cluster):
    replica = (await start_cluster()).replicas["replica-1"]

    async def send_request(head):
        address, context = replica.address, create_client_context(replica.paths)
        reader, writer = await asyncio.open_connection(address.host, address.port, ssl=context)
        try:
            writer.write(f"{head}\r\nHost: test\r\nConnection: close\r\n\r\n".encode())
            return (await (reader.read() if head.startswith("GET") else reader.readline())).decode()
        finally:
            writer.transport.abort()

    response = await send_request(f"POST {site_api.UPLOAD_PREFIX.path} HTTP/1.1\r\nContent-Length: {2**23}")
    check_setup(" 413 " in response, response)
    await asyncio.sleep(1)
    metrics = await send_request("GET /metrics HTTP/1.1")
    check_setup("mtfed_" in metrics, metrics)
    assert "too_large" in metrics.lower()
