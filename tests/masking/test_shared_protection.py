"""No released sum is one site's, and no site's policy or idleness lowers another's noise."""

import dataclasses
import functools
import math
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.aggregation import planning
from mtfed.coordinator.api.site_status import list_encoder_alerts
from mtfed.learning import training_phase
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.learning import TrainingSettings
from mtfed.protocol.settings import Settings
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.tasks.statistics import NOISE_SCALE
from mtfed.updates.assignments import create_assignment
from tests.aggregation.federation import Federation
from tests.learning.cohort import TASKS, Cohort, create_federation
from tests.masking.faults import corrupt_residues, run_faulty_round

COMMON_TASK = {"common": TASKS["common"]}
BUDGET_POLICY = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=30))
CONSENTING_POLICY = Policy(allows_reduced_encoder_noise=True)


@pytest.fixture
def released_sums(monkeypatch):
    """The `RoundSums` of each training round."""
    sums, compute_encoder_step = [], training_phase.compute_encoder_step

    def record_sums(*arguments, **options):
        sums.append(options["sums"])
        return compute_encoder_step(*arguments, **options)

    monkeypatch.setattr(training_phase, "compute_encoder_step", record_sums)
    return sums


def create_mixed_federation(directory, other_policy, *, default_count=1):
    sites = Cohort(3000, seed=1).split_sites(6)
    federation = create_federation(directory, sites, tasks=COMMON_TASK, policy=Policy())
    for site_id in list(sites)[default_count:]:
        federation.set_dataset(site_id, sites[site_id], other_policy)
    return federation


def test_the_encoder_is_not_trained_by_one_site_among_idle_ones(tmp_path, released_sums):
    sites = Cohort(1500, seed=1).split_sites(5)
    for site in list(sites.values())[1:]:
        labels = site.training.labels["common"]
        labels[np.flatnonzero(labels == 1)[3:]] = 0
    federation = create_federation(tmp_path, sites, tasks=COMMON_TASK, policy=Policy())
    for _ in range(3):
        manifest = federation.run_round()
        assert manifest.heads["common"].state == "fresh"
        assert not released_sums[-1].mean_delta.any()
        assert [update.weight for update in manifest.updates] == [0] * 5
    (alert,) = list_encoder_alerts(manifest)
    assert alert.startswith("round 3 trained only the heads")


def test_one_site_among_sites_with_a_budget_trains_only_their_tensor(tmp_path, released_sums):
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY)
    for _ in range(4):
        federation.run_round()
    assert not released_sums[0].mean_delta.any()  # A budget trains no encoder before the first heads.
    for sums in released_sums[1:]:
        slices = federation.definition.layout.iterate_slices()
        for (tensor, part), error in zip(slices, sums.rounding_errors, strict=True):
            is_trained = sums.mean_delta[part].std() > 3 * error
            assert is_trained == (tensor.name == "input_weight"), tensor.name


def test_sites_with_a_budget_keep_training_while_one_of_two_others_is_absent(tmp_path):
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=2)
    federation.run_round()
    manifests = [federation.run_round(absent_sites={"site-1"}) for _ in range(4)]
    assert [manifest.updates[0].weight > 0 for manifest in manifests] == [False, True, True, True]
    assert all(update.weight for update in federation.run_round().updates)
    assert not federation.open_round().trains_only_inputs


@pytest.mark.parametrize(("site_count", "quorum"), [(150, None), (12, 2)])
def test_a_sum_that_just_meets_its_quorum_has_all_of_the_noise(site_count, quorum):
    settings = Settings(tasks={"common": replace(TASKS["common"], quorum=quorum)})
    label_counts = {f"site-{index}": {"common": 100} for index in range(site_count)}
    plan = Federation(settings, label_counts).plan_round()
    divisor = create_assignment(plan, "site-0", seconds_remaining=0).directive.noise_site_counts["common"]
    assert divisor == plan.quorums.heads["common"] < 2 * site_count / 3


def test_a_default_site_adds_encoder_noise_whatever_the_coordinator_asks(tmp_path):
    deltas = []
    for encoder_noise in (0, 1e-6, 1):
        federation = create_mixed_federation(tmp_path, Policy())
        federation.apply_settings(
            Settings(tasks=COMMON_TASK, training=TrainingSettings(encoder_noise=encoder_noise))
        )
        federation.create_payload(
            federation.open_round(),
            "site-0",
            transform_result=lambda _, result: deltas.append(result.coefficients) or result,
        )
    assert all(np.array_equal(delta, deltas[-1]) for delta in deltas)


