"""Heads that are fitted from the sums of the sites' terms, on fixed embeddings."""

import dataclasses

import numpy as np
import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from scipy.special import expit, logit
from sklearn.linear_model import LogisticRegression, Ridge
from sklearn.metrics import roc_auc_score

from mtfed.codec import get_head, get_training_head
from mtfed.learning.directive import get_state
from mtfed.learning.heads import update_heads
from mtfed.learning.lending import _WEIGHT_VARIANCE
from mtfed.learning.state import TaskRecord, read_state
from mtfed.model.training.head_terms import HeadRows, add_head_terms
from mtfed.protocol.learning import TaskSettings, TaskState, TrainingSettings
from mtfed.protocol.settings import Settings
from mtfed.tasks.statistics import NOISE_SCALE, create_statistics
from mtfed.updates.assignments import create_assignment
from mtfed.updates.encoding import TrainingResult
from tests.aggregation.directives import replace_directive, replace_state
from tests.aggregation.federation import DEFINITION, LAYOUT, STEP_SCALE, Federation

pytestmark = pytest.mark.usefixtures("endless_cycle")

SIZE = 32
HEAD_DEFINITION = replace(DEFINITION, layout=replace(LAYOUT, head_size=SIZE + 1))
BINARY, REGRESSION = TaskSettings(type="binary"), TaskSettings(type="regression")
WEIGHTS = 1.3 * np.random.default_rng(0).normal(size=(2, SIZE))
"""Two unrelated risks."""


def draw_rows(task, row_count, *, seed, weights=WEIGHTS[0]):
    """Return embeddings of norm 1 with unequal variances and a nonzero mean, and their labels."""
    generator = np.random.default_rng(seed)
    embeddings = generator.normal(0.3, 1, (row_count, SIZE)) * np.geomspace(1, 0.3, SIZE)
    embeddings /= np.linalg.norm(embeddings, axis=1, keepdims=True)
    outputs, noise = embeddings @ weights, generator.logistic(size=row_count)
    return embeddings, np.float64(noise < outputs - 1.5) if task.type == "binary" else (outputs + noise) / 2


def split_rows(rows, site_count, order=None):
    indexes = np.arange(len(rows[0])) if order is None else order
    return [tuple(values[part] for values in rows) for part in np.array_split(indexes, site_count)]


def create_site_terms(federation, directive, name, embeddings, labels, rows_per_subject=1):
    """The training head is the best constant for the site, as after a round in which it learns no weight."""
    layout, is_binary = federation.layout, directive.tasks[name].type == "binary"
    terms = create_statistics(layout.head_size, directive.extra_fields.get(name, {}))
    head = get_head(layout, federation.model, name)
    rows = HeadRows(
        embeddings=torch.tensor(embeddings).float(),
        targets=torch.tensor(labels).float(),
        weights=torch.ones(len(labels)) / rows_per_subject,
        subject_indexes=np.arange(len(labels)) // rows_per_subject,
    )
    add_head_terms(terms, name, federation.model, directive, rows)
    outputs = embeddings @ head[:-1] + head[-1]
    terms["subject_count"] = terms["row_count"] = len(labels)
    terms["squared_error_sum"] = np.square(labels - (expit(outputs) if is_binary else outputs)).sum()
    bias = logit((labels.sum() + 0.5) / (len(labels) + 1)) if is_binary else labels.mean()
    terms["training_delta"][-1] = len(labels) * (bias - get_training_head(layout, federation.model, name)[-1])
    for field in ("subject_count", "squared_error_sum", "training_delta"):
        terms[field] /= rows_per_subject
    return terms


def create_federation(tasks, rows_by_task, **training):
    """Return the federation and each site's rows by task. Site i has the i-th rows of every task."""
    sites = {
        str(index): dict(zip(tasks, rows, strict=True))
        for index, rows in enumerate(zip(*rows_by_task, strict=True))
    }
    label_counts = {
        site_id: {name: len(labels) for name, (_, labels) in site.items()} for site_id, site in sites.items()
    }
    settings = Settings(tasks=tasks, training=TrainingSettings(**training))
    return Federation(settings, label_counts, HEAD_DEFINITION), sites


