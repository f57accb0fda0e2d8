"""Masked rounds with real training, in one process."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from mtfed.data.dataset import SiteDataset
from mtfed.protocol.base import decode
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.masking import ClassCounts
from mtfed.protocol.rounds import Update
from mtfed.protocol.settings import Settings
from mtfed.simulation.history.masks import list_unmasked_segments
from mtfed.simulation.in_process import InProcessFederation
from mtfed.site.configuration import Policy
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.tasks import create_task_type
from mtfed.tasks.statistics import create_statistics, flatten_statistics
from mtfed.updates import codes
from mtfed.updates.assignments import create_assignment
from tests.learning.cohort import TASKS, Cohort
from tests.model.training_setup import define_federation

CONSENTING_POLICY = Policy(allows_unmasked_updates=True)


def create_sites(positive_counts):
    """Return a site for each count, with that many training positives of the rare task."""
    sites = Cohort(150 * len(positive_counts), seed=1).split_sites(len(positive_counts))
    for site, count in zip(sites.values(), positive_counts, strict=True):
        labels = site.training.labels["rare"]
        rows = np.flatnonzero(~np.isnan(labels))
        labels[rows] = np.arange(len(rows)) < count
    return sites


def create_federation(directory, sites: dict[str, SiteDataset], policy=None, tasks=TASKS):
    definition, model = define_federation(directory)
    return InProcessFederation(
        definition, model, settings=Settings(tasks=tasks), datasets=sites, policy=policy
    )


def list_task_members(plan, task):
    return [site_id for site_id, member in plan.members.items() if task in member.label_counts]


@pytest.mark.parametrize("policy", [Policy(minimum_subject_count=0), Policy(class_minimum_scope="site")])
def test_masks_change_no_bit_of_any_version(policy, tmp_path):
    sites = create_sites([12] * 6)
    masked, unmasked = (create_federation(tmp_path, sites, policy) for _ in range(2))
    unmasked.minimum_masked_count = math.inf
    while masked.manifest.heads["days"].state != "converged":
        absent_sites = {"site-3", "site-4", "site-5"} if masked.manifest.version == 3 else ()
        manifest, expected = (item.run_round(absent_sites=absent_sites) for item in (masked, unmasked))
        assert len(manifest.answers) == 2 and not expected.answers
        assert manifest.model_hash == expected.model_hash
        for task, head in manifest.heads.items():
            summary, expected_summary = head.parent_validation, expected.heads[task].parent_validation
            if policy.minimum_subject_count and summary:  # Masked validation sums have more noise.
                for name in ("site_count", "subject_count", "coverage"):
                    assert getattr(summary, name) == getattr(expected_summary, name)
                head = replace(head, parent_validation=expected_summary)
            assert head == expected.heads[task]
    assert manifest.heads["days"].parent_validation is not None


@pytest.mark.parametrize("bits", [9, 10])
def test_masks_change_no_bit_of_the_wider_sum_of_a_large_federation(bits, tmp_path, monkeypatch):
    monkeypatch.setattr(codes, "select_sum_bits", lambda _: bits)
    monkeypatch.setattr(codes, "UPDATE_SIZE", 60_000)
    sites, policy = create_sites([12] * 6), Policy(class_minimum_scope="site")
    masked, unmasked = (create_federation(tmp_path, sites, policy) for _ in range(2))
    unmasked.minimum_masked_count = math.inf
    for _ in range(4):
        assert masked.run_round().model_hash == unmasked.run_round().model_hash
    plan = masked.open_round()
    update = decode(masked.create_payload(plan, "site-0"), Update)
    assert (plan.code.bits, list_unmasked_segments(update)) == (bits, ())
    assert len(update.segments[""]) == pytest.approx(plan.masking.segments[""].length * bits / 8, abs=32)


@pytest.mark.parametrize("site_count", [4, 5])
def test_from_five_sites_on_every_segment_is_masked_and_every_site_trains_the_rare_task(site_count, tmp_path):
    federation = create_federation(tmp_path, create_sites([12, 12, 3, 0, 1][:site_count]))
    plan = federation.open_round()
    update = decode(federation.create_payload(plan, "site-2"), Update)
    if site_count == 5:
        assert (list_unmasked_segments(update), "rare" in update.tasks) == ((), True)
        assert (len(list_task_members(plan, "rare")), plan.quorums.heads["rare"]) == (5, 4)
    else:
        assert (list_unmasked_segments(update), "rare" in update.tasks) == (("", *update.tasks), False)
        assert (list_task_members(plan, "rare"), plan.quorums.heads["rare"]) == (["site-0", "site-1"], 2)
    assert federation.run_round().heads["rare"].state == "fresh"


def test_a_head_below_the_alliances_minimum_is_stale_and_stops_training_the_encoder(tmp_path):
    federation = create_federation(tmp_path, create_sites([9, 9, 2, 0, 0, 0]))
    assert federation.run_round().heads["rare"].state == "fresh"
    head = federation.model.heads["rare"]
    record = federation.run_round(absent_sites={"site-2"}).heads["rare"]
    assert (record.is_stale, record.is_below_minimum, len(record.withheld_sites)) == (True, True, 5)
    assert np.array_equal(federation.model.heads["rare"], head)
    assert all("rare" not in answer.summary.tasks for answer in federation.manifest.answers)

    def get_loss_weight():
        assignment = create_assignment(federation.open_round(), "site-0", seconds_remaining=1)
        return assignment.directive.loss_weights["rare"]

    assert get_loss_weight() == 0
    assert federation.run_round().heads["rare"].state == "fresh"
    assert get_loss_weight() > 0


def create_relabelled_pair(directory, positive_counts):
    """Return two federations in which other subjects are the rare task's positives at the small sites."""
    sites, relabelled_sites = create_sites(positive_counts), create_sites(positive_counts)
    for site, count in zip(relabelled_sites.values(), positive_counts, strict=True):
        labels = site.training.labels["rare"]
        labels[~np.isnan(labels)] = np.roll(labels[~np.isnan(labels)], 12 * (count < 11))
    return create_federation(directory, sites), create_federation(directory, relabelled_sites)


