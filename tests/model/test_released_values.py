"""Compares one subject's effect on every value of an update with the noise that docs/privacy.md states.

A value without an entry in `EXACT_FIELDS`, `REPORT_FIELDS`, `COVERED_FIELDS` or `VOTE_FIELD` fails.
tests/tasks/test_score_counts.py does the same for an evaluation's counts.
"""

import dataclasses
import math
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.learning import label_scale, stacking
from mtfed.model.training import revisions, sampling
from mtfed.protocol.learning import TaskSettings
from mtfed.site.configuration import Policy, PrivacyBudget
from mtfed.site.privacy_ledger import PrivacyLedger
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import flatten_statistics
from mtfed.tasks.votes import VOTE_FIELD
from mtfed.updates.encoding import TrainingResult
from tests.model import neighbors
from tests.model.neighbors import TASKS, add_subject, create_site, create_trainer, list_values, run_round

EXACT_FIELDS = {
    "subject_count": 1,
    "row_count": 40,
    "excess_noise_variance": 0,
    "validation.subject_count": 1,
    "validation.perturbed_subject_count": 1,
    "validation.training_subject_count": 1,
    "validation.revised_subject_count": 0,
    "validation.site_count": 0,
    "validation.perturbed_site_count": 0,
}
"""They have no noise. A subject of up to 40 rows changes each by at most this, and no label changes any."""
INTERVAL_COUNT_FIELDS = {
    "subject_count",
    "row_count",
    "validation.subject_count",
    "validation.perturbed_subject_count",
}
"""They follow the labels of a time-to-event task. Their noise is at least twice one subject's effect."""
REPORT_FIELDS = {
    "validation.label_sum": (1, 5),
    "validation.prediction_sum": (1, 5),
    "validation.loss_sum": (10, 100),
    "validation.pair_sum": (1, 0),
    "validation.concordance_sum": (1, 0),
    "validation.squared_label_sum": (0, 25),
    "validation.clipped_subject_sum": (0, 1),
}
"""The bound of a row's term, for an outcome and for a regression. The noise is 1 to 8 in a masked sum."""
COVERED_FIELDS = {
    "head": 2.2,
    "clipped_sum": 2.2,
    "event_times": None,
    **dict.fromkeys(["squared_error_sum", "training_weights", "training_output"]),
    **dict.fromkeys(["path_moment", "path_center", "path_gradient", "residual_moment", "residual_gradient"]),
    **dict.fromkeys(["validation_gradient", "finishing_curvature", "finishing_mean", "comparison"]),
    **dict.fromkeys(["fold_gradient", "fold_variance", "fold_lender"]),
}
"""Their noise is at least twice one subject's effect. It has this standard deviation, where that is fixed."""

SITE = create_site()
WITH_POSITIVE = add_subject(SITE)
WITHOUT_VALIDATION = dataclasses.replace(SITE, validation=SITE.validation.select_rows(np.arange(0)))


def create_label_neighbors(site, split, **options):
    return (*(add_subject(site, split, is_high=is_high, **options) for is_high in (False, True)), 2)


NEIGHBORS = {
    "one more positive": (SITE, WITH_POSITIVE, 1),
    "without an extreme subject": (add_subject(SITE, is_extreme=True), SITE, 1),
    "one more long stay": (SITE, add_subject(SITE, row_count=40), 1),
    "other labels": (add_subject(SITE, is_high=False), WITH_POSITIVE, 2),
    "one more validation subject": (SITE, add_subject(SITE, "validation", is_extreme=True, row_count=40), 1),
    "other labels of a long stay": create_label_neighbors(SITE, "training", row_count=40),
    "other validation labels": create_label_neighbors(SITE, "validation"),
    "other labels of the only validation subject": create_label_neighbors(WITHOUT_VALIDATION, "validation"),
}
"""Two data sets, and the number of additions and removals between them. With 2, only the labels differ."""


@dataclasses.dataclass(frozen=True)
class Effect:
    label: str
    task: TaskSettings
    field: str
    is_masked: bool
    subject_change_count: int
    norm: float
    noise_scales: tuple[float, float]
    """Those of each value of the task's sum, with either data set."""


@pytest.fixture(scope="module")
def rounds(tmp_path_factory):
    return neighbors.record_rounds(tmp_path_factory.mktemp("rounds"))


