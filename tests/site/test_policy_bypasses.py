"""Every read of labels and of held-out subjects passes the site's policy."""

import asyncio
from datetime import timedelta

import polars as pl
import pytest
from msgspec.structs import replace

from mtfed.admin.evaluation import evaluate_version, read_model_card
from mtfed.data.labels.derived.records import read_derivation
from mtfed.protocol.errors import DataError
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.task_definitions.documents import hash_definition, read_definition
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.state import SiteState
from mtfed.site.task_definitions import DerivationOutcome, derive_site_labels, store_definition
from tests.data.samples import NOW, create_labels, write_meds, write_parquet
from tests.data.test_task_definitions import TEMPLATES
from tests.site.federation import TASKS, write_dataset
from tests.site.test_export import wait_for_retention
from tests.site.test_monitoring import END_TIME, write_admissions
from tests.support.commands import invoke_command, invoke_successfully
from tests.support.open_bugs import check_setup

DAY, HELD_OUT_ID = timedelta(days=1), 100
MORTALITY = read_definition(TEMPLATES / "mortality.yaml")
BINARY = TaskSettings(type="binary")
READMISSION = TaskSettings(type="time_to_event", horizons_days=(30,))


def create_stay(subject_id, start, outcome="HOSPITAL_DISCHARGE"):
    return [(subject_id, start, "HOSPITAL_ADMISSION", None), (subject_id, start + 3 * DAY, outcome, None)]


def write_stays(directory, other_events):
    """A training subject is admitted on each of 60 days, and survives."""
    events = [event for index in range(60) for event in create_stay(index, NOW + index * DAY)]
    splits = dict.fromkeys(range(60), "train") | {HELD_OUT_ID: "held_out"}
    return write_meds(directory, events + other_events, labels={}, splits=splits)


def derive_exclusions(directory, text, *, task=BINARY, is_accepted=True, is_defined=True):
    """Return the reasons that the site registers, by task."""
    state, key = SiteState(directory.with_suffix(".state")), hash_definition(text)
    store_definition(state, text)
    policy = Policy(accepted_definitions={"task": key} if is_accepted else {}, allows_evaluation=False)
    tasks = {"task": replace(task, definition=key if is_defined else None)}
    outcome = derive_site_labels(state, SiteConfiguration(data_directory=directory, policy=policy), tasks)
    return {name: reason for name, (reason, _) in outcome.exclusions.items()}


@pytest.mark.parametrize("is_defined", [True, False])
def test_derived_labels_stay_excluded_after_the_site_withdraws_its_acceptance(tmp_path, is_defined):
    directory = write_stays(tmp_path / "meds", create_stay(60, NOW, "MEDS_DEATH"))
    check_setup(not derive_exclusions(directory, MORTALITY), "the accepted task is excluded")
    assert "task" in derive_exclusions(directory, MORTALITY, is_accepted=False, is_defined=is_defined)


def test_accepted_and_locally_derived_labels_train_without_the_federations_definition(tmp_path):
    accepted, local = (write_stays(tmp_path / name, create_stay(60, NOW, "MEDS_DEATH")) for name in "ab")
    assert (
        derive_exclusions(accepted, MORTALITY)
        == derive_exclusions(accepted, MORTALITY, is_defined=False)
        == {}
    )
    invoke_successfully("data", "label", local, f"task={TEMPLATES / 'mortality.yaml'}")
    state, configuration = SiteState(tmp_path / "state"), SiteConfiguration(data_directory=local)
    assert derive_site_labels(state, configuration, {"task": BINARY}) == DerivationOutcome()
    (local / "labels/task/definition.json").write_text('{"author": "another tool"}')
    assert derive_site_labels(state, configuration, {"task": BINARY}) == DerivationOutcome()