def test_a_head_has_all_of_its_noise_if_other_sites_add_none(tmp_path, released_sums):
    """`probe_curvatures` is symmetric before the noise."""
    federation = create_mixed_federation(tmp_path, Policy(minimum_subject_count=0))
    for _ in range(12):
        federation.run_round()
    matrices = np.array([sums.tasks["common"]["head"]["probe_curvatures"] for sums in released_sums])
    differences = (matrices - matrices.swapaxes(1, 2))[:, *np.triu_indices(4, 1)]
    assert np.sqrt(np.square(differences).mean() / 2) > 0.75 * NOISE_SCALE


@pytest.mark.parametrize(
    "other_policy",
    [Policy(minimum_subject_count=0), BUDGET_POLICY, Policy(reports_metrics=False)],
    ids=["no_minimum", "budget", "no_metrics"],
)
def test_the_default_sites_add_all_of_the_noise_that_others_omit(other_policy, tmp_path):
    plan = create_mixed_federation(tmp_path, other_policy, default_count=3).open_round()
    directives = {
        site_id: create_assignment(plan, site_id, seconds_remaining=0).directive for site_id in plan.members
    }
    # Any four of the six sites can deliver, and only one of those need have the default policy.
    assert directives["site-0"].noise_site_counts == {"common": 1}
    noisy_sites = list(directives)[: 3 if other_policy.reports_metrics else 6]
    variance = sum(
        directives[site_id].encoder_noise_variances["common"] * plan.members[site_id].label_counts["common"]
        for site_id in noisy_sites
    )
    uniform_plan = create_mixed_federation(tmp_path, Policy()).open_round()
    expected = uniform_plan.encoder_noise_variances["common"] * plan.total_label_counts["common"]
    assert variance >= 0.999 * min(expected, 600)


def test_the_return_of_the_second_site_without_a_budget_refuses_no_round(tmp_path):
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=2)
    for absent_sites in [set()] * 2 + [{"site-1"}] * 6 + [set()] * 2:
        manifest = federation.run_round(absent_sites=absent_sites)  # It repeats a round that overflows.
    assert manifest.round_number == manifest.version


@pytest.mark.parametrize("encoder_noise", [0, 0.25, 4])
def test_a_site_that_consents_follows_any_encoder_noise(encoder_noise, tmp_path):
    federation = create_mixed_federation(tmp_path, CONSENTING_POLICY, default_count=0)

    def get_variance(training):
        federation.apply_settings(Settings(tasks=COMMON_TASK, training=training))
        directive = create_assignment(federation.open_round(), "site-0", seconds_remaining=0).directive
        return CONSENTING_POLICY.select_noise_variances(directive)["common"]

    expected = encoder_noise * get_variance(TrainingSettings())
    assert get_variance(TrainingSettings(encoder_noise=encoder_noise)) == pytest.approx(expected)


@pytest.mark.parametrize("encoder_noise", [0, 0.25])
@pytest.mark.parametrize("is_registered", [True, False])
def test_the_consent_of_other_sites_does_not_lower_the_noise_that_covers_a_default_site(
    encoder_noise, is_registered, tmp_path
):
    """A site can consent after the round has opened."""

    def compute_variance(training, other_policy):
        federation = create_mixed_federation(tmp_path, other_policy if is_registered else Policy())
        federation.apply_settings(Settings(tasks=COMMON_TASK, training=training))
        plan, variance = federation.open_round(), 0
        for site_id, member in plan.members.items():
            directive = create_assignment(plan, site_id, seconds_remaining=0).directive
            policy = Policy() if site_id == "site-0" else other_policy
            variance += member.label_counts["common"] * policy.select_noise_variances(directive)["common"]
        return variance

    variance = compute_variance(TrainingSettings(encoder_noise=encoder_noise), CONSENTING_POLICY)
    assert variance == pytest.approx(compute_variance(TrainingSettings(), Policy()))


def test_the_consent_of_other_sites_does_not_lower_the_noise_of_a_default_site(tmp_path):
    def compute_variance(other_policy):
        federation = create_mixed_federation(tmp_path, other_policy)
        federation.apply_settings(Settings(tasks=COMMON_TASK, training=TrainingSettings(encoder_noise=0)))
        directive = create_assignment(federation.open_round(), "site-0", seconds_remaining=0).directive
        return Policy().select_noise_variances(directive)["common"]

    expected = compute_variance(Policy(minimum_subject_count=0))
    assert compute_variance(CONSENTING_POLICY) >= 0.99 * expected


def create_dominated_federation(directory):
    """The small sites label only a task with few events, whose weight in the encoder is nearly zero."""

    def select_task(site, task):
        training, validation = (
            dataclasses.replace(part, labels={task: part.labels[task]})
            for part in (site.training, site.validation)
        )
        return dataclasses.replace(site, training=training, validation=validation)

    sites = {name: select_task(site, "days") for name, site in Cohort(120, seed=1).split_sites(4).items()}
    sites["large"] = select_task(Cohort(5000, seed=2).split_sites(1)["site-0"], "common")
    return create_federation(directory, sites)


