"""`admin apply` with `model.initial_weights`, on a running replica."""

import asyncio

import pytest
from msgspec.structs import replace

from mtfed.aggregation.aggregate import create_genesis_manifest
from mtfed.data.schema import read_features, write_features
from mtfed.model.inference.export import export_model
from mtfed.protocol.configuration import FederationConfiguration, ModelConfiguration, format_toml, read_toml
from mtfed.protocol.errors import ConfigurationError
from mtfed.simulation.in_process import define_federation
from tests.support.commands import invoke_successfully


async def test_other_initial_weights_are_refused_instead_of_ignored(start_cluster, small_cohort, tmp_path):
    federation, models = read_toml(small_cohort / "federation.toml", FederationConfiguration), []
    for seed in range(2):
        definition, model = define_federation(replace(federation, seed=seed))
        manifest = create_genesis_manifest(definition, settings=federation.get_settings(), model=model)
        export_model(tmp_path / str(seed), definition=definition, manifest=manifest, model=model)
        models.append(ModelConfiguration(initial_weights=tmp_path / str(seed) / "model.safetensors"))
    cluster = await start_cluster(model=models[0])

    async def apply_model(model, **changes):
        (path := tmp_path / "federation.toml").write_bytes(
            format_toml(replace(federation, model=model, **changes))
        )
        arguments = "admin", "apply", path, "--admin-directory", cluster.admin_directory
        await asyncio.to_thread(invoke_successfully, *arguments)

    with pytest.raises(ConfigurationError, match="other weights than the encoder started from at version 0"):
        await apply_model(models[1])
    write_features(features_path := tmp_path / "features.csv", read_features(federation.features)[::-1])
    changes = [
        (ModelConfiguration(encoder="tests.model.encoders:Plain"), {}),
        (models[1], {}),
        (models[1], {"features": features_path}),
    ]
    await apply_model(models[0])
    for version, (model, settings) in enumerate(changes, 1):
        await apply_model(model, **settings)
        await cluster.wait_for_version(version)
    await apply_model(models[1], features=features_path)
    with pytest.raises(ConfigurationError, match="started from at version 2"):
        await apply_model(models[0], features=features_path)