@pytest.mark.parametrize(
    ("positive_counts", "refused_round_count"),
    [([3, 2, 2, 1, 0, 0], 0), ([12, 3, 3, 0, 0], 0), ([1] * 8 + [0] * 6, 1)],
)
def test_labels_below_the_alliances_minimum_change_no_version(positive_counts, refused_round_count, tmp_path):
    federation, relabelled = create_relabelled_pair(tmp_path, positive_counts)
    for version in (1, 2, 3):
        manifest = federation.run_round()
        assert manifest.model_hash == relabelled.run_round().model_hash
        assert (manifest.round_number, manifest.stale_tasks) == (version + refused_round_count, ("rare",))


@pytest.mark.parametrize(
    ("positive_counts", "absent_count", "refused_round_count"),
    [([9, 9, 2, 0, 0, 0], 1, 0), ([6, 6, 6, 5, 0, 0], 1, 0), ([6, 6, 6, 5, 0, 0], 2, 1)],
)
def test_only_several_absences_can_make_the_key_holders_withhold_a_round(
    positive_counts, absent_count, refused_round_count, tmp_path
):
    federation = create_federation(tmp_path, create_sites(positive_counts))
    federation.run_round()
    manifest = federation.run_round(absent_sites=[f"site-{index}" for index in range(absent_count)])
    assert manifest.round_number == 2 + refused_round_count


@pytest.mark.parametrize("positive_counts", [[6, 6, 6, 5, 0, 0], [1] * 14])
def test_small_sites_train_the_encoder_once_the_sum_is_known_or_likely_to_suffice(positive_counts, tmp_path):
    federation = create_federation(tmp_path, create_sites(positive_counts))
    assert ("rare" in federation.open_round().masking.pooled_tasks) == (len(positive_counts) == 14)
    federation.run_round()
    assert "rare" in federation.open_round().masking.pooled_tasks


@pytest.mark.parametrize("policy", [Policy(class_minimum_scope="site"), Policy(minimum_subject_count=12)])
def test_a_hospital_can_keep_the_minimum_for_itself(policy, tmp_path):
    sites = create_sites([12, 12, 3, 3, 3])
    federation = create_federation(tmp_path, sites)
    federation.set_dataset("site-2", sites["site-2"], policy)
    assert "site-2" not in list_task_members(federation.open_round(), "rare")


