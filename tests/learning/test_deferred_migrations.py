"""A migration that would change predictions changes only a challenger, which later replaces the model."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import UNSET, structs

from mtfed import codec
from mtfed.admin import invariants
from mtfed.aggregation.migration import migrate_version
from mtfed.codec.migration import defer_migration
from mtfed.data.schema import write_features
from mtfed.learning.challenger import QUORUM_TIMEOUT_ROUND_COUNT
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.migration.planning import plan_migration
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.configuration import FederationConfiguration
from mtfed.protocol.settings import Settings
from tests.learning.linear_sites import (
    BINARY,
    CODE_COUNT,
    REGRESSION,
    compute_skill,
    create_federation,
    create_rows,
    define_outcome,
    define_value,
    finish_cycle,
    split_subjects,
)

TASKS = {"value": REGRESSION, "rare": BINARY}
LABELS = {"value": define_value(0), "rare": define_outcome(-1, 1)}
HOLDOUT = create_rows(2000, LABELS, seed=99)
RARE_SITES = {"site-00", "site-01"}


def select_codes(dataset, code_count):
    return replace(dataset, features=dataset.features[:, :code_count])


class MigratingFederation:
    """Five sites, of which two label `rare`. Each round's version must pass the audit's checks."""

    def __init__(self, directory):
        self._directory = directory
        self._sites = {
            f"site-{index:02}": create_rows(
                400, LABELS if index < 2 else {"value": LABELS["value"]}, seed=index
            )
            for index in range(5)
        }
        self.federation = create_federation(directory, TASKS, self._sites.values())
        self._definition = self.federation.definition
        finish_cycle(self.federation)

    def remove_last_code(self):
        federation, path = self.federation, self._directory / "features.csv"
        parent, definition = federation.manifest, federation.definition
        write_features(path, definition.features[:-1])
        configuration = FederationConfiguration(name="test", features=path, tasks=TASKS)
        planned = plan_migration(
            configuration,
            definition,
            federation.model.in_force,
            specification_version=parent.specification_version,
        )
        parent_model = federation.model
        federation.manifest, federation.model = migrate_version(
            defer_migration(planned.step, definition.get_specification()),
            definition=definition,
            epoch=parent.epoch,
            round_number=parent.round_number + 1,
            parent_manifest=parent,
            parent_hash=hash_bytes(encode(parent)),
            parent=federation.model,
        )
        self._check_version(parent, parent_model)
        federation.definition = definition.apply_specification(planned.migration.specification)
        for site_id, rows in self._sites.items():
            federation.set_dataset(site_id, split_subjects(select_codes(rows, len(definition.features) - 1)))

    def run_rounds(self, round_count, **options):
        """Stop at a promotion."""
        for _ in range(round_count):
            parent_manifest, parent = self.federation.manifest, self.federation.model
            assert not list(invariants.check_round_heads(self.federation.run_round(**options)))
            self._check_version(parent_manifest, parent)
            if self.federation.model.challenger is None:
                return

    def compute_served_outputs(self):
        """Return them as a reader of the version's snapshot computes them."""
        model = codec.parse_model(self._definition.layout, codec.serialize_model(self.federation.model))
        definition = self._definition.apply_specification(model.specification)
        features = select_codes(HOLDOUT, len(definition.features)).features
        return compute_outputs(load_encoder(definition, device="cpu"), model, TASKS, features)

    def list_violations(self, parent_manifest, parent, manifest, model):
        constraints, reference = invariants.extract_constraints(manifest), manifest.specification or None
        return [
            *invariants.check_unchanged_heads(self._definition.layout, constraints, parent, model),
            *invariants.check_specification(manifest.version, reference, parent, model),
            *invariants.check_served_specification(
                self._definition.get_specification(), reference, parent_manifest.specification or None, model
            ),
        ]

    def _check_version(self, parent_manifest, parent):
        federation = self.federation
        assert not self.list_violations(parent_manifest, parent, federation.manifest, federation.model)


def assert_is_promoted(federation, code_count):
    manifest = federation.manifest
    assert federation.model.challenger is None and len(federation.model.specification.features) == code_count
    assert manifest.served_specification_version == manifest.specification_version
    finish_cycle(federation)
    assert {head.state for head in federation.manifest.heads.values()} == {"converged"}
    assert compute_skill(federation, "value", select_codes(HOLDOUT, code_count)) > 0.75
    assert compute_skill(federation, "rare", select_codes(HOLDOUT, code_count)) > 0.1