def measure_values(item, site, mean_embedding):
    """Return the values without noise, and the scale of the noise in each field's sum."""
    trainer = create_trainer(item.definition, site)

    def compute_values(has_noise):
        result = run_round(trainer, item, has_noise=has_noise)
        assert not result.is_scaled_down and not result.release_cost
        return list_values(result, mean_embedding)

    exact, noisy = compute_values(lambda _: False), compute_values(lambda _: True)
    if item.assignment.code:  # The bias also has a function of the weights' noise, which hides nothing.
        scalars = compute_values(lambda length: length == 1)
        noisy |= {key: values for key, values in scalars.items() if key[-1] == "training_output"}
    site_counts = item.assignment.directive.noise_site_counts
    return exact, {
        key: np.abs(noisy[key] - exact[key]).min() * math.sqrt(site_counts[key[0]]) for key in exact
    }


def measure_effects(rounds, names=tuple(NEIGHBORS)):
    effects = []
    for item in rounds:
        mean_embedding = neighbors.compute_mean_embedding(item, SITE)
        sites = {id(site): site for name in names for site in NEIGHBORS[name][:2]}
        measurements = {key: measure_values(item, site, mean_embedding) for key, site in sites.items()}
        for name in names:
            *pair, change_count = NEIGHBORS[name]
            (first, first_scales), (second, second_scales) = (measurements[id(site)] for site in pair)
            assert first.keys() == second.keys()
            effects += [
                Effect(
                    label=f"{key} in round {item.assignment.round_number}, {name}",
                    task=TASKS[key[0]],
                    field=key[-1],
                    is_masked=item.assignment.masking is not None,
                    subject_change_count=change_count,
                    norm=float(np.linalg.norm(second[key] - first[key])),
                    noise_scales=(first_scales[key], second_scales[key]),
                )
                for key in first
            ]
    return effects


def is_within_stated_noise(effect):
    field, norm, (scale, other_scale) = effect.field, effect.norm, effect.noise_scales
    if field in INTERVAL_COUNT_FIELDS and effect.task.type == "time_to_event" and scale:
        return norm <= 1.002 * scale / 2 and other_scale == pytest.approx(scale)
    if field in EXACT_FIELDS:
        return norm <= (EXACT_FIELDS[field] if effect.subject_change_count == 1 else 0) and not scale
    if field in REPORT_FIELDS:
        bound = REPORT_FIELDS[field][create_task_type(effect.task).is_continuous]
        has_noise = 0.999 <= scale <= 8.001 or not (effect.is_masked and norm)
        # A subject weighs up to 3, and randomizing the labels widens their range.
        return norm <= 3 * 2 * bound * effect.subject_change_count and has_noise
    if field == VOTE_FIELD:
        return norm <= math.sqrt(28) and scale == pytest.approx(0.1)
    if field not in COVERED_FIELDS:
        return False
    margin = 1.002 if effect.is_masked else 1.05  # The correction for the class minimum follows the counts.
    return (
        norm <= margin / 2 * effect.subject_change_count * max(scale, other_scale)
        and scale >= 0.999 * (COVERED_FIELDS[field] or 1e-3)
        and other_scale == pytest.approx(scale, rel=0.15)
    )


def assert_stated_noise(effects):
    faults = "\n".join(
        f"{effect.label}: moved by {effect.norm:.3g}, with noise of {np.round(effect.noise_scales, 3)}"
        for effect in effects
        if not is_within_stated_noise(effect)
    )
    if faults:
        raise AssertionError(faults)


def test_a_result_has_no_part_that_these_tests_omit():
    assert {field.name for field in dataclasses.fields(TrainingResult)} == {
        *("tasks", "coefficients", "is_scaled_down", "release_cost"),
        *(
            "step_scales",
            "largest_step_sum",
            "largest_noise_rms",
            "field_limits",
        ),  # Constants, and three that stay at the site.
    }


def test_every_value_of_a_masked_round_has_its_stated_noise(rounds):
    effects = measure_effects(rounds)
    assert_stated_noise(effects)
    assert {effect.field for effect in effects} == {
        *EXACT_FIELDS,
        *REPORT_FIELDS,
        *COVERED_FIELDS,
        VOTE_FIELD,
    }


def test_every_value_of_a_round_without_masks_has_its_stated_noise(rounds):
    assert_stated_noise(measure_effects(list(map(neighbors.remove_masks, rounds))))


def test_every_value_has_its_stated_noise_with_the_40m_encoder(rounds, tmp_path):
    training_rounds = [item for item in rounds if item.assignment.code]
    selected = [
        training_rounds[0],
        training_rounds[-1],
        *(item for item in rounds if not item.assignment.code),
    ]
    assert_stated_noise(
        measure_effects(neighbors.replace_encoder(tmp_path, selected, "40m"), ["other labels"])
    )


