"""A site that runs the unchanged program on valid data is never flagged, suspected or suspended."""

import dataclasses
from unittest import mock

import numpy as np
import pytest

from mtfed.model.training.heads import TrainingHeads
from mtfed.model.training.optimizer import compute_largest_step_sum
from mtfed.model.training.trainer import LocalTrainer
from mtfed.protocol.errors import RefusalReason, RoundRefusedError
from mtfed.protocol.learning import AggregationSettings, TrainingSettings
from mtfed.protocol.settings import CodecSettings, Settings
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.privacy_ledger import PrivacyLedger
from mtfed.tasks.statistics import SUBJECT_BOUND
from tests.learning.cohort import TASKS, Cohort, create_federation


def commit_versions(federation, version_count, *, flagged_sites=()):
    """Only a class minimum may refuse a round. All updates commit, with flags only at `flagged_sites`."""
    last_version, last_round = federation.manifest.version + version_count, 16 + 2 * version_count
    for _ in range(last_round):
        plan = federation.open_round()
        payloads = {site_id: federation.create_payload(plan, site_id) for site_id in plan.members}
        try:
            manifest = federation.commit_round(plan, payloads)
        except RoundRefusedError as error:
            assert error.reason is RefusalReason.BELOW_CLASS_MINIMUM, error
            continue
        assert len(manifest.receipts) == len(federation.label_counts)
        assert {item.site_id for item in manifest.receipts if item.summary.is_scaled_down} <= {*flagged_sites}
        if manifest.version == last_version:
            return
    raise AssertionError(f"version {last_version} was not committed")


def test_small_sites_without_a_positive_take_part_from_the_first_round(tmp_path):
    sites = Cohort(3000, seed=1).split_sites(9)
    for index, site in enumerate(Cohort(80, seed=2).split_sites(6).values()):
        site.training.labels["common"][:] *= 0
        sites[f"small-{index}"] = site
    commit_versions(create_federation(tmp_path, sites, tasks={"common": TASKS["common"]}, policy=Policy()), 3)


@pytest.mark.parametrize(
    "settings",
    [
        {"training": TrainingSettings(step_count=200)},
        {"training": TrainingSettings(encoder_noise=1000), "codec": CodecSettings(uplink_bits=8)},
        {"training": TrainingSettings(head_learning_rate=1.5, batch_size=1)},
        {"aggregation": AggregationSettings(clip_factor=1)},
    ],
    ids=["step_count", "encoder_noise", "head_learning_rate", "clip_factor"],
)
def test_no_accepted_setting_makes_a_correct_site_faulty(settings, tmp_path):
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(6), policy=Policy())
    federation.apply_settings(Settings(tasks=TASKS, **settings))
    commit_versions(federation, 4)


def test_a_head_sample_of_subjects_at_their_bound_is_not_flagged(tmp_path):
    """A sample of 400 subjects can stand for a fifth more than the site has."""
    federation = create_federation(tmp_path, Cohort(9000, seed=1).split_sites(5), policy=Policy())
    federation.apply_settings(Settings(tasks=TASKS, aggregation=AggregationSettings(clip_factor=1)))

    def raise_norms(_site_id, result):
        for task, terms in result.tasks.items():
            terms["head"]["norm_sum"] = 1.2 * SUBJECT_BOUND * terms["subject_count"]
            del result.field_limits[task, "head.norm_sum"]  # test_field_limits.py has real samples.
        return result

    manifest = federation.run_round(transform_result=raise_norms)
    assert not any(receipt.summary.is_scaled_down for receipt in manifest.receipts)


def test_the_noise_of_a_budget_at_its_full_weight_is_not_flagged(tmp_path, monkeypatch):
    """Without its margin, the estimate of the clipped fraction often gives the noise its largest gain."""
    monkeypatch.setattr("mtfed.learning.budget_weights._GAINS", (1.0,))
    monkeypatch.setattr("mtfed.model.training.joint_bound._NOISE_MARGIN", 0)
    federation = create_federation(tmp_path, Cohort(3000, seed=1).split_sites(5), policy=Policy())
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8, round_count=2000))
    for site_id, dataset in Cohort(600, seed=2).split_sites(6).items():
        federation.set_dataset(f"budget-{site_id}", dataset, policy)
    commit_versions(federation, 7)


