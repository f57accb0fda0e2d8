"""Multiclass, ordinal and time-to-event tasks on real processes, through two cycles and a migration."""

import shutil

import polars as pl

import mtfed
from mtfed.admin.audit import audit_federation
from mtfed.data.schema import read_features
from mtfed.protocol.learning import CycleReason, TaskSettings
from tests.admin.commands import run_command
from tests.cluster.test_challengers import train_until_converged
from tests.cluster.test_migrations import apply_changes, assert_promises_hold, create_absent_features
from tests.coordinator.clusters import train_until

CLASSES = ("short", "medium", "long")
TASKS = {
    "stay_class": TaskSettings(type="multiclass", classes=CLASSES),
    "stay_grade": TaskSettings(type="ordinal", classes=CLASSES),
    "discharge": TaskSettings(type="time_to_event", horizons_days=(2, 5)),
}


def write_labels(source_directory, directory):
    """Derive all three tasks from the length of stay. Every third subject is censored after 4 days."""
    shutil.copytree(source_directory, directory, ignore=shutil.ignore_patterns("labels"))
    stays, days = pl.read_parquet(source_directory / "labels/length_of_stay/*.parquet"), pl.col("float_value")
    is_censored = (pl.col("subject_id") % 3 == 0) & (days > 4)
    classes = {"integer_value": (days > 2).cast(pl.Int64) + (days > 5)}
    durations = {"float_value": pl.when(is_censored).then(4).otherwise(days), "boolean_value": ~is_censored}
    for task, columns in zip(TASKS, [classes, classes, durations], strict=True):
        (directory / "labels" / task).mkdir(parents=True)
        table = stays.select("subject_id", "prediction_time", **columns)
        table.write_parquet(directory / "labels" / task / "0.parquet")
    return directory


async def test_all_types_converge_through_a_migration_and_are_exported(start_cluster, small_cohort, tmp_path):
    directory = write_labels(small_cohort / "test", tmp_path / "test")
    site_directory = write_labels(small_cohort / "sites" / "site-000", tmp_path / "site")
    cluster = await start_cluster(minimum_site_count=5, tasks=TASKS, last_version=1)
    await cluster.add_sites(dict.fromkeys("abcde", site_directory))
    await train_until_converged(cluster)
    features = (*create_absent_features(3), *read_features(small_cohort / "features.csv"))
    await apply_changes(cluster, features=features, last_version=10**9)
    await train_until_converged(cluster, reason=CycleReason.MIGRATION)
    assert (await cluster.admin.get_status()).cycle.gains.keys() == TASKS.keys()
    assert (await audit_federation(cluster.admin)).violations == ()
    await assert_promises_hold(cluster)

    await run_command(
        "export", "--output-directory", tmp_path / "model", "--admin-directory", cluster.admin_directory
    )
    metrics = mtfed.load_model(tmp_path / "model").evaluate(directory)
    assert all(metrics[task].auroc > 0.55 for task in TASKS)


async def test_revised_labels_of_a_task_with_several_outputs_start_a_cycle(
    start_cluster, small_cohort, tmp_path
):
    directory = write_labels(small_cohort / "sites" / "site-000", tmp_path / "site")
    cluster = await start_cluster(minimum_site_count=5, tasks={"stay_class": TASKS["stay_class"]})
    await cluster.add_sites(dict.fromkeys("abcde", directory))
    version = (await train_until_converged(cluster)).version
    for site in cluster.sites.values():
        await site.kill()
    path = directory / "labels" / "stay_class" / "0.parquet"
    pl.read_parquet(path).with_columns(integer_value=2 - pl.col("integer_value")).write_parquet(path)
    await cluster.start_sites(list(cluster.sites))
    await train_until(cluster, version + 10)
    assert (await cluster.admin.get_status()).cycle.reason == CycleReason.SHIFT