def run_rounds(federation, sites, round_count):
    """Return the heads after rounds at the full rate."""
    for _ in range(round_count):
        plan, results = replace_directive(federation.plan_round(), rate=1.0), {}
        for site_id, site in sites.items():
            directive = create_assignment(plan, site_id, seconds_remaining=1).directive
            results[site_id] = TrainingResult(
                tasks={name: create_site_terms(federation, directive, name, *site[name]) for name in site},
                coefficients=np.zeros(LAYOUT.parameter_count, np.float32),
                step_scales=(STEP_SCALE,) * len(LAYOUT.tensors),
            )
        federation.commit_results(plan, results)
    return federation.model.heads


def fit_heads(tasks, rows_by_task, *, round_count=20, **training):
    return run_rounds(*create_federation(tasks, rows_by_task, **training), round_count)


@pytest.mark.parametrize("embedding_norm", [1, 14, 60])
def test_a_head_of_an_earlier_release_keeps_its_error_while_the_embedding_norm_is_measured(embedding_norm):
    embeddings, labels = draw_rows(REGRESSION, 4000, seed=1)
    embeddings = embedding_norm * embeddings
    federation, sites = create_federation({"task": REGRESSION}, [split_rows((embeddings, labels), 2)])
    run_rounds(federation, sites, 8)
    state = replace(read_state(federation.manifest), embedding_norm=UNSET)
    state = state.replace_task_fields("head", {"task": TaskState()})
    federation.manifest = replace_state(federation.manifest, state)
    heads = [federation.model.heads["task"], *(run_rounds(federation, sites, 1)["task"] for _ in range(5))]
    errors = [np.mean(np.square(embeddings @ head[:-1] + head[-1] - labels)) for head in heads]
    assert max(errors) < 1.01 * errors[0]
    assert not np.array_equal(heads[0], heads[-1])


@pytest.mark.parametrize("task", [BINARY, REGRESSION], ids=["logistic", "ridge"])
def test_a_head_converges_to_the_pooled_solution_in_any_split(task):
    embeddings, labels = rows = draw_rows(task, 12_000, seed=1)
    estimator = (
        LogisticRegression(C=_WEIGHT_VARIANCE, tol=1e-6)
        if task == BINARY
        else Ridge(alpha=1 / _WEIGHT_VARIANCE)
    ).fit(*rows)
    expected = embeddings @ estimator.coef_.ravel() + estimator.intercept_
    noise = np.random.default_rng(0).normal(size=len(labels))
    splits = [split_rows(rows, 2), split_rows(rows, 40, np.argsort(labels + 0.3 * noise))]
    splits.append(split_rows(rows, 12, np.argsort(expected)))
    heads = [fit_heads({"task": task}, [split], round_count=30)["task"] for split in splits]
    outputs = np.array([embeddings @ head[:-1] + head[-1] for head in heads])
    assert np.ptp([site_labels.mean() for _, site_labels in splits[1]]) > 0.9
    assert np.abs(outputs - outputs[0]).max() < 0.02 * expected.std()
    assert np.sqrt(np.mean(np.square(outputs - expected))) < 0.05 * expected.std()


def fit_with_lender(rows, *, related=None, **training):
    """Return the heads of the task of `rows`, and of a task with many labels whose risk is `WEIGHTS[0]`."""
    tasks = {"lender": BINARY, "scarce": replace(BINARY, related={"lender": related} if related else {})}
    lender_rows = draw_rows(BINARY, 4000, seed=1)
    return fit_heads(tasks, [split_rows(lender_rows, 2), split_rows(rows, 2)], round_count=12, **training)


