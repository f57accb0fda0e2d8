"""A round at a large site reads a bounded number of rows."""

import dataclasses

import numpy as np
import pytest
import torch

from mtfed.data.dataset import SiteDataset
from mtfed.data.features.subject_index import SubjectIndex
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.training import training_features, validation
from mtfed.tasks import comparison
from tests.model.training_setup import (
    TASKS,
    create_dataset,
    create_trainer,
    define_federation,
    train_round,
    train_rounds,
)


@pytest.mark.parametrize("is_sorted", [False, True])
def test_the_index_lists_each_subjects_rows_by_time(is_sorted):
    generator = np.random.default_rng(0)
    ids, times = generator.integers(-5, 20, 100), generator.permutation(100).astype("datetime64[us]")
    if is_sorted:
        ids, times = (values[np.lexsort((times, ids))] for values in (ids, times))
    labels = np.where((generator.random(100) < 0.5) | (ids == 3), np.nan, 1).astype(np.float32)
    index = SubjectIndex(ids, times)
    subjects = index.subject_ids.searchsorted([7, 3, -5])
    expected = [sorted(np.flatnonzero(ids == value), key=times.__getitem__) for value in (7, 3, -5)]
    assert index.list_rows(subjects)[0].tolist() == np.concatenate(expected).tolist()
    labelled = [[row for row in rows if labels[row] == 1] for rows in expected]
    assert index.find_last_rows(subjects, labels).tolist() == [rows[-1] for rows in labelled if rows]
    assert index.count_rows(labels == 1)[subjects].tolist() == list(map(len, labelled))


def test_a_large_validation_set_keeps_all_subjects_of_a_small_task(monkeypatch):
    monkeypatch.setattr(validation, "MAXIMUM_VALIDATION_SUBJECT_COUNT", 100)
    dataset = create_dataset(2000)
    dataset = dataclasses.replace(dataset, subject_ids=dataset.subject_ids // 2)
    dataset.labels["days"][60:] = np.nan
    limited = validation.limit_subjects(dataset)
    assert limited.get_label_counts() == {"level": 200, "trend": 200, "missing": 200, "days": 60}
    assert limited.row_count <= 260


@pytest.mark.parametrize(("site_count", "expected_count"), [(1, 3000), (3, 2048), (100, 1024)])
def test_the_sites_of_a_task_share_the_subjects_of_its_report(
    tmp_path, monkeypatch, site_count, expected_count
):
    monkeypatch.setattr(validation, "compute_head_subject_limit", lambda _: 2000)
    definition, model = define_federation(tmp_path)
    dataset = SiteDataset(training=create_dataset(100), validation=create_dataset(3000, seed=1))
    dataset.validation.labels["days"][60:] = np.nan
    trainer, site_counts = create_trainer(definition, dataset), dict.fromkeys(TASKS, site_count)
    first, second = (
        train_round(trainer, model, round_number=number, noise_site_counts=site_counts).tasks
        for number in (1, 2)
    )
    assert first["level"]["validation"]["subject_count"] == expected_count
    assert first["days"]["validation"]["subject_count"] == 60
    assert first["level"]["validation"] == second["level"]["validation"]


def test_a_comparison_has_only_the_subjects_of_the_report(tmp_path, monkeypatch):
    monkeypatch.setattr(validation, "_select_subject_limit", lambda *_: 200)
    definition, model = define_federation(tmp_path)
    dataset = SiteDataset(training=create_dataset(100), validation=create_dataset(1000, seed=1))
    terms = train_round(
        create_trainer(definition, dataset, minimum_subject_count=0),
        model,
        comparison_bounds={"level": 1.0},
        extra_fields={"level": {comparison.FIELD_NAME: len(comparison.TERM_WEIGHTS)}},
    ).tasks["level"]
    assert terms[comparison.FIELD_NAME][-1] == pytest.approx(200 * comparison.TERM_WEIGHTS[-1])


def test_a_code_that_the_sample_of_a_large_task_lacks_is_not_trained(tmp_path, monkeypatch):
    monkeypatch.setattr(training_features, "_MAXIMUM_SUBJECT_COUNT", 50)
    dataset = create_dataset(1000)
    row = dataset.subject_index.sample_subjects(dataset.labels["level"], 1000)[-1]
    dataset.features[np.arange(1000) != row, 2] = 0
    features = training_features.TrainingFeatures(load_encoder(define_federation(tmp_path)[0]), dataset, 11)
    assert features.gather_batch(np.array([row])).is_frozen.tolist() == [False, False, True, False]


def test_the_outputs_are_the_same_on_any_number_of_threads(tmp_path):
    definition, model = define_federation(tmp_path)
    model = train_rounds(definition, create_trainer(definition), model, 1)
    encoder, features, outputs = load_encoder(definition, device="cpu"), create_dataset(9000).features, []
    for thread_count in (4, 1):
        torch.set_num_threads(thread_count)
        outputs.append(compute_outputs(encoder, model, TASKS, features))
    assert outputs[0].std(0).all() and outputs[0].tobytes() == outputs[1].tobytes()