def test_a_quorum_of_one_counts_only_sites_that_meet_the_minimum(tmp_path):
    tasks = TASKS | {"rare": TaskSettings(type="binary", quorum=1)}
    federation = create_federation(tmp_path, create_sites([12, 3, 3, 3, 3]), CONSENTING_POLICY, tasks=tasks)
    assert list(federation.run_round().heads["rare"].site_weights) == ["site-0"]


def test_a_quorum_of_one_releases_no_segment_of_a_site_that_refuses_unmasked_updates(tmp_path):
    tasks = {name: replace(task, quorum=1) for name, task in TASKS.items()}
    sites = create_sites([12, 12, 12, 12, 12])
    federation = create_federation(tmp_path, sites, tasks=tasks)
    federation.apply_settings(Settings(tasks=tasks, encoder_quorum=1))
    other_sites = sites.keys() - {"site-0"}
    manifest = federation.run_round(absent_sites=other_sites)
    assert set(manifest.stale_tasks) == set(tasks) and [update.weight for update in manifest.updates] == [0]
    assert all(not answer.summary.tasks for answer in manifest.answers)

    manifest = federation.run_round(absent_sites=other_sites - {"site-1"})
    assert not manifest.stale_tasks

    federation.set_dataset("site-0", sites["site-0"], CONSENTING_POLICY)
    manifest = federation.run_round(absent_sites=other_sites)
    assert not manifest.stale_tasks and [update.weight for update in manifest.updates] == [1]


def test_a_site_applies_its_own_minimum_unless_it_can_verify_the_masks(tmp_path):
    federation = create_federation(tmp_path, create_sites([3, 3, 3, 3, 3]))
    plan = federation.open_round()
    terms, (first, second, third) = plan.masking, plan.masking.key_holders
    for other_terms in (
        None,
        replace(terms, key_holders=(first, second, first)),
        replace(terms, key_holders=(first, second, replace(third, site_key=bytes(range(32))))),
        replace(terms, round_number=7),
        replace(terms, segments=terms.segments | {"rare": replace(terms.segments["rare"], quorum=1)}),
    ):
        update = decode(federation.create_payload(replace(plan, masking=other_terms), "site-0"), Update)
        assert "common" in update.tasks and "rare" not in update.tasks
    assert "rare" in decode(federation.create_payload(plan, "site-0"), Update).tasks


@pytest.mark.parametrize("epsilon", [1, 8])
def test_sites_with_a_privacy_budget_take_part_and_state_no_class_count(epsilon, tmp_path):
    sites = create_sites([12, 2, 2, 2, 2, 2])
    budget_policy = Policy(privacy_budget=PrivacyBudget(epsilon=epsilon))
    federation = create_federation(tmp_path, sites, budget_policy)
    federation.set_dataset("site-0", sites["site-0"], Policy())
    assert federation._trainers["site-1"].data.admission.classes == ClassCounts()
    for _ in range(4):
        manifest = federation.run_round()
        assert manifest.answers and not manifest.stale_tasks and len(manifest.updates) >= 5
        assert not any(receipt.summary.is_scaled_down for receipt in manifest.receipts)


def test_the_standard_errors_of_an_unmasked_round_count_no_shared_noise(tmp_path):
    federation = create_federation(tmp_path, create_sites([12] * 3))
    federation.run_round()
    total = create_statistics(federation.definition.layout.head_size)

    def add_terms(_site_id, result):
        values = flatten_statistics(total)  # A result ends with the round's extra fields.
        values += flatten_statistics(result.tasks["days"])[: len(values)]
        return result

    summary = federation.run_round(transform_result=add_terms).heads["days"].parent_validation
    exact, noisy = (
        create_task_type(TASKS["days"])
        .summarize_validation(total, coverage=1, is_masked=is_masked)
        .score_standard_error
        for is_masked in (False, True)
    )
    assert summary.score_standard_error == pytest.approx(exact, rel=1e-4) and noisy > 1.01 * exact
