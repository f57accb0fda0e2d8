"""A process that runs the proxies of many sites. It exits at the end of its standard input."""

import asyncio
import signal
import sys

import msgspec
import uvloop

from mtfed.simulation.network.link import Link
from mtfed.simulation.network.proxy import SiteProxy
from mtfed.storage.files import raise_open_file_limit


async def serve_proxies() -> None:
    proxies: dict[str, SiteProxy] = {}
    async with asyncio.TaskGroup() as task_group:
        tasks = []
        while line := await asyncio.to_thread(sys.stdin.buffer.readline):
            for site_id, link in msgspec.json.decode(line, type=dict[str, Link]).items():
                if site_id in proxies:
                    proxies[site_id].set_link(link)
                else:
                    proxies[site_id] = SiteProxy(link)
                    tasks.append(task_group.create_task(proxies[site_id].serve_connections()))
            statuses = {site_id: proxy.get_status() for site_id, proxy in proxies.items()}
            sys.stdout.buffer.write(msgspec.json.encode(statuses) + b"\n")
            sys.stdout.buffer.flush()
        for task in tasks:
            task.cancel()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent handles Ctrl-C.
    raise_open_file_limit()
    uvloop.run(serve_proxies())
