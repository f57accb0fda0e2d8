"""`mtfed serve` as a process of its own."""

import asyncio
import contextlib
import io
import itertools
import json
import sys

import aiohttp
import msgspec

from tests.site.federation import wait_until


class Server:
    def __init__(self, process, log_path):
        self.process, self.log_path = process, log_path
        self.session = self.url = None

    def read_port(self):
        assert self.process.returncode is None, self.log_path.read_text()
        lines = self.log_path.read_text().splitlines(keepends=True)
        return next(
            (json.loads(line)["port"] for line in lines if '"listening"' in line and line[-1] == "\n"), None
        )

    async def send_request(self, path, body=None, **options):
        """Return the status, and the JSON value or the text. A `body` that is not bytes is sent as JSON."""
        data = body and io.BytesIO(body if isinstance(body, bytes) else msgspec.json.encode(body))
        method = "GET" if body is None else "POST"
        async with self.session.request(method, self.url + path, data=data, **options) as response:
            is_json = response.content_type == "application/json"
            return response.status, await (response.json() if is_json else response.text())

    async def score_patient(self, body):
        status, answer = await self.send_request("/v1/score", body)
        assert status == 200, answer
        return answer

    async def wait_for_version(self, version):
        async def is_served():
            return (await self.send_request("/v1/model"))[1].get("version") == version

        await wait_until(is_served)

    async def wait_for_warning(self, text):
        async def has_warning():
            return text in json.dumps((await self.send_request("/v1/model"))[1])

        await wait_until(has_warning)

    @contextlib.asynccontextmanager
    async def apply_load(self, bodies):
        """Yield the growing list of each body's index and answer, from three clients."""

        async def send_requests():
            for index in itertools.cycle(range(len(bodies))):
                answers.append((index, await self.score_patient(bodies[index])))

        answers = []
        async with asyncio.TaskGroup() as group:
            clients = [group.create_task(send_requests()) for _ in range(3)]
            yield answers
            for client in clients:
                client.cancel()


@contextlib.asynccontextmanager
async def run_server(log_path, *arguments, scheme="http"):
    """The server must exit with status 0 at SIGTERM."""
    with log_path.open("w") as log:
        command = (sys.executable, "-m", "mtfed", "serve", "--listen", "127.0.0.1:0", *map(str, arguments))
        server = Server(await asyncio.create_subprocess_exec(*command, stderr=log), log_path)
    try:
        server.url = f"{scheme}://127.0.0.1:{await wait_until(server.read_port)}"
        async with aiohttp.ClientSession() as server.session:
            yield server
    finally:
        with contextlib.suppress(ProcessLookupError):
            server.process.terminate()
        await server.process.wait()
    assert server.process.returncode == 0, log_path.read_text()


def list_predictions(answer):
    return [item["prediction"] for item in answer["predictions"]]
