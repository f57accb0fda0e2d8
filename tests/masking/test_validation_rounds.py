"""The difference of two validation sums is not the report of a site that has missed one of them."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning.directive import get_state
from mtfed.learning.state import read_state
from mtfed.model.training.validation import add_shared_noise
from mtfed.protocol.learning import CycleReason
from mtfed.site.configuration import Policy
from mtfed.tasks import TASK_TYPES, create_task_type
from mtfed.tasks.statistics import create_statistics, flatten_statistics
from tests.aggregation.directives import replace_directive
from tests.learning.cohort import TASKS, Cohort, create_federation


@pytest.fixture
def sites():
    return Cohort(3000, seed=1).split_sites(6)


@pytest.fixture
def federation(sites, tmp_path):
    """It has finished the first validation round."""
    federation = create_federation(tmp_path, sites)
    for site_id, site in sites.items():
        federation.set_dataset(site_id, site, Policy())
    while not read_state(federation.run_round()).cycle.has_ended:
        pass
    return federation


def collect_terms(federation, plan):
    """Return each site's validation terms of the common task."""
    terms = {}

    def record_terms(site_id, result):
        terms[site_id] = result.tasks["common"]["validation"]
        return result

    for site_id in plan.members:
        federation.create_payload(plan, site_id, transform_result=record_terms)
    return terms


def test_sites_report_once_on_a_model_and_a_shift_still_starts_a_cycle(federation, sites):
    summary = federation.manifest.heads["common"].parent_validation
    assert summary.site_count == 6 and 0.65 < summary.auroc < 0.85
    for absent_sites in ((), ("site-2",), ()):
        terms = collect_terms(federation, federation.open_round())
        assert not any(flatten_statistics(values).any() for values in terms.values())
        assert federation.run_round(absent_sites=absent_sites).heads["common"].parent_validation == summary

    labels = sites["site-0"].training.labels["common"]
    labels[:50] = 1 - labels[:50]
    federation.set_dataset("site-0", sites["site-0"], Policy())
    values = collect_terms(federation, federation.open_round())["site-0"]
    sent_values = {name: values[name] for name in values.dtype.names if values[name]}
    assert sent_values == {"revised_subject_count": federation.label_counts["site-0"]["common"]}
    assert read_state(federation.run_round()).cycle.has_ended
    assert read_state(federation.run_round()).cycle.reason is CycleReason.SHIFT


def test_the_other_sites_noise_stays_in_the_difference_of_two_sums_on_one_model(federation):
    plan = federation.open_round()
    plan = replace_directive(plan, state=replace(get_state(plan), validations={}))
    sums = []
    for round_number in range(100, 130):
        terms = collect_terms(federation, replace(plan, round_number=round_number))
        sums.append(
            sum(float(values["loss_sum"]) for site_id, values in terms.items() if site_id != "site-2")
        )
    assert np.std(sums) > 6  # One site's constant offset is 4.


def test_a_standard_error_covers_the_shared_noise_of_more_sites_than_the_quorum(tmp_path):
    """Each of 24 sites adds all of the noise that a sum needs."""
    task = replace(TASKS["days"], quorum=1)
    federation = create_federation(tmp_path, Cohort(6000, seed=1).split_sites(24), tasks={"days": task})
    federation.run_round()
    total = create_statistics(federation.definition.layout.head_size)

    def add_terms(_site_id, result):
        values = flatten_statistics(total)  # A result ends with the round's extra fields.
        values += flatten_statistics(result.tasks["days"])[: len(values)]
        return result

    stated_error = (
        federation.run_round(transform_result=add_terms).heads["days"].parent_validation.score_standard_error
    )
    site_count, scores = federation.open_round().reporting_site_counts["days"], []
    for draw in range(200):
        terms = total.copy()
        for site in range(24):
            add_shared_noise(terms, task, key=bytes([draw, site] * 16), site_count=site_count)
        scores.append(create_task_type(task).summarize_validation(terms, coverage=1).score)
    added_variance = (
        stated_error**2
        - create_task_type(task).summarize_validation(total, coverage=1).score_standard_error ** 2
    )
    assert np.var(scores) < added_variance < 4 * np.var(scores)


@pytest.mark.parametrize("cause", ["long_tail", "no_validation_subjects"])
def test_a_site_without_a_report_adds_its_share_of_the_noise(cause, sites, tmp_path):
    site = sites["site-1"]
    if cause == "long_tail":
        labels = site.training.labels["days"]
        labels[np.flatnonzero(~np.isnan(labels))[:40]] = 5.5
    else:
        sites["site-1"] = dataclasses.replace(
            site, validation=dataclasses.replace(site.validation, labels={})
        )
    federation, reports = create_federation(tmp_path, sites, tasks={"days": TASKS["days"]}), []
    federation.run_round()
    for _ in range(30):
        plan = federation.open_round()
        federation.create_payload(
            plan,
            "site-1",
            transform_result=lambda _, result: reports.append(result.tasks["days"]["validation"]) or result,
        )
    assert not any(report["site_count"] for report in reports)
    noise = [
        report[name] / scale
        for report in reports
        for name, scale in TASK_TYPES["regression"].validation_noise_scales.items()
    ]
    assert np.std(noise) == pytest.approx(2 / np.sqrt(plan.reporting_site_counts["days"]), rel=0.3)
