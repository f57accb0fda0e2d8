"""A sample of everything that one release stores. `python -m tests.formats.sample` adds this release's.

After one refused round, five sites train a tiny encoder under masks, and validate it. The
sample's keys protect nothing else.
"""

import asyncio
import contextlib
import importlib.metadata
import shutil
import tarfile
import tempfile
from pathlib import Path

from msgspec.structs import replace
from torch import nn

import mtfed
from mtfed.admin.backup import create_backup
from mtfed.admin.client import AdminClient
from mtfed.admin.directory import AdminDirectory
from mtfed.admin.export import export_version
from mtfed.admin.provisioning import initialize_cluster, rotate_certificates
from mtfed.coordinator.replica import run_replica
from mtfed.learning.state import read_state
from mtfed.protocol.base import format_json
from mtfed.protocol.cluster import ReplicaAddress, ReplicaConfiguration, ReplicaPaths
from mtfed.protocol.configuration import format_toml, read_toml
from mtfed.runtime.concurrency import cancel_tasks
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.simulation.registration import register_tasks
from mtfed.site.commands.enrollment import enroll_site
from mtfed.site.configuration import NetworkSettings, Policy, ResourceSettings
from mtfed.site.loop import run_site
from mtfed.site.state import SiteState
from tests.admin.federation import write_federation
from tests.site.federation import wait_for_installation, wait_until, write_dataset

SAMPLE_DIRECTORY = Path(__file__).with_name("samples")
_SITE_IDS = ("alpha", "beta", "gamma", "delta", "epsilon")
_LAST_VERSION = 24
ENCODER = "tests.formats.sample:create_encoder"


def create_encoder(*, code_count, channel_count):
    return nn.Sequential(nn.Flatten(), nn.Linear(code_count * channel_count, 4))


@contextlib.asynccontextmanager
async def run_in_background(*coroutines):
    tasks = [asyncio.create_task(coroutine) for coroutine in coroutines]
    try:
        yield
    finally:
        await cancel_tasks(tasks)
        for task in tasks:
            if not task.cancelled():
                task.result()


def list_sites(directory):
    return [SiteState(path.parent) for path in sorted(directory.glob("*/site.toml"))]


async def train_sites(directory, admin, version, **changes):
    """Apply `changes` to the settings, and run the sites until they have installed `version`."""
    await admin.apply_settings(replace((await admin.get_status()).settings, last_version=version, **changes))
    sites = list_sites(directory)
    async with run_in_background(*(run_site(site.directory) for site in sites)):
        for site in sites:
            await wait_for_installation(site, version)


def update_site_configuration(state, **changes):
    state.configuration_path.write_bytes(format_toml(replace(state.read_configuration(), **changes)))


def move_replica(sample, address):
    """Give the sample's replica a free port and a current certificate."""
    admin, path = AdminDirectory(sample / "admin"), ReplicaPaths(sample / "replica").configuration
    admin.write_configuration(replace(admin.read_configuration(), replicas=(address,)))
    path.write_bytes(format_toml(replace(read_toml(path, ReplicaConfiguration), replicas=(address,))))
    rotate_certificates(admin.root, sample)


async def _add_sites(directory, admin, site_ids):
    for site_id in site_ids:
        await enroll_site(
            await admin.invite_site(site_id),
            state_directory=directory / site_id,
            data_directory=directory / "data",
            policy=Policy(permitted_encoder=ENCODER),
            network=NetworkSettings(proxy=""),
            resources=ResourceSettings(device="cpu"),
        )
        await register_tasks(directory / site_id)


async def _write_sample(directory, port):
    write_dataset(directory / "data", subject_count=60)
    path = write_federation(directory, model={"encoder": ENCODER}, encoder_quorum=3, round_seconds=10)
    initialize_cluster(path, directory, addresses=[ReplicaAddress(name="replica", host=HOST, port=port)])
    async with (
        run_in_background(run_replica(directory / "replica")),
        AdminClient(directory / "admin") as admin,
    ):
        await _add_sites(directory, admin, _SITE_IDS[:2])

        async def is_round_open():
            return (await admin.get_status()).current_round

        await wait_until(is_round_open)  # It keeps the encoder quorum of 3, and is refused.
        await _add_sites(directory, admin, _SITE_IDS[2:])
        await train_sites(directory, admin, _LAST_VERSION, encoder_quorum=None, round_seconds=600.0)
        manifest = await admin.get_manifest()
        assert manifest.answers and read_state(manifest).cycle.has_ended
        (directory / "invitation.json").write_bytes(format_json(await admin.invite_site("invited")))
        await admin.invite_site("revoked")
        await create_backup(admin, directory / "backup")
        await admin.revoke_site("revoked")
        await export_version(admin, output_directory=directory / "export")

    predictions = mtfed.load_model(directory / "export", permitted_encoder=ENCODER).predict(
        directory / "data"
    )
    (directory / "predictions.json").write_bytes(format_json(predictions["prediction"].to_list()))
    for state in list_sites(directory):
        update_site_configuration(state, data_directory=Path("../data"))
        shutil.rmtree(state.cache_directory)


def main():
    path = SAMPLE_DIRECTORY / f"{importlib.metadata.version('mtfed')}.tar.xz"
    with tempfile.TemporaryDirectory() as directory, reserve_ports() as port:
        asyncio.run(_write_sample(Path(directory), port))
        with tarfile.open(path, "x:xz") as archive:  # A release's sample is never replaced.
            archive.add(directory, ".")


if __name__ == "__main__":
    main()