def test_sites_of_negligible_weight_do_not_release_the_delta_of_a_large_one(
    tmp_path, released_sums, monkeypatch
):
    """The key holders enforce that even if the plan does not cap the large site's weight."""
    monkeypatch.setattr(planning, "cap_site_weights", lambda weights, _: weights)
    federation = create_dominated_federation(tmp_path)
    plan = federation.open_round()
    assert len(plan.members) == 5 and plan.task_weights["common"] > 0.96
    manifest = federation.run_round()
    assert not released_sums[-1].mean_delta.any()
    assert manifest.heads["days"].state == "fresh"


def count_spent_rounds(federation):
    remaining_count = federation._trainers["site-5"].data.ledger.count_remaining_rounds()
    return BUDGET_POLICY.privacy_budget.round_count - remaining_count


def test_the_repeat_of_a_refused_round_spends_no_more_budget(tmp_path):
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=3)
    context = functools.partial(corrupt_residues, "garbage", "encoder", has_valid_checksum=True)
    run_faulty_round(federation, "site-0", context=context)
    version = federation.run_round().version
    assert count_spent_rounds(federation) == version


@pytest.mark.parametrize("minimum_masked_count", [5, math.inf], ids=["masked", "unmasked"])
def test_rounds_without_a_quorum_spend_the_budget_of_one(minimum_masked_count, tmp_path):
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=3)
    federation.minimum_masked_count = minimum_masked_count
    federation.run_round()
    for _ in range(3):
        with pytest.raises(RoundRefusedError, match="the encoder quorum"):
            federation.run_round(absent_sites={f"site-{index}" for index in range(4)})
    assert federation.run_round().version == count_spent_rounds(federation) == 2


def refuse_unmasked_sum(federation):
    """Run a round that is refused after the key holders have answered."""
    plan, error = federation.open_round(), RoundRefusedError(RefusalReason.IMPLAUSIBLE_SUM, "out of range")
    payloads = {site_id: federation.create_payload(plan, site_id) for site_id in plan.members}
    with (
        mock.patch("mtfed.updates.sums.has_wrapped", side_effect=error),
        pytest.raises(RoundRefusedError, match="out of range"),
    ):
        federation.commit_round(plan, payloads)


@pytest.mark.parametrize("has_unread_round", [False, True])
def test_no_noise_is_repeated_once_a_sum_with_it_was_unmasked(has_unread_round, tmp_path):
    """It would cancel in the difference of the two sums, and leave the update of a site that only one has."""
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=3)
    federation.run_round()
    refuse_unmasked_sum(federation)
    if has_unread_round:
        with pytest.raises(RoundRefusedError, match="the encoder quorum"):
            federation.run_round(absent_sites={f"site-{index}" for index in range(2, 6)})
    spent_count = count_spent_rounds(federation)
    federation.create_payload(federation.open_round(), "site-5")
    assert count_spent_rounds(federation) == spent_count + 1


def test_the_first_masked_round_repeats_no_noise_of_a_refused_plain_update(tmp_path):
    """The coordinator could subtract that update from the masked sum."""
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=3)
    federation.minimum_masked_count = math.inf
    federation.run_round()
    with pytest.raises(RoundRefusedError, match="the encoder quorum"):
        federation.run_round(absent_sites={f"site-{index}" for index in range(4)})
    federation.minimum_masked_count = 5
    plan = federation.open_round()
    federation.create_payload(plan, "site-5")
    assert plan.masking and count_spent_rounds(federation) == 3


def test_a_false_claim_of_an_unread_round_gets_no_new_answer_without_a_charge(tmp_path):
    federation = create_mixed_federation(tmp_path, BUDGET_POLICY, default_count=3)
    federation.run_round()
    federation.run_round()
    deltas = []
    for _ in range(2):  # The first plan has another base model than the last round.
        federation.create_payload(
            replace(federation.open_round(), is_last_round_unread=True),
            "site-5",
            transform_result=lambda _, result: deltas.append(result.coefficients) or result,
        )
        assert count_spent_rounds(federation) == 3
    assert deltas[0].any() and np.array_equal(*deltas)


def test_coverage_counts_all_labels_of_the_sites_with_a_budget(tmp_path):
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=3))
    federation = create_mixed_federation(tmp_path, policy, default_count=2)
    control = create_mixed_federation(tmp_path, Policy(reports_metrics=False), default_count=2)
    coverage, expected = (
        [item.run_round() for _ in range(2)][-1].heads["common"].parent_validation.coverage
        for item in (federation, control)
    )
    assert coverage == pytest.approx(expected, abs=0.05)
