import asyncio
import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
import tomli_w

from mtfed.admin.client import AdminClient
from mtfed.admin.provisioning import initialize_cluster
from mtfed.coordinator.replica import run_replica
from mtfed.protocol.cluster import ReplicaAddress, Service
from mtfed.runtime import failpoints
from mtfed.simulation.ports import HOST, reserve_ports
from tests.site.federation import CODES, TASKS, THREAD_CALLS, Federation, cancel_task
from tests.site.inspecting_proxy import InspectingProxy


@pytest.fixture
def install_hook(monkeypatch):
    monkeypatch.setattr(failpoints, "_hooks", [])
    return failpoints.install_hook


def track_thread_calls(monkeypatch):
    submit = ThreadPoolExecutor.submit

    def submit_tracked(executor, function, /, *arguments, **options):
        future = submit(executor, function, *arguments, **options)
        if (calls := THREAD_CALLS.get()) is not None:
            calls.add(future)
            future.add_done_callback(calls.discard)
        return future

    monkeypatch.setattr(ThreadPoolExecutor, "submit", submit_tracked)


@pytest.fixture
async def start_federation(tmp_path, monkeypatch):
    """Yield a function that starts a coordinator. Its keywords are keys of federation.toml."""
    track_thread_calls(monkeypatch)
    async with contextlib.AsyncExitStack() as stack:

        async def start(*, encoder="small", **settings):
            (tmp_path / "features.csv").write_text(
                "code,mean,std\n" + "".join(f"{code},0,1\n" for code in CODES)
            )
            document = {
                "name": "test",
                "features": "features.csv",
                "model": {"encoder": encoder},
                "tasks": {task: {"type": "binary", "quorum": 1} for task in TASKS},
                "training": {"step_count": 2},
                "pace": "continuous",
                "minimum_site_count": 1,
                "encoder_quorum": 1,
                "last_version": 1,
            }
            (tmp_path / "federation.toml").write_text(tomli_w.dumps(document | settings))
            address = ReplicaAddress(name="replica", host=HOST, port=stack.enter_context(reserve_ports()))
            initialize_cluster(tmp_path / "federation.toml", tmp_path, addresses=[address])
            replica = asyncio.create_task(run_replica(tmp_path / "replica"))
            stack.push_async_callback(cancel_task, replica)
            admin = await stack.enter_async_context(AdminClient(tmp_path / "admin", timeout_seconds=60))
            proxy = InspectingProxy(tmp_path, address.get_url(Service.API), tmp_path / "replica/tls/ca.pem")
            federation = Federation(tmp_path, admin, await stack.enter_async_context(proxy), encoder)
            federation.address, federation.replica_task = address, replica

            @stack.push_async_callback
            async def stop_sites():
                for state in list(federation.site_tasks):
                    await federation.stop_site(state)

            return federation

        yield start
