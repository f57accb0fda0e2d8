"""A migration that an earlier release has scheduled, and left pending."""

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from mtfed.codec.migration import MIGRATION_PREAMBLE, encode_migration, parse_migration
from mtfed.data.schema import read_features
from tests.cluster.test_migrations import apply_changes, assert_valid_history, compute_exported_outputs
from tests.coordinator.clusters import train_until


def convert_to_release_0_5_0(step, _):
    migration, values = parse_migration(step)
    header = encode_migration(replace(migration, keeps_output_paths=UNSET)).removeprefix(MIGRATION_PREAMBLE)
    return b"".join([b"MTFG\x03", header, values.read_remainder()])


async def test_a_pending_migration_of_an_earlier_release_changes_no_served_prediction(
    start_cluster, small_cohort, tmp_path, monkeypatch
):
    monkeypatch.setattr("mtfed.admin.migrations.defer_migration", convert_to_release_0_5_0)
    features = read_features(small_cohort / "features.csv")
    cluster = await start_cluster(site_count=2, last_version=2)
    await cluster.wait_for_version(2)
    await apply_changes(cluster, features=features[4:])
    await cluster.wait_for_version(3)
    before = await compute_exported_outputs(cluster.admin, 2, tmp_path, small_cohort)
    np.testing.assert_array_equal(
        await compute_exported_outputs(cluster.admin, 3, tmp_path, small_cohort), before
    )
    await train_until(cluster, 5)
    assert len((await cluster.admin.fetch_model(5)).in_force.specification.features) == len(features) - 4
    await assert_valid_history(cluster.admin, migration_versions=[3])