def test_a_budget_isolates_the_subjects_of_locally_derived_labels(tmp_path):
    directory = write_stays(tmp_path / "meds", [])
    invoke_successfully("data", "label", directory, f"task={TEMPLATES / 'readmission.yaml'}")
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=3))
    configuration = SiteConfiguration(data_directory=directory, policy=policy)
    assert not derive_site_labels(
        SiteState(tmp_path / "state"), configuration, {"task": READMISSION}
    ).exclusions
    assert read_derivation(directory, "task").isolates_subjects


def test_a_held_out_death_does_not_change_the_registered_exclusions(tmp_path):
    first, second = (
        derive_exclusions(write_stays(tmp_path / outcome, create_stay(HELD_OUT_ID, NOW, outcome)), MORTALITY)
        for outcome in ("HOSPITAL_DISCHARGE", "MEDS_DEATH")
    )
    assert first == second


def test_a_held_out_stay_does_not_change_the_training_subjects_labels(tmp_path):
    template = read_definition(TEMPLATES / "readmission.yaml")
    labels = []
    for day_count in (0, 80):
        directory = write_stays(tmp_path / str(day_count), create_stay(HELD_OUT_ID, NOW + day_count * DAY))
        derive_exclusions(directory, template, task=READMISSION)
        rows = pl.read_parquet(directory / "labels/task/*.parquet").filter(pl.col("subject_id") < 60)
        labels.append(sorted(rows.rows()))
    assert labels[0] == labels[1]


@pytest.mark.parametrize("task", ["hiv", "lactate"])
async def test_the_monitor_opens_no_labels_outside_of_the_allowed_tasks(start_federation, tmp_path, task):
    """`lactate` is also an event's code. Only a reader of the labels can find their contradiction."""
    write_admissions(directory := tmp_path / "alpha-data")
    federation = await start_federation(last_version=2)
    state = await federation.enroll_site(policy=Policy(allowed_tasks=TASKS))
    federation.start_site(state)
    await wait_for_retention(state, "installed", 2)
    await federation.stop_site(state)
    labels = create_labels([(17, END_TIME, True), (17, END_TIME, False)])
    write_parquet(directory / f"labels/{task}/0.parquet", labels)
    try:
        result = await asyncio.to_thread(
            invoke_command, "site", "monitor", "--state-directory", state.directory
        )
        output = result.output
    except DataError as error:
        output = str(error)
    assert f"labels/{task}" not in output


@pytest.mark.parametrize(("rare_count", "expected"), [(40, {1}), (1, {0})])
async def test_an_evaluation_needs_the_minimum_in_the_rarest_class(
    start_federation, tmp_path, rare_count, expected
):
    classes = [0, 1, 2] * 100 + [0, 1] * 40 + [2] * rare_count
    write_dataset(directory := tmp_path / "alpha-data", tasks=(), subject_count=len(classes))
    time = pl.read_parquet(directory / "data/0.parquet")["time"][0] + timedelta(hours=4)
    labels = create_labels([(index, time, value) for index, value in enumerate(classes)], "integer_value")
    write_parquet(directory / "labels/stage/0.parquet", labels)
    splits = pl.DataFrame({"subject_id": range(300, len(classes)), "split": "held_out"})
    write_parquet(directory / "metadata/subject_splits.parquet", splits)
    task = {"type": "multiclass", "classes": ["a", "b", "c"], "quorum": 1}
    federation = await start_federation(tasks={"stage": task}, last_version=2)
    state = await federation.enroll_site(policy=Policy(class_minimum_scope="site"))
    federation.start_site(state)
    await federation.wait_for_version(2)
    await federation.admin.set_tag("clinical", 2)
    await wait_for_retention(state, "tagged", 2)
    await federation.apply_settings(last_version=None)
    await evaluate_version(federation.admin, 2)
    card = (await read_model_card(federation.admin, 2)).tasks["stage"]
    check_setup(card.held_out and not card.pending_site_count, f"the site has not scored the version: {card}")
    assert {result.site_count for result in card.held_out.values()} == expected
