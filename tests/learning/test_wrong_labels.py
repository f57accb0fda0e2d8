"""A site whose labels contradict the median site's withholds that task."""

import numpy as np
import pytest

from benchmarks.wrong_labels import invert_labels
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.label_counts import count_tables
from mtfed.protocol.errors import RoundRefusedError
from mtfed.protocol.label_checks import LabelCheck, LabelReference
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.tasks import create_task_type
from tests.learning import linear_sites
from tests.learning.cohort import TASKS, Cohort, create_federation

FAULTY_ID = "site-0"
"""It is the largest of 7, with 27% of the labels."""


@pytest.fixture(scope="module")
def sites():
    return Cohort(3000, seed=1).split_sites(7)


def invert_task(dataset, task):
    return invert_labels(dataset, task, is_binary=TASKS[task].type == "binary")


def run_rounds(federation, round_count):
    """Return every pair of a site and a task that was withheld."""
    pairs = set()
    for _ in range(round_count):
        federation.run_round()
        pairs |= {(site_id, task) for site_id, tasks in federation.withheld_tasks.items() for task in tasks}
    return pairs


def finish_cycle(federation):
    pairs = run_rounds(federation, 1)
    while not federation.state.cycle.has_ended:
        pairs |= run_rounds(federation, 1)
    return pairs


def score_model(federation):
    cohort = Cohort(4000, seed=2)
    return cohort.compute_scores(cohort.compute_outputs(federation))


def test_inverted_labels_from_the_first_round_cost_little_and_change_no_quorum(sites, tmp_path):
    faulty_site = invert_task(invert_task(sites[FAULTY_ID], "common"), "days")
    correct, faulty = (
        create_federation(tmp_path, sites | change) for change in ({}, {FAULTY_ID: faulty_site})
    )
    assert finish_cycle(correct) == set()
    assert finish_cycle(faulty) == {(FAULTY_ID, "common"), (FAULTY_ID, "days")}
    assert finish_cycle(faulty) == {(FAULTY_ID, "common"), (FAULTY_ID, "days")}
    assert faulty.state.cycle.is_restart and faulty.state.cycle.changed_tasks == ("days",)
    assert np.all((score_model(faulty) > score_model(correct) - 0.02)[[0, 2, 3]])
    heads = faulty.manifest.heads
    assert FAULTY_ID in heads["hourly"].site_weights.keys() - heads["common"].site_weights.keys()
    assert heads["common"].quorum == 5 and not heads["common"].is_stale
    assert faulty.run_round(absent_sites={"site-1", "site-2"}).heads["common"].is_stale


def test_a_wrong_export_leaves_a_converged_model_unchanged(sites, tmp_path):
    federation = create_federation(tmp_path, sites, tasks={task: TASKS[task] for task in ("common", "days")})
    finish_cycle(federation)
    run_rounds(federation, 3)
    model_hash = federation.manifest.model_hash
    federation.set_dataset(FAULTY_ID, invert_task(sites[FAULTY_ID], "days"))
    assert run_rounds(federation, 3) == {(FAULTY_ID, "days")}
    federation.set_dataset(FAULTY_ID, sites[FAULTY_ID])
    assert run_rounds(federation, 3) == set()
    assert FAULTY_ID in federation.manifest.heads["days"].site_weights
    assert federation.manifest.model_hash == model_hash


def test_one_of_three_sites_keeps_withholding_although_only_two_vote(tmp_path):
    sites = Cohort(1500, seed=1).split_sites(3)
    sites["site-2"] = invert_task(sites["site-2"], "days")
    federation = create_federation(tmp_path, sites, tasks={"days": TASKS["days"]})
    run_rounds(federation, 5)
    for _ in range(8):
        assert federation.run_round().heads["days"].site_weights.keys() == {"site-0", "site-1"}


