"""`mtfed admin revoke --forget` after a migration that has frozen trained layers."""

import contextlib

import torch

from mtfed.admin.export import export_version
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.inference.export import load_export
from mtfed.protocol.configuration import ModelConfiguration
from mtfed.protocol.errors import ConfigurationError
from mtfed.simulation.members import SiteOptions
from mtfed.site.configuration import Policy
from tests.cluster import freezing_encoders
from tests.cluster.test_challengers import TASKS, train_until_converged
from tests.cluster.test_migrations import apply_changes
from tests.site.test_privacy import set_policy
from tests.support.open_bugs import mark_open_bug

TRAINABLE, FROZEN = (f"{freezing_encoders.__name__}:{name}" for name in ("Trainable", "FrozenInput"))


async def read_input_weights(cluster, version, directory):
    await export_version(cluster.admin, version, output_directory=directory / f"export-{version}")
    export = load_export(directory / f"export-{version}")
    encoder = load_encoder(export.definition, device="cpu")
    with encoder.bind_parameters(torch.tensor(export.model.encoder)):
        return encoder.module.input.weight.detach().flatten().clone()


@mark_open_bug("the frozen values are constants of the specification, which a restart keeps")
async def test_forgetting_a_site_resets_a_layer_that_it_trained_before_it_was_frozen(
    start_cluster, small_cohort, tmp_path
):
    """A refusal of the migration or of the option is correct too."""
    model = ModelConfiguration(encoder=TRAINABLE)
    cluster = await start_cluster(minimum_site_count=2, tasks=TASKS, model=model, last_version=3)
    policy = Policy(permitted_encoder=TRAINABLE)
    options = SiteOptions(data_directory=small_cohort / "sites/site-000", policy=policy)
    await cluster.add_sites(dict.fromkeys("abc", options))
    await cluster.wait_for_version(3)
    for site in cluster.sites.values():
        set_policy(site.state, permitted_encoder=(TRAINABLE, FROZEN))
    with contextlib.suppress(ConfigurationError):
        await apply_changes(cluster, model=ModelConfiguration(encoder=FROZEN))
        await cluster.sites["c"].kill()
        await cluster.admin.revoke_site("c", forgets=True)
        latest = await train_until_converged(cluster)
        initial, trained, forgotten = [
            await read_input_weights(cluster, version, tmp_path) for version in (0, 3, latest.version)
        ]
        assert (forgotten - initial).norm() < 0.1 * (trained - initial).norm()
