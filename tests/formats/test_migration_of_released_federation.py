"""Adding a code to a federation that release 0.1.0 created and trained."""

import asyncio

import numpy as np
import pytest

import mtfed
from mtfed.admin.audit import audit_federation
from mtfed.admin.client import AdminClient
from mtfed.admin.export import export_version
from mtfed.coordinator.replica import run_replica
from mtfed.model.inference.export import load_export
from mtfed.protocol.errors import StaleHeadWarning
from mtfed.simulation.ports import HOST, reserve_ports
from mtfed.site.state import SiteState
from tests.admin.federation import write_federation
from tests.formats.sample import run_in_background, train_sites
from tests.formats.test_upgrade import ReleasedBuild, wait_for_released_build
from tests.site.federation import wait_until, write_dataset
from tests.support.commands import invoke_successfully

FINAL_VERSION = 24
"""After the migration's version 3, the shortest challenger has 21 rounds."""


async def predict_version(admin, version, directory):
    await export_version(admin, version, output_directory=directory / "export")
    encoder = load_export(directory / "export").definition.encoder
    return mtfed.load_model(directory / "export", permitted_encoder=encoder).predict(directory / "data")[
        "prediction"
    ]


@pytest.mark.timeout(1800)
async def test_a_released_federation_gains_a_code_and_keeps_its_architecture(tmp_path):
    released, admin_directory = ReleasedBuild(tmp_path), tmp_path / "cluster" / "admin"
    write_dataset(tmp_path / "data")
    path = write_federation(tmp_path, last_version=2)
    (tmp_path / "features.csv").write_text("code,mean,std\nlactate,0,1\nheart_rate,0,1\n")
    with reserve_ports() as port:
        await released.run_command(
            "init", path, "--output-directory", "cluster", "--replica", f"{HOST}:{port}"
        )
        with released.run_service("coordinator", "run", "cluster/replica-1"):
            await wait_for_released_build(
                (tmp_path / "cluster/replica-1/data/metadata/metadata.sqlite").exists
            )
            for site_id in ("alpha", "beta"):
                await released.run_command("admin", "invite", site_id)
                await released.enroll_site(site_id)
            with (
                released.run_service("site", "run", "--state-directory", "alpha"),
                released.run_service("site", "run", "--state-directory", "beta"),
            ):
                await wait_for_released_build(
                    lambda: list(SiteState(tmp_path / "beta").model_directory.glob("snapshot/2-*"))
                )

        async with (
            run_in_background(run_replica(tmp_path / "cluster" / "replica-1")),
            AdminClient(admin_directory, timeout_seconds=120) as admin,
        ):
            assert (await admin.get_latest()).version == 2
            write_federation(tmp_path, last_version=2)
            await asyncio.to_thread(
                invoke_successfully, "admin", "apply", path, "--admin-directory", admin_directory
            )

            async def has_migrated():
                return (await admin.get_latest()).version == 3

            await wait_until(has_migrated)  # New settings would cancel a pending migration.
            await train_sites(tmp_path, admin, FINAL_VERSION)
            expected = await predict_version(admin, 2, tmp_path)
            with pytest.warns(StaleHeadWarning):
                np.testing.assert_allclose(await predict_version(admin, 3, tmp_path), expected, atol=1e-6)
            # A challenger trains, with the added code. The served model changes only at its promotion.
            np.testing.assert_array_equal(
                (await admin.fetch_model(6)).encoder, (await admin.fetch_model(3)).encoder
            )
            cycle, model = (await admin.get_status()).cycle, await admin.fetch_model(FINAL_VERSION)
            assert (cycle.reason, cycle.challenger, model.challenger) == ("migration", "promoted", None)
            assert len(model.encoder) > len((await admin.fetch_model(2)).encoder)
            assert not np.allclose(await predict_version(admin, FINAL_VERSION, tmp_path), expected, atol=1e-3)
            definition = await admin.read_definition(await admin.get_manifest())
            assert (definition.format_version, len(definition.features)) == (1, 3)
            assert (await audit_federation(admin)).violations == ()