def test_a_site_keeps_withholding_while_a_forgetting_cycle_has_no_medians(sites, tmp_path):
    faulty_sites = sites | {FAULTY_ID: invert_task(sites[FAULTY_ID], "common")}
    federation = create_federation(
        tmp_path, faulty_sites, tasks={task: TASKS[task] for task in ("common", "days")}
    )
    run_rounds(federation, 3)
    federation.forgetting_count += 1
    for _ in range(3):
        assert FAULTY_ID not in federation.run_round().heads["common"].site_weights
        assert "common" in federation.withheld_tasks[FAULTY_ID]


def test_labels_that_a_majority_changes_become_the_reference(sites, tmp_path):
    federation = create_federation(tmp_path, sites, tasks={"common": TASKS["common"]})
    run_rounds(federation, 2)
    for site_id in list(sites)[2:]:
        federation.set_dataset(site_id, invert_task(sites[site_id], "common"))
    with pytest.raises(RoundRefusedError, match="2 of 7 sites delivered"):
        federation.run_round()
    assert len(federation.run_round().heads["common"].site_weights) == 7
    assert federation.state.label_references["common"].log_odds > 0


def test_a_site_with_a_privacy_budget_withholds_at_no_further_cost(sites, tmp_path):
    federation = create_federation(tmp_path, sites)
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=8))
    federation.set_dataset(FAULTY_ID, invert_task(sites[FAULTY_ID], "common"), policy)
    federation.set_dataset("site-1", sites["site-1"], policy)
    assert run_rounds(federation, 8) == {(FAULTY_ID, "common")}
    assert FAULTY_ID in federation.manifest.heads["hourly"].site_weights


def test_an_inverted_regression_costs_little_if_every_site_has_a_budget(sites, tmp_path):
    policy, scores = Policy(privacy_budget=PrivacyBudget(epsilon=3)), []
    for change in ({}, {FAULTY_ID: invert_task(sites[FAULTY_ID], "days")}):
        federation = create_federation(tmp_path, sites | change, tasks={"days": TASKS["days"]}, policy=policy)
        assert finish_cycle(federation) == {(site_id, "days") for site_id in change}
        scores.append(score_model(federation)[list(TASKS).index("days")])
    assert scores[1] > scores[0] - 0.02


def test_one_subject_adds_one_count_to_each_table_under_a_budget(sites, tmp_path):
    federation, cohort = create_federation(tmp_path, sites), Cohort(30, seed=3)
    run_rounds(federation, 2)
    encoder = load_encoder(federation.definition, device="cpu")
    task_types = {task: create_task_type(settings) for task, settings in TASKS.items()}
    check = LabelCheck(
        head_version=2, collects_votes=True, reference=LabelReference(head_version=1, log_odds=-1.5)
    )
    tables = [
        count_tables(
            encoder,
            federation.model,
            cohort._select_rows(cohort.dataset.subject_ids != subject_id),
            task_types,
            dict.fromkeys(TASKS, check),
            key=bytes(32),
        )
        for subject_id in range(-1, 30)
    ]
    assert np.all(np.abs(tables[0] - tables[1:]).sum(2) == 1)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the withheld labels are worth more than that")
def test_inverted_labels_at_one_site_cost_little_if_the_task_has_few_labels(tmp_path, monkeypatch):
    """The site has 32% of 550 labels, which are the sum of 120 codes."""
    monkeypatch.setattr(linear_sites, "CODE_COUNT", 120)
    labels = {"days": lambda values, generator: values.sum(1) / 11}
    counts, skills = (175, 125, 125, 125), []
    holdout = linear_sites.create_rows(3000, labels, seed=1000)
    for sign in (1, -1):
        datasets = [linear_sites.create_rows(count, labels, seed=seed) for seed, count in enumerate(counts)]
        datasets[0].labels["days"] *= sign
        federation = linear_sites.create_federation(tmp_path, {"days": linear_sites.REGRESSION}, datasets)
        linear_sites.finish_cycle(federation)
        federation.run_round()  # A challenger follows a cycle that has trained on the inverted labels.
        linear_sites.finish_cycle(federation)
        skills.append(linear_sites.compute_skill(federation, "days", holdout))
    assert skills[1] > skills[0] - 0.02, skills
