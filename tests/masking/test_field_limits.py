"""Every statistic of an update has a limit that no valid data exceeds. Beyond it, the site declines."""

import dataclasses

import pytest

from mtfed.data.dataset import SiteDataset
from mtfed.protocol.outputs import list_output_names
from mtfed.protocol.site_api import DeclineReason
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.site.rounds.declines import DeclineError
from mtfed.tasks.statistics import list_outputs
from mtfed.updates.field_limits import get_field, list_oversized_fields
from tests.learning import linear_sites
from tests.masking.faults import run_faulty_round
from tests.model import neighbors

TASKS = {"days": linear_sites.REGRESSION}
LABELS = {"days": linear_sites.define_value(0)}
SCALED_DOWN_FIELDS = {"head.gradient", "training_delta"}
"""tests/masking/test_faulty_sites.py covers them."""
POLICIES = {
    "default": Policy(),
    "unprotected": Policy(minimum_subject_count=0),
    "small budget": Policy(privacy_budget=PrivacyBudget(epsilon=0.5, round_count=1000)),
    "large budget": Policy(privacy_budget=PrivacyBudget(epsilon=10)),
}


@pytest.fixture(scope="module")
def rounds(tmp_path_factory):
    return neighbors.record_rounds(tmp_path_factory.mktemp("rounds"))


def create_site(subject_count, *, rows_per_subject=1, is_extreme=False):
    """With `is_extreme`, all subjects have nearly the same terms, and those are at their bounds."""
    rows = linear_sites.create_rows(
        subject_count, neighbors.LABELS, seed=5, rows_per_subject=rows_per_subject
    )
    if is_extreme:
        outlier = neighbors.add_subject(SiteDataset.split_at(rows, 1), is_extreme=True).training
        rows.features[:] = outlier.features[-1]
        for task, labels in rows.labels.items():
            labels[2 * rows_per_subject :] = outlier.labels[task][-1]
    return SiteDataset.split_at(rows, rows_per_subject * (subject_count - subject_count // 5))


def list_field_paths(dtype):
    return [
        path
        for name in dtype.names
        for path in ([f"{name}.{item}" for item in dtype[name].names] if dtype[name].names else [name])
    ]


@pytest.mark.parametrize("policy", POLICIES)
def test_valid_data_stays_within_every_limit(rounds, policy, monkeypatch):
    monkeypatch.setattr("mtfed.model.training.sampling.MAXIMUM_HEAD_SUBJECT_COUNT", 400)
    sites = [create_site(2000, is_extreme=True), create_site(300, rows_per_subject=30, is_extreme=True)]
    for site in sites if POLICIES[policy].privacy_budget else [*sites, create_site(5)]:
        trainer = neighbors.create_trainer(rounds[0].definition, site, POLICIES[policy])
        for item in rounds:
            result = trainer.run_round(item.model, item.assignment)
            assert result.field_limits and not list_oversized_fields(result.tasks, result.field_limits)


@pytest.mark.parametrize("policy", ["default", "large budget"])
def test_a_site_declines_any_oversized_statistic(rounds, policy):
    trainer = neighbors.create_trainer(rounds[0].definition, create_site(300), POLICIES[policy])
    tried_paths = set(SCALED_DOWN_FIELDS)
    results = [trainer.run_round(item.model, item.assignment) for item in rounds]
    for item, result in zip(rounds, results, strict=True):
        trainer.encode_result(item.assignment, result, site_id=neighbors.SITE_ID)
        for task, statistics in result.tasks.items():
            paths = set(list_field_paths(statistics.dtype)) - SCALED_DOWN_FIELDS
            outputs = list_output_names(task, statistics.size)
            assert {(output, path) for output in outputs for path in paths} <= result.field_limits.keys()
            for path in paths - tried_paths:
                faulty = statistics.copy()
                get_field(list_outputs(faulty)[-1], path)[...] = -1e6
                faulty_result = dataclasses.replace(result, tasks={**result.tasks, task: faulty})
                with pytest.raises(DeclineError) as decline:
                    trainer.encode_result(item.assignment, faulty_result, site_id=neighbors.SITE_ID)
                # That count has its own check, which precedes the others.
                is_named = decline.value.reason is DeclineReason.UPDATE_REFUSED and path in str(decline.value)
                assert is_named or path == "validation.site_count"
            tried_paths |= paths
    assert {"comparison", "event_times", "label_votes", "fold_gradient", "path_gradient"} <= tried_paths


def test_training_beside_an_oversized_row_count_gives_correct_heads(tmp_path):
    def multiply_row_count(_, result):
        for terms in result.tasks.values():
            terms["row_count"] *= 1000
        return result

    *datasets, test_rows = (linear_sites.create_rows(500, LABELS, seed=seed) for seed in range(7))
    federation = linear_sites.create_federation(tmp_path, TASKS, datasets)
    outcomes = [
        run_faulty_round(federation, "site-04", transform_result=multiply_row_count) for _ in range(8)
    ]
    assert linear_sites.compute_skill(federation, "days", test_rows) > 0.7
    assert outcomes == [(True, {"site-04"})] * 8


def test_only_a_repeated_fault_ends_a_sites_correct_updates(tmp_path):
    def enlarge_clipped_sum(_, result):
        result.tasks["days"]["clipped_sum"] = 1e4
        return result

    datasets = [linear_sites.create_rows(100, LABELS, seed=seed) for seed in range(6)]
    federation = linear_sites.create_federation(tmp_path, TASKS, datasets)
    transforms = [enlarge_clipped_sum, None, enlarge_clipped_sum, None]
    outcomes = [run_faulty_round(federation, "site-04", transform_result=item) for item in transforms]
    assert outcomes == [(True, {"site-04"}), (True, set()), (True, {"site-04"}), (True, {"site-04"})]
    federation.set_dataset("site-04", linear_sites.split_subjects(datasets[4]))
    assert run_faulty_round(federation, "site-04") == (True, set())