def score_scarce_head(weights, *, seeds=range(5, 9), **options):
    embeddings, labels = draw_rows(BINARY, 5000, seed=2, weights=weights)
    heads = [fit_with_lender(draw_rows(BINARY, 80, seed=seed, weights=weights), **options) for seed in seeds]
    return np.mean([roc_auc_score(labels, embeddings @ item["scarce"][:-1]) for item in heads])


@pytest.mark.parametrize("sign", [1, -1])
def test_a_task_with_few_labels_gains_from_a_declared_relation(sign):
    weights = sign * (0.9 * WEIGHTS[0] + 0.4 * WEIGHTS[1])
    assert (
        score_scarce_head(weights, related=0.9 * sign)
        > score_scarce_head(weights, lending_strength=0) + 0.015
    )


def test_a_task_with_few_labels_gains_from_a_measured_relation():
    weights = 0.9 * WEIGHTS[0] + 0.4 * WEIGHTS[1]
    assert score_scarce_head(weights) > score_scarce_head(weights, lending_strength=0) + 0.005


def test_an_unrelated_task_loses_nothing_to_lending():
    assert score_scarce_head(WEIGHTS[1]) > score_scarce_head(WEIGHTS[1], lending_strength=0) - 0.003


def test_lending_hardly_changes_the_lender_and_changes_no_bit_at_a_strength_of_zero():
    rows = draw_rows(BINARY, 80, seed=5)
    expected = fit_with_lender(rows, lending_strength=0)
    np.testing.assert_equal(fit_with_lender(rows, related=0.9, lending_strength=0), expected)
    heads = fit_with_lender(rows, related=0.9)
    changes = {name: np.linalg.norm(heads[name] - expected[name]) for name in heads}
    assert changes["lender"] < 0.01 * changes["scarce"]


@pytest.mark.parametrize("sign", [1, -1])
def test_a_declared_relation_ranks_a_task_that_has_no_positive_yet(sign):
    head = fit_with_lender((draw_rows(BINARY, 20, seed=5)[0], np.zeros(20)), related=0.9 * sign)["scarce"]
    embeddings, labels = draw_rows(BINARY, 5000, seed=2, weights=sign * WEIGHTS[0])
    assert roc_auc_score(labels, embeddings @ head[:-1]) > 0.7


@pytest.mark.parametrize(
    "large_count",
    [
        6000,
        pytest.param(
            1500,
            marks=pytest.mark.xfail(
                raises=AssertionError,
                strict=True,
                reason="a narrow prior also shrinks the lending to 60 labels",
            ),
        ),
    ],
)
def test_lending_fades_as_the_label_count_grows(large_count):
    def measure_influence(label_count):
        rows = draw_rows(BINARY, label_count, seed=5, weights=0.7 * WEIGHTS.sum(0))
        alone, lent = (
            fit_with_lender(rows, related=0.7, lending_strength=value)["scarce"] for value in (0, 1)
        )
        return np.linalg.norm(lent - alone) / np.linalg.norm(alone)

    # The lower limit shows that the task still has its lender.
    assert 0.1 < measure_influence(large_count) < measure_influence(60) / 3


@pytest.mark.parametrize(
    ("label_count", "minimum_skill"),
    [(1500, 0.09), (1000, 0.07), (500, 0.045)],
)
def test_a_moderate_head_without_a_lender_is_not_shrunk_as_weak(label_count, minimum_skill):
    weights = 0.7 * WEIGHTS.sum(0)
    rows = draw_rows(BINARY, label_count, seed=5, weights=weights)
    head = fit_heads({"task": BINARY}, [split_rows(rows, 2)], round_count=12)["task"]
    embeddings, labels = draw_rows(BINARY, 20_000, seed=2, weights=weights)
    squared_error = np.mean(np.square(expit(embeddings @ head[:-1] + head[-1]) - labels))
    assert 1 - squared_error / labels.var() > minimum_skill


