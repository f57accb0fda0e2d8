"""Rounds of sites that have a privacy budget. tests/site/test_privacy_budget.py checks the bound itself."""

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.data.dataset import SiteDataset
from mtfed.model.evaluation import evaluate_model
from mtfed.protocol.settings import Settings
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.tasks.statistics import NOISE_SCALE, compute_noise_scale, flatten_statistics
from tests.aggregation.directives import replace_directive
from tests.model.training_setup import TASKS, create_dataset, define_federation


def create_federation(directory, epsilons, *, encoder="small", subject_count=1000, round_count=10):
    """Each of `epsilons` is one site, which has no budget if it is None."""
    definition, model = define_federation(directory, encoder)
    federation = InProcessFederation(definition, model, settings=Settings(tasks=TASKS), datasets={})
    for index, epsilon in enumerate(epsilons):
        budget = epsilon and PrivacyBudget(epsilon=epsilon, round_count=round_count)
        federation.set_dataset(
            f"site-{index}",
            SiteDataset.split_at(create_dataset(subject_count, seed=index), subject_count),
            Policy(privacy_budget=budget, permitted_encoder=definition.encoder),
        )
    return federation


def train_and_score(federation):
    for _ in range(8):
        federation.run_round()
    metrics = evaluate_model(federation.definition, federation.model, TASKS, create_dataset(2000, seed=99))
    return np.array([metrics["level"].auroc, metrics["trend"].auroc, metrics["days"].r2])


def test_a_federation_in_which_every_site_has_a_budget_learns(tmp_path):
    assert (train_and_score(create_federation(tmp_path, [8] * 4)) > [0.85, 0.85, 0.5]).all()


def test_noisy_sites_do_not_harm_the_others(tmp_path):
    """It compares the AUROCs. The R² varies by 0.2 between rounds here, also without a noisy site."""
    expected = train_and_score(create_federation(tmp_path, [None] * 2))
    assert (train_and_score(create_federation(tmp_path, [None, None, 1, 1])) > expected - 0.005)[:2].all()


def test_the_low_weights_of_noisy_sites_do_not_cap_the_others(tmp_path):
    plan = create_federation(tmp_path, [None, 1, 1]).open_round()
    assert (
        plan.members["site-0"].label_counts["level"]
        == 1000
        > 10 * plan.members["site-1"].label_counts["level"]
    )


def test_a_validation_round_spends_nothing_and_sends_zeros(tmp_path):
    federation = create_federation(tmp_path, [3], round_count=1)
    plan, results = federation.open_round(), []

    def record_result(site_id, result):
        results.append(result)
        return result

    validation_plan = replace_directive(replace(plan, code=None), extra_fields={}, path_states={})
    for item in (validation_plan, validation_plan, plan):  # The last one would be declined without a budget.
        federation.create_payload(item, "site-0", transform_result=record_result)
    assert [flatten_statistics(result.tasks["level"]).any() for result in results] == [False, False, True]


@pytest.mark.parametrize("epsilon", [1, 50])
@pytest.mark.parametrize("has_exact_sites", [True, False])
def test_a_site_adds_its_share_of_the_noise_under_any_budget(tmp_path, epsilon, has_exact_sites):
    """Without exact sites it can add more, and states how much."""
    federation = create_federation(tmp_path, [epsilon], subject_count=200, round_count=2)
    plan, gradients, scales = federation.open_round(), [], []
    if has_exact_sites:
        plan = replace(plan, budget_only_tasks=())

    def record_gradients(site_id, result):
        gradients.append(
            np.concatenate([flatten_statistics(terms["head"]) for terms in result.tasks.values()])
        )
        scales.extend(map(compute_noise_scale, result.tasks.values()))
        return result

    for number in (1, 2):
        federation.create_payload(
            replace(plan, round_number=number), "site-0", transform_result=record_gradients
        )
    expected = NOISE_SCALE if has_exact_sites else np.mean(scales)
    assert np.std(gradients[0] - gradients[1]) / 2**0.5 == pytest.approx(expected, rel=0.1)


def test_a_delta_is_projected_into_a_hashed_subspace(tmp_path):
    federation = create_federation(tmp_path, [8, 8], encoder="Plain", subject_count=100)
    for _ in range(3):
        federation.run_round()
    plan, encoder = federation.open_round(), federation.model.encoder
    shapes = {tensor.name: (2, 2) for tensor in federation.definition.layout.tensors if tensor.is_quantized}
    plan = replace(plan, code=replace(plan.code, subspace=replace(plan.code.subspace, shapes=shapes)))
    federation.commit_round(
        plan, {site_id: federation.create_payload(plan, site_id) for site_id in plan.members}
    )
    federation.run_round()
    assert shapes and (federation.model.encoder != encoder).any()
