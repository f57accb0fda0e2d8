"""Runs a site's rounds on data sets that differ in one subject, and separates each value from its noise."""

import dataclasses
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from mtfed.codec import Model, compute_training_encoder
from mtfed.data.dataset import Dataset, SiteDataset
from mtfed.learning.directive import get_directive
from mtfed.model import noise
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import iterate_embeddings
from mtfed.model.training.sampling import Batches, RowSampler, Sample
from mtfed.protocol.definition import Definition
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.rounds import Assignment
from mtfed.site.configuration import Policy, ResourceSettings, SiteConfiguration
from mtfed.site.rounds.permitted_data import apply_policy
from mtfed.site.rounds.training import SiteTrainer
from mtfed.tasks.statistics import flatten_statistics, list_outputs
from mtfed.tasks.time_to_event import encode_labels
from mtfed.updates.assignments import create_assignment
from tests.learning import linear_sites
from tests.learning.test_several_outputs import LABELS as OUTPUT_LABELS
from tests.learning.test_several_outputs import TASKS as OUTPUT_TASKS

SITE_ID = "site-00"
SUBJECT_COUNT = 120
TASKS = OUTPUT_TASKS | {
    "rare": linear_sites.BINARY,
    "days": TaskSettings(type="regression", mean=5, std=2),
    "unscaled": linear_sites.REGRESSION,
}
LABELS = OUTPUT_LABELS | {
    "rare": linear_sites.define_outcome(-3, 1),
    "days": lambda values, generator: 5 + 2 * linear_sites.define_value(2)(values, generator),
    "unscaled": lambda values, generator: 3 + linear_sites.define_value(3)(values, generator),
}
_LOW_LABELS = {"days": 5, "unscaled": 3, "survival": encode_labels(np.array([80.0]), np.array([False]))[0]}
_HIGH_LABELS = {"days": 35, "unscaled": 18, "survival": 1, "cause": 2, "stage": 2}


@dataclass(frozen=True)
class Round:
    definition: Definition
    model: Model
    assignment: Assignment


def create_site():
    """Return a site without a positive of the task `rare`."""
    rows = linear_sites.create_rows(SUBJECT_COUNT + 20, LABELS, seed=0)
    rows.labels["rare"][:] = 0
    return SiteDataset.split_at(rows, SUBJECT_COUNT)


def add_subject(site, split="training", *, is_high=True, is_extreme=False, row_count=1):
    """Return `site` with one more subject, whose labels are positives and outliers if `is_high`."""
    dataset, labels = getattr(site, split), _HIGH_LABELS if is_high else _LOW_LABELS
    rows = linear_sites.create_rows(1, LABELS, seed=99, rows_per_subject=row_count)
    dataset = Dataset(
        features=np.r_[dataset.features, 5 * np.sign(rows.features) if is_extreme else rows.features],
        labels={
            task: np.r_[values, np.full(row_count, labels.get(task, is_high), np.float32)]
            for task, values in dataset.labels.items()
        },
        subject_ids=np.r_[dataset.subject_ids, rows.subject_ids + 10**6],
        prediction_times=np.r_[dataset.prediction_times, rows.prediction_times],
    )
    return dataclasses.replace(site, **{split: dataset})


def _create_federation(directory, encoder):
    datasets = [linear_sites.create_rows(count, LABELS, seed=count) for count in (400, 401, 402)]
    federation = linear_sites.create_federation(directory, TASKS, datasets, encoder=encoder)
    federation.minimum_masked_count = len(datasets)
    federation.set_dataset(SITE_ID, create_site())
    return federation


