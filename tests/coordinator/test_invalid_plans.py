"""Nothing is committed that its readers refuse."""

import asyncio

from msgspec.structs import replace

from mtfed.data.schema import read_features, write_features
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.rounds import RoundPlan
from mtfed.protocol.settings import CodecSettings
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.cluster import run_cluster
from mtfed.storage import records, sqlite
from mtfed.storage.blobs import BlobStore
from tests.admin.federation import write_federation
from tests.coordinator.clusters import apply_settings
from tests.site.federation import wait_until, write_dataset


async def test_settings_that_give_an_invalid_plan_stall_the_rounds_until_they_are_corrected(tmp_path):
    write_dataset(tmp_path / "data", tasks=("mortality", "sepsis"), subject_count=100)
    path = write_federation(tmp_path, last_version=13)
    async with run_cluster(path, tmp_path / "run", replica_count=1) as cluster:
        await cluster.add_sites(dict.fromkeys("abcde", tmp_path / "data"))  # Their rounds are masked.
        await cluster.wait_for_version(13)  # The low rate at the end of a cycle multiplies the noise.
        await apply_settings(cluster, last_version=14, training=TrainingSettings(encoder_noise=1e30))

        async def get_stalled_status():
            cluster.check_processes()
            return (status := await cluster.admin.get_status()).is_stalled and status

        assert "encoder_noise" in (await wait_until(get_stalled_status)).replicas[0].alerts[0]
        await apply_settings(cluster, training=TrainingSettings())
        await cluster.wait_for_version(14)


async def test_the_lowest_downlink_rate_is_not_rounded_below_its_bound(start_cluster, small_cohort, tmp_path):
    features, path = read_features(small_cohort / "features.csv"), tmp_path / "features.csv"
    # With the parameter count n of 42 codes, 0.01 * n / n is below 0.01.
    added = [replace(features[0], code=f"ADDED{index}") for index in range(42 - len(features))]
    write_features(path, [*features, *added])
    codec = CodecSettings(downlink_bits=0.01)
    cluster = await start_cluster(site_count=2, last_version=1, features=path, codec=codec)
    await cluster.wait_for_version(1, timeout_seconds=120)


async def test_a_round_whose_stored_plan_is_invalid_is_refused(start_cluster):
    cluster = await start_cluster(site_count=2, last_version=1)
    await cluster.wait_for_version(1)
    replica = cluster.replicas["replica-1"]
    with cluster.breakpoints.arm_breakpoint(Failpoint.OPEN_WRITTEN, lambda _: True) as hold:
        await cluster.admin.pause_training()
        await apply_settings(cluster, last_version=2)
        resumption = asyncio.create_task(cluster.admin.resume_training())
        await cluster.supervise_operation(hold, "the opening of round 2")
        await replica.kill()
    blobs = BlobStore(replica.paths.blob_directory)
    async with sqlite.SqliteStore(replica.paths.metadata_directory / sqlite.FILE_NAME) as store:
        record = decode((await store.get_range(records.ROUND_KEY)).entries[0].value, records.RoundRecord)
        plan = decode(blobs.get_path(records.get_plan_key(record)).read_bytes(), RoundPlan)
        data = encode(replace(plan, downlink_bits=0.009))
        record = replace(record, plan_hash=hash_bytes(data))
        blobs.put_blob(records.get_plan_key(record), data)
        await store.commit_transaction(conditions={}, puts={records.ROUND_KEY: encode(record)})
    await replica.start()
    await resumption
    await cluster.wait_for_version(2)
    assert [result.version is None for result in cluster.rounds[2:]] == [True, False]
