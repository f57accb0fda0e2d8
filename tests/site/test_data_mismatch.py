"""A site whose data does not fit the schema declines with a code, and joins once the data is corrected."""

import polars as pl

from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.protocol.site_api import DeclineReason, ExclusionReason
from mtfed.site.configuration import Policy
from tests.site.federation import CODES, get_site_status, wait_until, write_dataset


async def test_the_administrator_sees_each_mismatch_and_a_mapping_ends_it(start_federation):
    # A decline is final for its round, so round 1 must not open before the data is corrected.
    federation = await start_federation(minimum_site_count=2)
    site = await federation.enroll_site()
    directory = site.read_configuration().data_directory

    async def has_reason(reason):
        return (await get_site_status(federation.admin, "alpha")).decline_reason == reason

    write_dataset(directory, scale=1000)
    federation.start_site(site)
    await wait_until(lambda: has_reason(DeclineReason.WRONG_UNIT))
    assert not federation.list_pieces()

    (directory / MAPPING_FILE).parent.mkdir()
    lines = ["local_code,code,factor", *(f"{code},{code},0.001" for code in CODES)]
    (directory / MAPPING_FILE).write_text("\n".join(lines))
    await federation.apply_settings(minimum_site_count=1)
    await federation.wait_for_version(1)
    assert await federation.list_contributors(1) == ["alpha"]

    shard_path = directory / "data/0.parquet"
    pl.read_parquet(shard_path).filter(pl.col("subject_id") < 15).write_parquet(shard_path)
    await wait_until(lambda: has_reason(DeclineReason.MISSING_EVENTS))


async def test_only_the_regression_task_whose_labels_would_be_clipped_is_left_out(start_federation):
    tasks = {"unscaled": {"type": "regression"}, "scaled": {"type": "regression", "mean": 150, "std": 90}}
    federation = await start_federation(tasks=tasks)
    site = await federation.enroll_site()
    directory = site.read_configuration().data_directory / "labels"
    labels = pl.read_parquet(directory / "sepsis/0.parquet").select(
        "subject_id", "prediction_time", float_value=pl.col("subject_id").replace(7, 10**6).cast(pl.Float32)
    )
    for task in tasks:
        (directory / task).mkdir()
        labels.write_parquet(directory / task / "0.parquet")
    federation.start_site(site)
    await federation.wait_for_version(1)

    status = await get_site_status(federation.admin, "alpha")
    assert list(status.label_counts) == ["scaled"]
    assert status.excluded_tasks == {"unscaled": ExclusionReason.WRONG_LABEL_SCALE}


async def test_a_damaged_file_of_an_excluded_task_does_not_stop_a_site(start_federation):
    federation = await start_federation()
    site = await federation.enroll_site(policy=Policy(allowed_tasks=("sepsis",)))
    path = site.read_configuration().data_directory / "labels/hiv/train/0.parquet"
    path.parent.mkdir(parents=True)
    path.write_bytes(b"PAR1")
    federation.start_site(site)

    async def has_registered():
        status = await get_site_status(federation.admin, "alpha")
        return status.label_counts or status.decline_reason

    await wait_until(has_registered)
    assert list((await get_site_status(federation.admin, "alpha")).label_counts) == ["sepsis"]