def record_rounds(directory):
    """Return the masked rounds of two cycles that have a new phase or field, and the first three."""
    federation, rounds, known_parts = _create_federation(directory, "small"), [], set()
    while federation.retraining_count < 2:
        plan = federation.open_round()
        assignment, cycle = create_assignment(plan, SITE_ID, seconds_remaining=1), get_directive(plan).cycle
        fields = (name for names in assignment.directive.extra_fields.values() for name in names)
        parts = {(cycle.phase, federation.model.challenger is None), min(plan.round_number, 3), *fields}
        if not parts <= known_parts:
            rounds.append(Round(federation.definition, federation.model, assignment))
        known_parts |= parts
        payloads = {site_id: federation.create_payload(plan, site_id) for site_id in plan.members}
        federation.commit_round(plan, payloads)
        federation.retraining_count += cycle.has_ended
    return rounds


def remove_masks(item):
    directive = replace(item.assignment.directive, shares_validation_noise=False)
    return dataclasses.replace(item, assignment=replace(item.assignment, masking=None, directive=directive))


def replace_encoder(directory, rounds, encoder):
    """Return `rounds` with the initial weights of `encoder`. Every bound must hold for any model."""
    federation = _create_federation(directory, encoder)
    code = federation.open_round().code

    def replace_weights(model):
        challenger = model.challenger and replace_weights(model.challenger)
        return dataclasses.replace(
            federation.model,
            heads=model.heads,
            training_heads=model.training_heads,
            linear_paths=model.linear_paths,
            challenger=challenger,
        )

    return [
        Round(
            federation.definition,
            replace_weights(item.model),
            replace(item.assignment, code=item.assignment.code and code),
        )
        for item in rounds
    ]


def create_trainer(definition, site, policy=None):
    configuration = SiteConfiguration(
        data_directory=Path(),
        policy=policy or Policy(),
        resources=ResourceSettings(device="cpu", thread_count=1),
    )
    data = apply_policy(configuration.policy, site, TASKS, secret_seed=bytes(32))
    return SiteTrainer(configuration, definition, data)


def compute_mean_embedding(item, site):
    encoder = load_encoder(item.definition, device="cpu")
    model = Model(compute_training_encoder(encoder.layout, item.model.trained), {})
    rows = np.arange(site.training.row_count)
    return np.concatenate(list(iterate_embeddings(encoder, model, site.training.features, rows))).mean(0)


def _draw_expected_batches(sampler, loss_weights, _, *, step_count, **__):
    """Give every step the mean of the secret batches: each subject, with its weight."""
    subject_ids = sampler.dataset.subject_ids
    rows = np.flatnonzero(np.arange(len(subject_ids)) - subject_ids.searchsorted(subject_ids) < 3)
    all_weights = sampler._weigh_rows(loss_weights, np.arange(len(subject_ids)))
    row_counts = [(ids[:, None] == subject_ids[rows]).sum(0) for ids in (subject_ids, subject_ids[rows])]
    weights = all_weights[rows] * np.divide(*row_counts)[:, None]
    return Batches(Sample(rows, weights.astype(np.float32)), [np.arange(len(rows))] * step_count, 0)


def run_round(trainer, item, *, has_noise):
    """Return the round's result, in which `length` normal numbers are 1 if `has_noise(length)`, or else 0."""
    with (
        mock.patch.object(
            noise, "convert_to_normal", lambda words: np.full(len(words), 1.0 * has_noise(len(words)))
        ),
        mock.patch.object(RowSampler, "draw_batches", _draw_expected_batches),
    ):
        return trainer.run_round(item.model, item.assignment)


def list_values(result, mean_embedding):
    """Return all values of the tasks' statistics, by task, output and field.

    The training head's delta has two parts: its weights, and its output at `mean_embedding`.
    """
    values = {}
    for task, statistics in result.tasks.items():
        for index, output in enumerate(list_outputs(statistics)):
            fields = {name: output[name] for name in output.dtype.names}
            report = fields.pop("validation")
            fields |= {f"validation.{name}": report[name] for name in report.dtype.names}
            if (delta := fields.pop("training_delta", None)) is not None:
                fields["training_weights"] = delta[:-1]
                fields["training_output"] = delta[-1:] + delta[:-1] @ mean_embedding
            values |= {(task, index, name): flatten_statistics(part).copy() for name, part in fields.items()}
    return values
