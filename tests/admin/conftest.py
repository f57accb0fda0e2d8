"""The sites' data, and a backup of their training."""

import asyncio
import contextlib
import shutil
from dataclasses import dataclass
from pathlib import Path

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from mtfed.admin.backup import create_backup
from mtfed.coordinator.dashboard.routes import create_dashboard_routes
from mtfed.protocol.errors import ErrorCode, RequestError
from mtfed.simulation.cluster import run_cluster
from tests.admin.federation import BACKUP_VERSION, get_site_directories, write_federation, write_sites
from tests.admin.large_history import TOKEN, LargeHistory
from tests.cluster.scenarios import ENDLESS_CYCLE


@dataclass(frozen=True)
class Backup:
    directory: Path
    admin_directory: Path


@pytest.fixture(scope="session")
def sites_directory(tmp_path_factory):
    return write_sites(tmp_path_factory.mktemp("sites"))


@pytest.fixture(scope="session")
def shared_backup(tmp_path_factory, sites_directory):
    directory = tmp_path_factory.mktemp("backup")

    async def train_and_back_up():
        path = write_federation(directory, last_version=BACKUP_VERSION)
        async with run_cluster(
            path, directory / "run", replica_count=1, options=ENDLESS_CYCLE.cluster
        ) as cluster:
            await cluster.add_sites(get_site_directories(sites_directory))
            await cluster.wait_for_version(BACKUP_VERSION)
            await create_backup(cluster.admin, directory / "backup")
            return Backup(directory / "backup", cluster.admin_directory)

    return asyncio.run(train_and_back_up())


@pytest.fixture
def backup(shared_backup, tmp_path):
    """A copy that the test may change."""
    return Backup(
        shutil.copytree(shared_backup.directory, tmp_path / "backup"),
        shutil.copytree(shared_backup.admin_directory, tmp_path / "admin"),
    )


@pytest.fixture
async def large_history_url():
    async def check_token(request):
        if request.headers.get("Authorization") != f"Bearer {TOKEN}":
            raise RequestError(ErrorCode.UNAUTHORIZED, "the token is wrong")

    application = web.Application()
    application.add_routes(create_dashboard_routes(LargeHistory(), authorize=check_token))
    async with TestServer(application) as server:
        yield str(server.make_url("/"))


@pytest.fixture
def start_training(tmp_path, sites_directory, monkeypatch):
    @contextlib.asynccontextmanager
    async def train_until_version_2(*, replica_count):
        path = write_federation(tmp_path, last_version=2)
        async with run_cluster(path, tmp_path / "run", replica_count=replica_count) as cluster:
            monkeypatch.setenv("MTFED_ADMIN_DIRECTORY", str(cluster.admin_directory))
            await cluster.add_sites(get_site_directories(sites_directory))
            await cluster.wait_for_version(2)
            yield cluster

    return train_until_version_2
