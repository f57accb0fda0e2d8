"""Three of a rare task's seven sites miss a part of a cycle."""

from msgspec.structs import replace

from mtfed.admin import invariants
from mtfed.learning.state import read_state
from mtfed.protocol.learning import CycleReason
from tests.learning.linear_sites import (
    BINARY,
    compute_skill,
    create_federation,
    create_rows,
    define_outcome,
    finish_cycle,
    predict_means,
)

COMMON_LABELS = {"common": define_outcome(-1, 0)}
LABELS = COMMON_LABELS | {"rare": define_outcome(-2, 1)}
CRASHED_SITES = {"site-04", "site-05", "site-06"}


def test_a_head_from_an_earlier_encoder_is_stale_until_its_sites_have_trained_it(tmp_path):
    datasets = [create_rows(500, LABELS if seed < 7 else COMMON_LABELS, seed=seed) for seed in range(9)]
    federation = create_federation(tmp_path, dict.fromkeys(LABELS, BINARY), datasets)
    for _ in range(5):
        federation.run_round()
    finish_cycle(federation, absent_sites=CRASHED_SITES)
    head = federation.run_round().heads["rare"]
    assert (head.state, head.changed_version, len(head.withheld_sites)) == ("stale", 5, 7)
    manifest = federation.run_round()
    assert (read_state(manifest).cycle.reason, manifest.heads["rare"].state) == (
        CycleReason.RETURN,
        "stale",
    )
    finish_cycle(federation)
    assert federation.manifest.heads["rare"].state == "converged"
    assert compute_skill(federation, "rare", create_rows(5000, LABELS, seed=1000)) > 0.09


def test_the_audit_reports_an_outdated_head_that_a_validation_round_marks_fresh(tmp_path):
    datasets = [create_rows(200, LABELS if seed < 7 else COMMON_LABELS, seed=seed) for seed in range(9)]
    federation = create_federation(tmp_path, dict.fromkeys(LABELS, BINARY), datasets)
    for _ in range(5):
        federation.run_round()
    finish_cycle(federation, absent_sites=CRASHED_SITES)
    manifest = federation.run_round()
    head = manifest.heads["rare"]
    assert head.is_outdated and not list(invariants.check_round_heads(manifest))

    weights = dict.fromkeys(head.withheld_sites, 1 / 7)
    forged_head = replace(head, is_stale=False, withheld_sites=(), site_weights=weights)
    violations = invariants.check_round_heads(replace(manifest, heads=manifest.heads | {"rare": forged_head}))
    assert next(violations) == "head rare is fresh with 7 updates and a quorum of 5"


def test_a_head_does_not_follow_the_small_sites_while_a_site_far_above_the_cap_is_absent(tmp_path):
    """The pooled risk is 0.11, and that of the small sites 0.30."""
    large = create_rows(12_000, {"death": define_outcome(-2.5, 0)}, seed=0)
    small = [create_rows(100, {"death": define_outcome(-1, 0)}, seed=seed) for seed in range(1, 7)]
    federation = create_federation(tmp_path, {"death": BINARY}, [large, *small])
    for _ in range(6):
        federation.run_round()
    finish_cycle(federation, absent_sites=["site-00"])
    assert predict_means(federation, "death", large).mean() < 0.16
