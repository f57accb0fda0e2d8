"""The encoder learns beside a dominant site, and a cycle does not converge through withheld rounds."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.coordinator.api.site_status import list_encoder_alerts
from mtfed.coordinator.api.status import _describe_cycle
from mtfed.learning.directive import get_directive
from mtfed.learning.state import read_state
from mtfed.model.training import local_steps
from mtfed.protocol.learning import AggregationSettings, CycleReason
from mtfed.protocol.settings import Settings
from mtfed.site.configuration import Policy
from mtfed.storage.records import SettingsRecord
from mtfed.updates.assignments import create_assignment
from tests.learning.cohort import TASKS, Cohort, create_federation
from tests.masking.test_shared_protection import COMMON_TASK, create_dominated_federation


def get_weights(manifest):
    return {update.receipt.site_id: update.weight for update in manifest.updates}


def test_tasks_below_their_quorum_add_nothing_to_their_sites_weight(tmp_path):
    single_site_tasks = {f"days_{index}": TASKS["days"] for index in range(5)}
    site = Cohort(4000, seed=2).split_sites(1)["site-0"]
    training, validation = (
        dataclasses.replace(part, labels=part.labels | dict.fromkeys(single_site_tasks, part.labels["days"]))
        for part in (site.training, site.validation)
    )
    sites = Cohort(600, seed=1).split_sites(4)
    sites["large"] = dataclasses.replace(site, training=training, validation=validation)
    federation = create_federation(tmp_path, sites, tasks=COMMON_TASK | single_site_tasks, policy=Policy())
    control = create_federation(tmp_path, sites, tasks=COMMON_TASK, policy=Policy())
    for _ in range(4):
        manifest, expected = federation.run_round(), control.run_round()
        assert all(get_weights(manifest).values())
    assert get_weights(manifest) == pytest.approx(get_weights(expected))


def test_a_site_with_only_untrained_tasks_does_not_dilute_the_encoders_step(tmp_path):
    federation = create_dominated_federation(tmp_path)
    federation.run_round()
    weights = get_weights(federation.run_round())
    assert weights.pop("large") == 0
    assert sum(weights.values()) == pytest.approx(1)


def test_a_round_of_sites_with_only_untrained_tasks_is_committed(tmp_path):
    federation = create_dominated_federation(tmp_path)
    federation.apply_settings(Settings(tasks=TASKS, encoder_quorum=1))
    federation.run_round()
    manifest = federation.run_round(absent_sites=federation.label_counts.keys() - {"large"})
    assert get_weights(manifest) == {"large": 0}


def create_large_site_federation(directory, count_cap_factor=1000):
    """One site has 25 times the subjects of the four others together."""
    sites = Cohort(600, seed=1).split_sites(4)
    sites["large"] = Cohort(15_000, seed=2).split_sites(1)["site-0"]
    federation = create_federation(directory, sites, tasks={"days": TASKS["days"]})
    aggregation = AggregationSettings(count_cap_factor=count_cap_factor)
    federation.apply_settings(Settings(tasks={"days": TASKS["days"]}, aggregation=aggregation))
    return federation


def test_a_dominant_site_trains_the_encoder_with_a_capped_weight(tmp_path):
    federation = create_large_site_federation(tmp_path)
    for _ in range(3):
        assert get_weights(federation.run_round())["large"] == pytest.approx(10 / 11)


def test_the_cap_follows_the_sites_that_are_present(tmp_path):
    federation = create_large_site_federation(tmp_path)
    absences = [set(), {"site-0", "site-1"}, {"site-0", "site-1"}, set()]
    weights = [get_weights(federation.run_round(absent_sites=absent))["large"] for absent in absences]
    assert weights[1] == 0 and weights[2] == pytest.approx(10 / 11) and 0 < weights[3] < 10 / 11


@pytest.mark.parametrize("count_cap_factor", [AggregationSettings().count_cap_factor, 1000])
def test_a_capped_weight_does_not_lower_the_noise_that_covers_the_other_sites(
    count_cap_factor, tmp_path, monkeypatch
):
    """The sum's noise is measured in events of a small site, from what each site's training uses."""
    federation, tasks = create_large_site_federation(tmp_path, count_cap_factor), []
    create_task = local_steps.create_local_task
    monkeypatch.setattr(
        local_steps, "create_local_task", lambda *values: tasks.append(create_task(*values)) or tasks[-1]
    )
    plan, subject_weights, variance = federation.open_round(), {}, 0
    for site_id in plan.members:
        federation.create_payload(plan, site_id)
        assignment = create_assignment(plan, site_id, seconds_remaining=0)
        weight = assignment.task_shares["days"]
        subject_weights[site_id] = weight / assignment.label_counts["days"]
        noise_scale = tasks[-1].noise_scale / tasks[-1].error_limit / plan.settings.training.step_count
        variance += (weight * noise_scale) ** 2
    assert subject_weights["large"] < subject_weights["site-0"] / 2
    assert variance / subject_weights["site-0"] ** 2 >= 0.999 * min(
        3 * get_directive(plan).event_counts["days"], 600
    )


def test_a_cycle_of_withheld_rounds_is_incomplete_until_enough_sites_can_train(tmp_path):
    """Without site-1, only site-0 has the class minimum by itself, and the task is not pooled."""
    sites = Cohort(1500, seed=1).split_sites(5)
    for site in list(sites.values())[2:]:
        labels = site.training.labels["common"]
        labels[np.flatnonzero(labels == 1)[4:]] = 0
    tasks = {"common": replace(TASKS["common"], quorum=2)}
    federation = create_federation(tmp_path, sites, tasks=tasks, policy=Policy())

    def get_state():
        settings = SettingsRecord(settings=federation.manifest.settings)
        return _describe_cycle(federation.state, settings).state

    federation.run_round(absent_sites={"site-1"})
    for _ in range(23):
        manifest = federation.run_round(absent_sites={"site-1"})
        assert get_state() != "converged"
        assert list_encoder_alerts(manifest)
    assert read_state(manifest).cycle.has_ended  # The heads are not released without an end.

    federation.run_round()
    federation.run_round()
    manifest = federation.run_round()
    cycle = read_state(manifest).cycle
    assert cycle.reason is CycleReason.RETURN and cycle.peak_rate > 0.8
    while get_state() == "training":
        assert read_state(manifest).cycle.phase != "training" or all(get_weights(manifest).values())
        manifest = federation.run_round()
    assert get_state() == "converged" and not list_encoder_alerts(manifest)


def test_a_cycle_in_which_no_site_can_train_the_encoder_is_incomplete(tmp_path):
    """The sum meets the class minimum, but without the margin that pools the task."""
    sites = Cohort(1500, seed=1).split_sites(5)
    for site in sites.values():
        labels = site.training.labels["common"]
        labels[np.flatnonzero(labels == 1)[3:]] = 0
    federation = create_federation(tmp_path, sites, tasks=COMMON_TASK, policy=Policy())
    for _ in range(17):
        manifest = federation.run_round()
    (alert,) = list_encoder_alerts(manifest)
    assert alert.startswith("the encoder has not converged: it missed 100%")


def test_recurring_absences_start_only_one_more_cycle(tmp_path):
    """Each absence removes the class margin, so that no site trains the encoder in the next round."""
    sites = Cohort(1500, seed=1).split_sites(5)
    for site in sites.values():
        labels = site.training.labels["common"]
        labels[np.flatnonzero(labels == 1)[4:]] = 0
    federation = create_federation(tmp_path, sites, tasks=COMMON_TASK, policy=Policy())
    manifests = [
        federation.run_round(absent_sites={"site-0"} if index % 3 == 2 else ()) for index in range(42)
    ]
    assert len({read_state(manifest).cycle.base_version for manifest in manifests}) == 2
    (alert,) = list_encoder_alerts(manifests[-1])
    assert "mtfed admin retrain" in alert
