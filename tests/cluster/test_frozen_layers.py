"""`mtfed admin revoke --forget` after a migration that has frozen trained layers."""

import asyncio

import numpy as np
import pytest
import torch

from mtfed.admin import migrations
from mtfed.admin.audit import audit_federation
from mtfed.admin.export import export_version
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.inference.export import load_export
from mtfed.protocol.configuration import ModelConfiguration
from mtfed.protocol.errors import ConfigurationError
from mtfed.simulation.members import SiteOptions
from mtfed.site.configuration import Policy
from tests.cluster import freezing_encoders
from tests.cluster.test_challengers import TASKS, train_until, train_until_converged
from tests.cluster.test_migrations import apply_changes
from tests.site.test_privacy import set_policy

TRAINABLE, FROZEN = (f"{freezing_encoders.__name__}:{name}" for name in ("Trainable", "FrozenInput"))


async def read_input_weights(cluster, version, directory):
    await export_version(cluster.admin, version, output_directory=directory / f"export-{version}")
    export = load_export(directory / f"export-{version}")
    encoder = load_encoder(export.definition, device="cpu")
    with encoder.bind_parameters(torch.tensor(export.model.encoder)):
        return encoder.module.input.weight.detach().flatten().clone()


@pytest.mark.parametrize("encoders", [[FROZEN], [FROZEN, TRAINABLE]], ids=["frozen", "unfrozen"])
async def test_forgetting_a_site_resets_a_layer_that_it_trained_before_it_was_frozen(
    start_cluster, small_cohort, tmp_path, encoders
):
    model = ModelConfiguration(encoder=TRAINABLE)
    cluster = await start_cluster(minimum_site_count=2, tasks=TASKS, model=model, last_version=3)
    policy = Policy(permitted_encoder=TRAINABLE)
    options = SiteOptions(data_directory=small_cohort / "sites/site-000", policy=policy)
    await cluster.add_sites(dict.fromkeys("abc", options))
    await cluster.wait_for_version(3)
    for site in cluster.sites.values():
        set_policy(site.state, permitted_encoder=(TRAINABLE, FROZEN))
    await apply_changes(cluster, model=ModelConfiguration(encoder=FROZEN))
    await cluster.wait_for_version(4)
    for encoder in encoders[1:]:
        await apply_changes(cluster, model=ModelConfiguration(encoder=encoder))
        await cluster.wait_for_version(5)
    await cluster.sites["c"].kill()
    await cluster.admin.revoke_site("c", forgets=True)
    if encoders[-1] == FROZEN:
        latest = await train_until_converged(cluster)
        initial, trained, served, forgotten = [
            await read_input_weights(cluster, version, tmp_path) for version in (0, 3, 6, latest.version)
        ]
        assert (
            torch.equal(forgotten, initial)
            and torch.equal(served, trained)
            and not torch.equal(trained, initial)
        )
    else:
        await train_until(cluster, 7)
        initial, challenger = (
            await cluster.admin.fetch_model(0),
            (await cluster.admin.fetch_model(6)).challenger,
        )
        assert np.array_equal(challenger.encoder, initial.encoder)
        with pytest.raises(ConfigurationError, match="would freeze weights that have the influence"):
            await apply_changes(cluster, model=ModelConfiguration(encoder=FROZEN))
    assert (await audit_federation(cluster.admin)).violations == ()


@pytest.mark.parametrize("commit_count", [0, 1])
async def test_freezing_a_layer_keeps_the_served_one_if_versions_are_committed_during_the_command(
    start_cluster, small_cohort, tmp_path, monkeypatch, commit_count
):
    model, version = ModelConfiguration(encoder=TRAINABLE), 3 + commit_count
    cluster = await start_cluster(minimum_site_count=2, tasks=TASKS, model=model, last_version=3)
    policy = Policy(permitted_encoder=TRAINABLE)
    options = SiteOptions(data_directory=small_cohort / "sites/site-000", policy=policy)
    await cluster.add_sites(dict.fromkeys("ab", options))
    await cluster.wait_for_version(3)
    plan_model_change, loop = migrations.plan_model_change, asyncio.get_running_loop()

    async def plan_and_train(*arguments):
        change = await plan_model_change(*arguments)
        await asyncio.wrap_future(asyncio.run_coroutine_threadsafe(train_until(cluster, version), loop))
        return change

    monkeypatch.setattr(migrations, "plan_model_change", plan_and_train)
    assert "Predictions are preserved" in await apply_changes(
        cluster, model=ModelConfiguration(encoder=FROZEN)
    )
    await cluster.wait_for_version(version + 1)
    before, after = [await read_input_weights(cluster, item, tmp_path) for item in (version, version + 1)]
    assert torch.equal(before, after)
    assert bool((await cluster.admin.fetch_model(version + 1)).challenger) == bool(commit_count)
    assert (await audit_federation(cluster.admin)).violations == ()
