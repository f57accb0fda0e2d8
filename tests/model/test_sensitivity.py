"""One subject's effect on a task's sums, including that on other subjects' terms, relative to their noise."""

import dataclasses

import numpy as np
import pytest

from mtfed.data.dataset import SiteDataset
from mtfed.learning import finishing_phase, residual_path
from mtfed.learning.directive import get_directive
from mtfed.model.training.trainer import SUM_FUNCTIONS
from mtfed.protocol.learning import TaskState
from mtfed.tasks.statistics import SUBJECT_BOUND
from mtfed.updates.assignments import create_assignment
from tests.learning import linear_sites
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_directive,
    create_round,
    create_trainer,
    define_federation,
)


@pytest.fixture
def compute_terms(tmp_path):
    """Return a function that gives a new trainer's terms for heads of zeros. It adds all noise, or none."""
    definition, model = define_federation(tmp_path)
    zeros = np.zeros(definition.layout.head_size, np.float32)
    model = dataclasses.replace(model, heads=dict.fromkeys(TASKS, zeros))

    def compute(dataset, task, *, has_noise=False, squared_error=0.2, is_masked=True, round_number=1):
        directive = create_directive(
            [task],
            training={"step_count": 0},
            noise_site_counts={task: 1 if has_noise else 10**12},
            squared_errors={task: squared_error},
            task_states={task: TaskState(row_ratio=1.0)},
        )
        inputs = create_round(
            model, directive, round_number=round_number, is_masked=is_masked, has_paired_noise=False
        )
        site = SiteDataset.split_at(dataset, dataset.row_count)
        return create_trainer(definition, site, minimum_subject_count=11).train_round(inputs).tasks[task]

    return compute


def test_an_outlier_among_parallel_gradients_moves_a_head_by_at_most_the_subject_bound(compute_terms):
    dataset = create_dataset(72)
    dataset.features[:] = dataset.features[0]  # The gradients are then parallel.
    dataset.labels["days"][:] = np.r_[140, 45 + np.arange(12) / 10, np.full(59, 40)]
    with_outlier, without_outlier = (
        compute_terms(rows, "days", squared_error=0.1, is_masked=False)["head"]["gradient"]
        for rows in (dataset, dataset.select_rows(slice(1, None)))
    )
    assert np.linalg.norm(with_outlier - without_outlier) <= SUBJECT_BOUND


def test_removing_one_of_11_outliers_moves_a_head_by_at_most_the_subject_bound(compute_terms):
    dataset = create_dataset(72)
    dataset.labels["days"][:] = np.r_[60 + np.arange(11) / 10, np.linspace(38, 42, 61)]
    with_subject, without_subject = (
        compute_terms(rows, "days", squared_error=0.65, is_masked=False)["head"]["gradient"]
        for rows in (dataset, dataset.select_rows(slice(1, None)))
    )
    assert np.linalg.norm(with_subject - without_subject) <= SUBJECT_BOUND


@pytest.mark.parametrize(
    ("task", "label", "row_count", "squared_error"),
    [("days", 200, 1, 4.0), ("level", 1, 40, 0.2)],
    ids=["outlier", "long_stay"],
)
def test_the_noise_of_the_squared_errors_covers_one_subject(
    compute_terms, task, label, row_count, squared_error
):
    def compute_sum(rows, **options):
        return compute_terms(rows, task, squared_error=squared_error, **options)["squared_error_sum"]

    dataset = create_dataset(200)
    dataset = dataclasses.replace(dataset, subject_ids=np.maximum(dataset.subject_ids - row_count + 1, 0))
    dataset.labels[task][:row_count] = label
    change = compute_sum(dataset) - compute_sum(dataset.select_rows(slice(row_count, None)))
    sums = [compute_sum(dataset, has_noise=True, round_number=number) for number in range(1, 41)]
    assert abs(change) < 0.7 * np.std(sums)


def test_a_long_stay_with_extreme_values_moves_each_sum_of_a_cycle_by_at_most_its_bound(
    tmp_path, monkeypatch
):
    """It covers the linear path's sums and the finishing sums, of a training and of a validation subject."""
    monkeypatch.setattr(residual_path, "_MINIMUM_EVENT_COUNT", 0)
    monkeypatch.setattr(finishing_phase, "_LENDER_EVENT_RATIO", 1)
    labels = {"death": linear_sites.define_outcome(-1, 0), "days": linear_sites.define_value(1)}
    tasks = {"death": linear_sites.BINARY, "days": linear_sites.REGRESSION}
    datasets = [linear_sites.create_rows(150, labels, seed=seed, rows_per_subject=3) for seed in range(2)]
    federation, fields = linear_sites.create_federation(tmp_path, tasks, datasets), set()
    rows = linear_sites.create_rows(150, labels, seed=0, rows_per_subject=3)
    rows.subject_ids[:60], rows.features[:60] = -1, 5 * np.sign(rows.features[:60])
    rows.labels["days"][:60], rows.labels["death"][:60] = 15, 1
    training, validation = rows.select_rows(slice(60, 400)), rows.select_rows(slice(400, None))
    sites = [
        SiteDataset(training, validation),
        SiteDataset(rows.select_rows(slice(400)), validation),
        SiteDataset(training, rows.select_rows(np.r_[:60, 400:450])),
    ]
    trainers = [create_trainer(federation.definition, site, minimum_subject_count=11) for site in sites]
    while not get_directive(plan := federation.open_round()).cycle.has_ended:
        directive = create_assignment(plan, "site-00", seconds_remaining=1).directive
        inputs = create_round(federation.model, directive, is_masked=True)
        contexts = (trainer._create_context(inputs) for trainer in trainers)
        sums = ([item for compute in SUM_FUNCTIONS for item in compute(context)] for context in contexts)
        for without_subject, *with_subject in zip(*sums, strict=True):
            changes = [
                np.linalg.norm(item.sum_terms() - without_subject.sum_terms()) for item in with_subject
            ]
            assert max(changes) <= 1.001 * without_subject.bound, (plan.round_number, without_subject.field)
            fields.update([without_subject.field] if max(changes) > 0.4 * without_subject.bound else [])
        federation.commit_round(
            plan, {site_id: federation.create_payload(plan, site_id) for site_id in plan.members}
        )
    assert len(fields) == 11
