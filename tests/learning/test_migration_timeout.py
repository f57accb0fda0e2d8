"""A migration whose wait for a quorum has a timeout."""

import pytest

from mtfed.protocol.settings import Settings
from tests.learning import test_deferred_migrations
from tests.learning.test_deferred_migrations import TASKS, MigratingFederation


def test_a_migration_does_not_idle_while_it_waits_only_for_a_task_without_a_served_head(
    tmp_path, monkeypatch
):
    with monkeypatch.context() as context:
        context.setattr(test_deferred_migrations, "TASKS", {"value": TASKS["value"]})
        migrating = MigratingFederation(tmp_path)
        migrating.remove_last_code()
    federation = migrating.federation
    federation.apply_settings(Settings(tasks=TASKS, pace="continuous"))
    for site_id, rows in migrating._sites.items():
        rows = test_deferred_migrations.select_codes(rows, len(federation.definition.features))
        federation.set_dataset(site_id, test_deferred_migrations.split_subjects(rows))
    migrating.run_rounds(8)
    if "rare" in federation.model.heads or "rare" not in federation.model.challenger.heads:
        pytest.fail("only the challenger must have a head for rare")
    idle_count = federation.idle_count
    migrating.run_rounds(50, absent_sites={"site-00"})
    if federation.model.challenger is not None:
        pytest.fail("the challenger is not promoted after 50 rounds")
    assert federation.idle_count == idle_count  # Each postponed round costs 10 minutes.
