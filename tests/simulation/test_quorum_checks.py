"""The checker's verdict on outdated heads, challengers and migrated linear paths."""

import dataclasses
from types import SimpleNamespace

import numpy as np
import pytest

from mtfed.codec.linear_paths import FILTER_COUNT
from mtfed.protocol.manifest import HeadRecord
from mtfed.simulation.history.observer import RebuiltVersion
from mtfed.simulation.history.quorums import check_quorums


def create_version(number, model_hash, *, site_count=2, is_outdated=False, is_stale=None, **hashes):
    """Return a version of two sites, of which `site_count` have trained the only task."""
    is_stale = site_count < 2 or is_outdated if is_stale is None else is_stale
    summaries = [SimpleNamespace(tasks=["rare"] * (index < site_count)) for index in range(2)]
    manifest = SimpleNamespace(
        version=number,
        round_number=number,
        is_migration=False,
        answers=(),
        settings=SimpleNamespace(encoder_quorum=1, tasks={"rare": SimpleNamespace(quorum=None)}),
        updates=[SimpleNamespace(receipt=SimpleNamespace(site_id="", summary=item)) for item in summaries],
        heads={"rare": HeadRecord(quorum=2, is_stale=is_stale, changed_version=1, is_outdated=is_outdated)},
    )
    version = RebuiltVersion(
        record=SimpleNamespace(stale_tasks=["rare"] * is_stale),
        manifest=manifest,
        model_hash=model_hash,
        encoder_hash="served",
        head_hashes={"rare": "served"},
        has_challenger="challenger_head_hashes" in hashes,
        vector_hashes={},
        challenger_head_hashes={},
        starts_challenger=False,
        codes=(),
        path_rows={},
    )
    return dataclasses.replace(version, **hashes)


def list_violations(*versions):
    return list(check_quorums([], SimpleNamespace(versions=versions, rounds=[])))


@pytest.mark.parametrize(("trained_site_count", "violation_count"), [(1, 0), (2, 1)])
def test_a_head_is_outdated_only_if_it_has_missed_a_change(trained_site_count, violation_count):
    violations = list_violations(
        create_version(1, "a"),
        create_version(2, "b", site_count=trained_site_count),
        create_version(3, "b", site_count=1),
        create_version(4, "b", is_outdated=True),
    )
    assert (
        violations
        == ["the rare head of version 4 has 2 updates, quorum 2 and is_stale=True"] * violation_count
    )


@pytest.mark.parametrize(
    ("hashes", "violation_count"), [({"challenger_head_hashes": {}, "starts_challenger": True}, 0), ({}, 1)]
)
def test_an_outdated_head_takes_updates_only_for_a_challenger(hashes, violation_count):
    violations = list_violations(
        create_version(1, "a"),
        create_version(2, "b", site_count=1),
        create_version(3, "b", is_outdated=True, is_stale=False, **hashes),
    )
    assert len(violations) == violation_count


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({}, []),
        ({"site_count": 1}, ["the rare head of version 2 is stale, but changed in the challenger"]),
        ({"encoder_hash": "new"}, ["version 2 changes the served model beside its challenger"]),
        ({"head_hashes": {"rare": "new"}}, ["version 2 changes the served model beside its challenger"]),
    ],
)
def test_a_round_changes_only_the_challenger_and_none_of_its_stale_heads(changes, expected):
    parent = create_version(1, "a", challenger_head_hashes={"rare": "first"})
    version = create_version(2, "b", challenger_head_hashes={"rare": "second"}, **changes)
    assert list_violations(parent, version) == expected


@pytest.mark.parametrize("hashes", [{"rare": "served"}, {}], ids=["copy", "removal"])
@pytest.mark.parametrize("starts_challenger", [False, True])
def test_a_stale_head_of_a_challenger_is_replaced_only_when_a_cycle_starts(hashes, starts_challenger):
    parent = create_version(1, "a", challenger_head_hashes={"rare": "trained"})
    version = create_version(
        2, "b", site_count=1, challenger_head_hashes=hashes, starts_challenger=starts_challenger
    )
    expected = ["the rare head of version 2 is stale, but changed in the challenger"]
    assert list_violations(parent, version) == ([] if starts_challenger else expected)


def test_a_challenger_appears_only_when_a_cycle_starts():
    assert list_violations(create_version(1, "a"), create_version(2, "b", challenger_head_hashes={})) == [
        "version 2 starts a challenger outside of a cycle's first round"
    ]


def create_path_fields(weights, bias=0.5):
    row = np.array([*np.repeat(list(weights.values()), FILTER_COUNT), bias, 4], np.float32)
    return {"codes": tuple(weights), "path_rows": {"rare": row}, "vector_hashes": {"rare": "served"}}


@pytest.mark.parametrize(
    ("fields", "is_valid"),
    [
        (create_path_fields({"b": 2, "added": 0, "a": 1}), True),
        (create_path_fields({"renamed": 1, "b": 2}), True),
        (create_path_fields({"b": 2}), True),
        (create_path_fields({"b": 1, "a": 2}), False),
        (create_path_fields({"a": 0, "b": 0}), False),
        (create_path_fields({"a": 1, "b": 2, "added": 2}), False),
        (create_path_fields({"renamed": 1, "added": 1, "b": 2}), False),
        (create_path_fields({"a": 1, "b": 2}, bias=0), False),
        (create_path_fields({"a": 1, "b": 2}) | {"path_rows": {}}, False),
    ],
)
def test_a_migration_keeps_the_weights_of_each_code_in_a_linear_path(fields, is_valid):
    parent = create_version(1, "a", **create_path_fields({"a": 1, "b": 2}))
    version = create_version(2, "b", site_count=0, **fields)
    version.manifest.is_migration, version.manifest.updates = True, []
    expected = ["the migration changes the linear path of the rare head of version 2"]
    assert list_violations(parent, version) == ([] if is_valid else expected)
