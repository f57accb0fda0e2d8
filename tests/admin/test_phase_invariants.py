"""The audit reports a head whose record or parameters contradict the phase of its cycle."""

import dataclasses

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from mtfed.admin import invariants
from mtfed.codec import UNCHANGED_STEP_HASH
from mtfed.learning.state import read_state
from tests.aggregation.federation import DEFINITION, LAYOUT, SITE_IDS
from tests.aggregation.test_schedule import ValidatingFederation


@pytest.fixture(scope="module")
def rounds():
    """Return the manifest, parent and model of the first round of each phase, in two cycles."""
    federation, found = ValidatingFederation(), {}

    def run_round(site_ids=None):
        parent = federation.model
        federation.run_rounds(1, site_ids=site_ids)
        return federation.manifest, parent, federation.model

    for cycle_name in ("first", "later"):
        while f"{cycle_name} validation" not in found:
            versions = run_round()
            name = f"{cycle_name} {read_state(federation.manifest).cycle.phase}"
            if name == "later training" and name not in found:
                found["stale in challenger"] = run_round(SITE_IDS[3:])
            found.setdefault(name, versions)
        federation.retraining_count += 1
    return found


def list_violations(manifest, **changes):
    heads = manifest.heads | {"common": replace(manifest.heads["common"], **changes)}
    return list(invariants.check_round_heads(replace(manifest, heads=heads)))


PHASES = [
    *(f"first {phase}" for phase in ("training", "finishing", "validation")),
    *(f"later {phase}" for phase in ("start", "training", "finishing", "comparison", "validation")),
]


@pytest.mark.parametrize("name", PHASES)
def test_a_wrong_converged_mark_is_reported(rounds, name):
    manifest = rounds[name][0]
    assert list_violations(manifest) == []
    (violation,) = list_violations(manifest, is_converged=not manifest.heads["common"].is_converged or UNSET)
    assert violation.endswith(f"in phase {name.split()[1]}")


@pytest.mark.parametrize("name", [name for name in PHASES if name != "later comparison"])
def test_a_wrong_changed_version_is_reported(rounds, name):
    manifest = rounds[name][0]
    is_changed = manifest.heads["common"].changed_version == manifest.version
    assert is_changed == (name == "first training")
    (violation,) = list_violations(manifest, changed_version=manifest.version - is_changed)
    assert "with changed_version" in violation


@pytest.mark.parametrize("name", ["first training", "first validation", "later start", "later training"])
def test_a_step_that_contradicts_the_phase_is_reported(rounds, name):
    manifest = rounds[name][0]
    step_hash = "0" * 64 if manifest.step_hash == UNCHANGED_STEP_HASH else UNCHANGED_STEP_HASH
    assert "contradicts phase" in list_violations(replace(manifest, step_hash=step_hash))[0]


@pytest.mark.parametrize("mutation", [None, "copy", "removal"])
def test_a_stale_head_of_a_challenger_neither_becomes_the_served_one_nor_disappears(rounds, mutation):
    manifest, parent, model = rounds["stale in challenger"]
    challenger = model.challenger if mutation is None else model.challenger.remove_heads(["rare"])
    if mutation == "copy":
        served = model.remove_heads(["common"])
        names = ("heads", "training_heads", "linear_paths")
        fields = {name: {**getattr(challenger, name), **getattr(served, name)} for name in names}
        challenger = dataclasses.replace(challenger, **fields)
    violations = invariants.check_unchanged_heads(
        LAYOUT,
        invariants.extract_constraints(manifest),
        parent,
        dataclasses.replace(model, challenger=challenger),
    )
    expected = ["the challenger's stale head rare differs from its parent"]
    assert list(violations) == (expected if mutation else [])


def test_a_challenger_that_starts_in_another_phase_is_reported(rounds):
    _, parent, model = rounds["later start"]
    constraints = invariants.extract_constraints(rounds["first validation"][0])
    assert list(invariants.check_unchanged_heads(LAYOUT, constraints, parent, model)) == [
        "a challenger starts outside of a cycle's first round"
    ]


@pytest.mark.parametrize(
    ("mutation", "expected"),
    [
        (None, []),
        ("removal", ["the migration removes head rare, which its manifest keeps"]),
        ("change", ["the migrated head rare has weights that its parent lacks"]),
    ],
)
def test_a_migration_only_moves_the_weights_of_the_heads_that_it_keeps(rounds, mutation, expected):
    manifest, _, parent = rounds["first validation"]
    heads = {task: np.insert(head[1:], 3, 0) for task, head in parent.heads.items()}
    if mutation == "removal":
        del heads["rare"]
    elif mutation == "change":
        heads["rare"][0] += 1
    model = dataclasses.replace(parent, heads=heads, specification=DEFINITION.get_specification())
    constraints = dataclasses.replace(invariants.extract_constraints(manifest), is_migration=True)
    assert list(invariants.check_unchanged_heads(LAYOUT, constraints, parent, model)) == expected