def test_the_counts_of_a_sampling_or_revised_site_do_not_follow_its_labels(rounds):
    with (
        mock.patch.object(sampling, "_MINIMUM_HEAD_SUBJECT_COUNT", 10),
        mock.patch.object(sampling, "MAXIMUM_HEAD_SUBJECT_COUNT", 40),
        mock.patch.object(revisions, "_is_revised", return_value=True),
    ):
        items = [rounds[2], next(item for item in rounds if item.assignment.directive.checks_revisions)]
        effects = measure_effects(items, ["other labels"])
    assert_stated_noise([effect for effect in effects if effect.field in EXACT_FIELDS])


@pytest.mark.parametrize("is_masked", [True, False])
def test_a_check_of_drift_has_constant_and_new_noise(rounds, is_masked):
    item = next(item for item in rounds if not item.assignment.code)
    item = item if is_masked else neighbors.remove_masks(item)
    scopes = dict.fromkeys(TASKS, "loss_change")
    directive = replace(item.assignment.directive, validation_scopes=scopes, checks_revisions=True)
    trainer, changes = create_trainer(item.definition, SITE), []
    for number in range(100, 140):
        masking = item.assignment.masking and replace(item.assignment.masking, round_number=number)
        assignment = replace(item.assignment, directive=directive, round_number=number, masking=masking)
        tasks = trainer.run_round(item.model, assignment).tasks
        changes.append(
            np.concatenate(
                [
                    terms["validation"]["loss_sum"].ravel()
                    / create_task_type(TASKS[task]).validation_noise_scales["loss_sum"]
                    * math.sqrt(directive.noise_site_counts[task] if is_masked else 1)
                    for task, terms in tasks.items()
                ]
            )
        )
    assert np.var(changes, axis=0).mean() == pytest.approx(4 if is_masked else 1, rel=0.3)
    # With new noise alone, this is at most 4/40.
    assert np.square(np.mean(changes, axis=0)).mean() > 0.4


def test_under_a_privacy_budget_every_value_derives_from_the_rounds_release(rounds):
    directive = rounds[0].assignment.directive
    fields = directive.extra_fields | {"unscaled": {label_scale.FIELD_NAME: label_scale.TERM_COUNT}}
    assignment = replace(
        rounds[0].assignment, directive=replace(directive, extra_fields=fields, path_states={})
    )
    policy, releases = Policy(privacy_budget=PrivacyBudget(epsilon=8)), []
    trainers = [
        create_trainer(rounds[0].definition, site, policy=policy) for site in NEIGHBORS["other labels"][:2]
    ]

    def release_constants(_, sums, cost):
        releases.append(sums)
        return np.cos(np.arange(len(sums)))

    for item in (dataclasses.replace(rounds[0], assignment=assignment), *rounds):
        with mock.patch.object(PrivacyLedger, "release_sums", release_constants):
            first, second = (trainer.run_round(item.model, item.assignment) for trainer in trainers)
        assert np.array_equal(first.coefficients, second.coefficients)
        for task, terms in first.tasks.items():
            assert np.array_equal(flatten_statistics(terms), flatten_statistics(second.tasks[task]))
    changes = [
        np.linalg.norm(first - second) for first, second in zip(releases[::2], releases[1::2], strict=True)
    ]
    assert 0 < max(changes) <= 2


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a report's terms exceed half of its noise")
def test_the_noise_of_a_validation_report_is_twice_one_subjects_effect(rounds):
    effects = measure_effects(rounds[2:3], ["one more validation subject"])
    assert all(item.norm <= item.noise_scales[0] / 2 for item in effects if item.field in REPORT_FIELDS)


@pytest.mark.parametrize("fields", [stacking.FIELDS, ["comparison"]], ids=["finishing", "comparison"])
def test_the_mean_of_five_rounds_keeps_the_noise_of_one(rounds, fields):
    item = next(
        item
        for item in rounds
        if set(fields) <= item.assignment.directive.extra_fields.get("days", {}).keys()
    )
    item = dataclasses.replace(item, assignment=replace(item.assignment, code=None))
    trainer = create_trainer(item.definition, SITE)

    def read_sums(result):
        return np.concatenate([terms[field].ravel() for terms in result.tasks.values() for field in fields])

    exact = read_sums(run_round(trainer, item, has_noise=lambda _: False))
    assignments = (
        replace(
            item.assignment,
            round_number=number,
            masking=replace(item.assignment.masking, round_number=number),
        )
        for number in range(100, 105)
    )
    noise = np.array([read_sums(trainer.run_round(item.model, part)) - exact for part in assignments])
    # With new noise alone, the ratio is 1/5.
    assert np.square(noise.mean(0)).mean() > 0.5 * noise.var(0, ddof=1).mean()
