"""Labels are tested before the site's next update, also after the last vote of a cycle."""

import pytest

from benchmarks.wrong_labels import invert_labels
from mtfed.site.configuration import Policy, PrivacyBudget
from tests.learning import linear_sites
from tests.learning.linear_sites import REGRESSION, create_federation, create_rows, split_subjects
from tests.learning.test_false_label_alarms import REGRESSION_LABELS as LABELS
from tests.learning.test_wrong_labels import finish_cycle, run_rounds


def create_sites(directory):
    datasets = [create_rows(400 if seed else 700, LABELS, seed=seed) for seed in range(5)]
    return create_federation(directory, dict.fromkeys(LABELS, REGRESSION), datasets), datasets[0]


def invert_days(dataset, *policy):
    return invert_labels(split_subjects(dataset, *policy), "days", is_binary=False)


@pytest.mark.parametrize("version", [9, 11])
def test_labels_that_are_inverted_late_in_a_cycle_do_not_degrade_its_result(tmp_path, version):
    federation, dataset = create_sites(tmp_path)
    run_rounds(federation, version)
    federation.set_dataset("site-00", invert_days(dataset))
    linear_sites.finish_cycle(federation)
    assert linear_sites.compute_skill(federation, "days", create_rows(2000, LABELS, seed=99)) > 0.72


def test_an_inverted_site_that_misses_every_vote_trains_no_round(tmp_path):
    federation, dataset = create_sites(tmp_path)
    federation.set_dataset("site-00", invert_days(dataset))
    for version in range(12):
        federation.run_round(absent_sites=set() if version == 1 else {"site-00"})
    assert "site-00" not in federation.run_round().heads["days"].site_weights
    assert "days" in federation.withheld_tasks["site-00"]


def test_a_late_inversion_is_found_under_a_budget(tmp_path):
    federation, dataset = create_sites(tmp_path)
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8))
    run_rounds(federation, 11)
    federation.set_dataset("site-00", invert_days(dataset, policy), policy)
    assert run_rounds(federation, 4) == {("site-00", "days")}


def test_a_correct_site_that_restarts_in_every_round_never_withholds(tmp_path):
    federation, dataset = create_sites(tmp_path)
    for _ in range(14):
        federation.set_dataset("site-00", split_subjects(dataset))
        assert run_rounds(federation, 1) == set()
    assert finish_cycle(federation) == set()
