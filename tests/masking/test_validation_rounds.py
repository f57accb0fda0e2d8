"""The difference of two validation sums is not the report of a site that has missed one of them."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.aggregation.terms import flatten_terms
from mtfed.protocol.learning import CycleReason
from mtfed.site.configuration import Policy
from tests.learning.cohort import Cohort, create_federation

pytestmark = pytest.mark.usefixtures("single_threaded_torch")


@pytest.fixture
def sites():
    return Cohort(3000, seed=1).split_sites(6)


@pytest.fixture
def federation(sites, tmp_path):
    """It has finished the first validation round."""
    federation = create_federation(tmp_path, sites)
    for site_id, site in sites.items():
        federation.set_dataset(site_id, site, Policy())
    while not federation.run_round().learning_state.cycle.has_ended:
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
        assert not any(flatten_terms(values).any() for values in terms.values())
        assert federation.run_round(absent_sites=absent_sites).heads["common"].parent_validation == summary

    labels = sites["site-0"].validation.labels["common"]
    labels[:] = 1 - labels
    federation.set_dataset("site-0", sites["site-0"], Policy())
    sent_names = set()
    for _ in range(4):
        values = collect_terms(federation, federation.open_round())["site-0"]
        sent_names.update(name for name in values.dtype.names if values[name])
        assert federation.run_round().learning_state.cycle.has_ended
    assert sent_names == {"changed_site_count", "loss_change", "loss_change_variance"}
    assert federation.run_round().learning_state.cycle.reason is CycleReason.SHIFT


@pytest.mark.parametrize(("scope", "name"), [("report", "loss_sum"), ("loss_change", "loss_change")])
def test_the_other_sites_noise_stays_in_the_difference_of_two_sums_on_one_model(federation, scope, name):
    plan = federation.open_round()
    cycle = plan.learning_state.cycle
    due = {"common": replace(cycle.validations["common"], check_version=1)} if scope == "loss_change" else {}
    plan = replace(plan, learning_state=replace(plan.learning_state, cycle=replace(cycle, validations=due)))
    sums = []
    for round_number in range(100, 130):
        terms = collect_terms(federation, replace(plan, round_number=round_number))
        sums.append(sum(float(values[name]) for site_id, values in terms.items() if site_id != "site-2"))
    assert np.std(sums) > 6  # One site's constant offset is 4.