def iterate_noisy_heads(embeddings, labels, rows_per_subject=1, *, draw_count=8):
    """Yield a head for each draw of the noise of 180 sites. Any 30 add all of it, so it is 6 times that."""
    first_rows = embeddings[::rows_per_subject], labels[::rows_per_subject]
    for seed in range(draw_count):
        federation, _ = create_federation({"task": BINARY}, [split_rows(first_rows, 180)])
        generator, error_generator = np.random.default_rng(seed), np.random.default_rng([seed, 1])
        for _ in range(12):
            plan = replace_directive(federation.plan_round(), rate=0.1)
            directive = create_assignment(plan, "0", seconds_remaining=1).directive
            terms = create_site_terms(federation, directive, "task", embeddings, labels, rows_per_subject)
            scale = NOISE_SCALE * (180 / plan.noise_site_counts["task"]) ** 0.5
            for name in terms["head"].dtype.names:
                source = error_generator if name == "omitted_error" else generator
                terms["head"][name] += scale * source.normal(size=terms["head"][name].shape)
            fresh = update_heads(federation.layout, plan, federation.model, {"task": terms}, {"task": 1.0})[
                "task"
            ]
            federation.model = dataclasses.replace(
                federation.model, heads={"task": fresh.head}, training_heads={"task": fresh.training_head}
            )
            state = replace(
                get_state(plan),
                tasks={"task": TaskRecord(head=fresh.state, squared_error=fresh.squared_error)},
                embedding_norm=1.0,
            )
            federation.manifest = replace_state(federation.manifest, state)
        yield fresh.head


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the noise of 180 sites has 6 times the variance of a quorum's"
)
def test_the_noise_of_sites_beyond_the_quorum_does_not_move_the_risk_of_an_unfinished_head():
    embeddings, _ = draw_rows(BINARY, 1800, seed=1)
    labels = np.float64(np.arange(1800) % 120 == 0)
    ratios = [
        expit(embeddings @ head[:-1] + head[-1]).mean() / labels.mean()
        for head in iterate_noisy_heads(embeddings, labels, draw_count=96)
    ]
    assert np.sqrt(np.mean(np.square(np.log(ratios)))) < 0.4


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="the noise exceeds the gradient of 15 positives"
)
def test_a_rare_task_at_many_small_sites_ranks_like_a_pooled_model():
    def draw_rare_rows(row_count, seed):
        embeddings, risks = draw_rows(REGRESSION, row_count, seed=seed)
        return embeddings, np.float64(risks > np.quantile(risks, 119 / 120))

    rows, (embeddings, labels) = draw_rare_rows(1800, 1), draw_rare_rows(30_000, 2)
    expected = roc_auc_score(labels, LogisticRegression().fit(*rows).decision_function(embeddings))
    scores = [roc_auc_score(labels, embeddings @ head[:-1]) for head in iterate_noisy_heads(*rows)]
    assert np.mean(scores) > expected - 0.02


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the noise exceeds the gradient of 140 stays")
def test_an_hourly_task_at_many_small_sites_ranks_like_a_pooled_model():
    def draw_hourly_rows(subject_count, seed):
        """8% of the stays are positive, each in 2 of its 8 rows."""
        embeddings, risks = draw_rows(REGRESSION, subject_count, seed=seed)
        labels = np.outer(risks > np.quantile(risks, 0.92), np.arange(8) >= 6)
        return embeddings.repeat(8, axis=0), np.float64(labels.ravel())

    rows, (embeddings, labels) = draw_hourly_rows(1800, 1), draw_hourly_rows(10_000, 2)
    expected = roc_auc_score(labels, LogisticRegression().fit(*rows).decision_function(embeddings))
    scores = [roc_auc_score(labels, embeddings @ head[:-1]) for head in iterate_noisy_heads(*rows, 8)]
    assert np.mean(scores) > expected - 0.02