def test_the_served_model_stays_until_the_last_of_two_migrations_is_trained(tmp_path):
    migrating = MigratingFederation(tmp_path)
    federation, expected = migrating.federation, migrating.compute_served_outputs()
    for round_count in (6, 12):
        migrating.remove_last_code()
        np.testing.assert_array_equal(migrating.compute_served_outputs(), expected)
        migrating.run_rounds(round_count)
        np.testing.assert_array_equal(migrating.compute_served_outputs(), expected)
        assert federation.manifest.served_specification_version == 0
    migrating.run_rounds(20)
    assert_is_promoted(federation, CODE_COUNT - 2)


def test_a_head_whose_sites_are_absent_stays_served_until_they_have_trained_its_successor(tmp_path):
    migrating = MigratingFederation(tmp_path)
    federation, expected = migrating.federation, migrating.compute_served_outputs()
    migrating.remove_last_code()
    migrating.run_rounds(40, absent_sites=RARE_SITES)
    np.testing.assert_array_equal(migrating.compute_served_outputs(), expected)
    migrating.run_rounds(30)
    assert_is_promoted(federation, CODE_COUNT - 1)


def test_forgetting_a_site_completes_the_migration(tmp_path):
    migrating = MigratingFederation(tmp_path)
    federation = migrating.federation
    migrating.remove_last_code()
    migrating.run_rounds(4)
    federation.forgetting_count += 1
    migrating.run_rounds(30)
    assert federation.manifest.is_forgetting
    assert_is_promoted(federation, CODE_COUNT - 1)


def test_a_migration_keeps_the_mismatches_of_a_head(tmp_path):
    migrating = MigratingFederation(tmp_path)
    federation, task = migrating.federation, structs.replace(TASKS["rare"], definition="0" * 64)
    federation.apply_settings(Settings(tasks=TASKS | {"rare": task}))
    assert federation.run_round().heads["rare"].mismatches == ("definition",)
    migrating.remove_last_code()
    assert federation.manifest.heads["rare"].mismatches == ("definition",)


def test_a_promotion_in_an_idle_federation_is_validated_before_it_idles_again(tmp_path):
    migrating = MigratingFederation(tmp_path)
    federation = migrating.federation
    federation.apply_settings(structs.replace(federation.manifest.settings, pace="continuous"))
    migrating.remove_last_code()
    migrating.run_rounds(1)
    while not all(federation.state.is_finished(task) for task in TASKS):
        migrating.run_rounds(1)
    migrating.run_rounds(QUORUM_TIMEOUT_ROUND_COUNT + 6, absent_sites=RARE_SITES)
    assert federation.idle_count > 0
    migrating.run_rounds(1)
    assert federation.model.challenger is None
    idle_count = federation.idle_count
    migrating.run_rounds(1)
    migrating.run_rounds(1)
    assert federation.idle_count == idle_count


@pytest.mark.parametrize("round_count", [0, 4])
def test_the_audit_detects_a_changed_served_model_beside_a_migration(tmp_path, round_count):
    migrating = MigratingFederation(tmp_path)
    federation = migrating.federation
    parent = federation.manifest, federation.model
    migrating.remove_last_code()
    for _ in range(round_count):
        parent = federation.manifest, federation.model
        migrating.run_rounds(1)
    manifest, model = federation.manifest, federation.model

    heads = {task: head + 1 for task, head in model.heads.items()}
    specification = structs.replace(model.specification, features=model.specification.features[::-1])
    for changes, expected in [
        ({"heads": heads}, "head rare differs"),
        ({"specification": specification}, "served"),
        ({"specification": specification, "heads": heads}, "head rare differs"),
    ]:
        assert expected in " ".join(migrating.list_violations(*parent, manifest, replace(model, **changes)))
    for served_version in (7, UNSET):
        reference = structs.replace(manifest.specification, served_version=served_version)
        assert migrating.list_violations(*parent, structs.replace(manifest, specification=reference), model)


def test_the_audit_detects_an_unreported_head_in_the_promotion_of_a_migration(tmp_path):
    migrating = MigratingFederation(tmp_path)
    federation = migrating.federation
    migrating.remove_last_code()
    while federation.model.challenger:
        parent = federation.manifest, federation.model
        migrating.run_rounds(1)
    heads = federation.manifest.heads
    heads = heads | {"rare": structs.replace(heads["rare"], changed_version=1)}
    manifest = structs.replace(federation.manifest, heads=heads)
    violations = migrating.list_violations(*parent, manifest, federation.model)
    assert violations == ["unchanged head rare differs from its parent"]