def test_a_site_with_a_budget_may_grow_after_its_count_was_released(tmp_path):
    sites, (grown,) = Cohort(1200, seed=1).split_sites(5), Cohort(15_000, seed=2).split_sites(1).values()
    federation = create_federation(tmp_path, sites, tasks={"common": TASKS["common"]}, policy=Policy())
    policy = Policy(privacy_budget=PrivacyBudget(epsilon=8))
    ledger = PrivacyLedger(policy.privacy_budget, secret_seed=bytes(32))
    with mock.patch("mtfed.site.rounds.permitted_data.PrivacyLedger", return_value=ledger):
        for dataset in (sites["site-4"], grown):
            federation.set_dataset("site-4", dataset, policy)
            commit_versions(federation, 2)


@pytest.mark.parametrize("site_count", [4, 6], ids=["unmasked", "masked"])
@pytest.mark.parametrize("bits", [8, 16])
@pytest.mark.parametrize("factor", [30, 1e4, 1e12])
def test_results_that_have_no_natural_bound_are_accepted_at_any_size(
    factor, bits, site_count, tmp_path, monkeypatch
):
    """The noise, the heads' steps and the rows per subject depend on the data and the encoder."""
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(site_count), policy=Policy())
    federation.apply_settings(Settings(tasks=TASKS, codec=CodecSettings(uplink_bits=bits)))
    commit_versions(federation, 1)
    train_round, draw_noise, trainers = LocalTrainer.train_round, TrainingHeads.draw_noise_gradient, []

    def get_factor():
        return factor if trainers[-1] is trainers[0] else 1

    def train_large_result(trainer, inputs):
        trainers.append(trainer)
        result = train_round(trainer, inputs)
        for task, terms in result.tasks.items():
            terms["training_delta"] *= get_factor()
            terms["row_count"] *= get_factor()
            result.field_limits[task, "row_count"] *= get_factor()  # It counts the site's labelled rows.
        return result

    monkeypatch.setattr(LocalTrainer, "train_round", train_large_result)
    monkeypatch.setattr(
        TrainingHeads, "draw_noise_gradient", lambda *values: get_factor() * draw_noise(*values)
    )
    commit_versions(federation, 2)


@pytest.mark.parametrize("site_count", [4, 6], ids=["unmasked", "masked"])
@pytest.mark.parametrize("bits", [8, 16])
@pytest.mark.parametrize("factor", [30, 1e4, 1e12])
def test_an_encoder_delta_is_accepted_at_any_size_and_flagged_only_beyond_any_training(
    factor, bits, site_count, tmp_path, monkeypatch
):
    """The data and a custom encoder decide the gradients, but cannot take the steps beyond their bound."""
    federation = create_federation(tmp_path, Cohort(900, seed=1).split_sites(site_count), policy=Policy())
    federation.apply_settings(Settings(tasks=TASKS, codec=CodecSettings(uplink_bits=bits)))
    commit_versions(federation, 1)
    train_round, train_batch, trainers = LocalTrainer.train_round, TrainingHeads.train_batch, []
    sizes = [tensor.size for tensor in federation.definition.layout.tensors]

    def train_large_result(trainer, inputs):
        trainers.append(trainer)
        result = train_round(trainer, inputs)
        if trainer is not trainers[0] or source == "gradients":
            return result
        scale = factor
        if source == "bound":
            rms = np.sqrt(np.mean(np.square(result.coefficients / np.repeat(result.step_scales, sizes))))
            step_sum = min(compute_largest_step_sum(inputs.directive.training), result.largest_step_sum)
            scale = max(result.largest_noise_rms + step_sum, inputs.noise_limit) / rms
        return dataclasses.replace(result, coefficients=np.float32(scale) * result.coefficients)

    def train_large_batch(*arguments):
        return (factor if source == "gradients" and trainers[-1] is trainers[0] else 1) * train_batch(
            *arguments
        )

    monkeypatch.setattr(LocalTrainer, "train_round", train_large_result)
    monkeypatch.setattr(TrainingHeads, "train_batch", train_large_batch)
    for source in ("gradients", "bound", "delta"):
        commit_versions(federation, 2, flagged_sites=["site-0"] if source == "delta" else [])
