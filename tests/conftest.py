"""Fixtures for tests against a running cluster."""

import contextlib
import itertools
import math
from asyncio.selector_events import BaseSelectorEventLoop

import msgspec
import pytest

from mtfed.learning import schedule
from mtfed.protocol.configuration import FederationConfiguration, format_toml, read_toml
from mtfed.runtime.concurrency import count_usable_cpus
from mtfed.simulation.cluster import run_cluster
from mtfed.simulation.synthetic import synthesize_cohort
from tests.support.models import MIXED_TASKS, train_exports, write_mixed_cohort


def pytest_xdist_auto_num_workers():
    """The spare CPUs are for the tests' clusters, whose timeouts assume that a process gets to run."""
    return math.ceil(0.5 * count_usable_cpus())


@pytest.fixture(scope="session", autouse=True)
def close_late_connections():
    """asyncio's loop leaks a socket that it accepts just before the server closes. uvloop does not."""
    create_transport = BaseSelectorEventLoop._accept_connection2

    async def create_transport_if_serving(loop, factory, connection, extra, context, server, *arguments):
        if server.is_serving():
            await create_transport(loop, factory, connection, extra, context, server, *arguments)
        else:
            connection.close()

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(BaseSelectorEventLoop, "_accept_connection2", create_transport_if_serving)
        yield


@pytest.fixture(scope="session")
def small_cohort(tmp_path_factory):
    """A read-only synthetic cohort: federation.toml, features.csv, sites/site-000 to site-009, and test/."""
    directory = tmp_path_factory.mktemp("small-cohort")
    synthesize_cohort(directory, site_count=10, subject_count=2000)
    return directory


@pytest.fixture(scope="session")
def trained_exports(tmp_path_factory):
    """Two read-only exports of the tasks of `tests.support.models`."""
    return train_exports(tmp_path_factory.mktemp("trained-exports"))


@pytest.fixture(scope="session")
def mixed_export(tmp_path_factory):
    """A read-only export with a binary, a multiclass, an ordinal and a time-to-event task."""
    return train_exports(tmp_path_factory.mktemp("mixed-export"), MIXED_TASKS, write_mixed_cohort)[-1]


@pytest.fixture
async def start_cluster(small_cohort, tmp_path):
    """`await start_cluster(replica_count=1, site_count=0, options=None, **settings)` gives a `LocalCluster`.

    `settings` replace fields of the small cohort's `FederationConfiguration`. The pace is continuous,
    and only `last_version=None` lets the federation idle.
    """
    indexes, defaults = itertools.count(), {"pace": "continuous", "last_version": 10**9}
    async with contextlib.AsyncExitStack() as stack:

        async def start(*, replica_count=1, site_count=0, options=None, **settings):
            directory = tmp_path / f"cluster-{next(indexes)}"
            directory.mkdir()
            federation = read_toml(small_cohort / "federation.toml", FederationConfiguration)
            federation = msgspec.structs.replace(federation, **(defaults | settings))
            federation_path = directory / "federation.toml"
            federation_path.write_bytes(format_toml(federation))
            cluster = await stack.enter_async_context(
                run_cluster(federation_path, directory, replica_count=replica_count, options=options)
            )
            if site_count:
                paths = sorted((small_cohort / "sites").iterdir())[:site_count]
                await cluster.add_sites({path.name: path for path in paths})
            return cluster

        yield start


@pytest.fixture
def endless_cycle(monkeypatch):
    """Every round of a replica in this process trains. `tests.cluster.endless_cycle` is for other ones."""
    monkeypatch.setattr(schedule, "FINAL_ANNEALING", 0)
