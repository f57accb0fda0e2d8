"""A migration that would change predictions changes only a challenger, which later replaces the model."""

from dataclasses import replace

import numpy as np

from mtfed import codec
from mtfed.admin import invariants
from mtfed.aggregation.migration import migrate_version
from mtfed.codec.migration import defer_migration
from mtfed.data.schema import write_features
from mtfed.model.encoders.encoder import load_encoder
from mtfed.model.evaluation import compute_outputs
from mtfed.model.migration.planning import plan_migration
from mtfed.protocol.base import encode, hash_bytes
from mtfed.protocol.configuration import FederationConfiguration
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
        self._check_version(parent_model)
        federation.definition = definition.apply_specification(planned.migration.specification)
        for site_id, rows in self._sites.items():
            federation.set_dataset(site_id, split_subjects(select_codes(rows, len(definition.features) - 1)))

    def run_rounds(self, round_count, **options):
        """Stop at a promotion."""
        for _ in range(round_count):
            parent = self.federation.model
            assert not list(invariants.check_round_heads(self.federation.run_round(**options)))
            self._check_version(parent)
            if self.federation.model.challenger is None:
                return

    def compute_served_outputs(self):
        """Return them as a reader of the version's snapshot computes them."""
        model = codec.parse_model(self._definition.layout, codec.serialize_model(self.federation.model))
        definition = self._definition.apply_specification(model.specification)
        features = select_codes(HOLDOUT, len(definition.features)).features
        return compute_outputs(load_encoder(definition, device="cpu"), model, TASKS, features)

    def _check_version(self, parent):
        manifest, model = self.federation.manifest, self.federation.model
        constraints = invariants.extract_constraints(manifest)
        assert not list(invariants.check_unchanged_heads(self._definition.layout, constraints, parent, model))
        assert not list(
            invariants.check_specification(manifest.version, manifest.specification or None, parent, model)
        )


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
