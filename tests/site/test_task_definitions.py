"""A site derives labels only from a definition that its policy accepts."""

import polars as pl
import pytest
from msgspec.structs import replace

from mtfed.data.labels.derived.derivation import refresh_labels
from mtfed.data.labels.derived.records import read_derivation
from mtfed.protocol.learning import TaskSettings
from mtfed.protocol.site_api import ExclusionReason
from mtfed.protocol.task_definitions.documents import hash_definition, read_definition
from mtfed.site.configuration import Policy, SiteConfiguration
from mtfed.site.privacy_budget import PrivacyBudget
from mtfed.site.state import SiteState
from mtfed.site.task_definitions import derive_site_labels, store_definition
from mtfed.storage.files import lock_directory
from tests.data.samples import NOW, create_labels, write_parquet
from tests.data.test_task_definitions import TEMPLATES
from tests.support.exports import create_patients, write_meds_export

MORTALITY, SEPSIS = (read_definition(TEMPLATES / f"{name}.yaml") for name in ("mortality", "sepsis_onset"))


@pytest.fixture
def directory(tmp_path):
    return write_meds_export(tmp_path / "meds", create_patients(30))


@pytest.fixture
def derive_task(tmp_path, directory):
    """Return the reason for which the task with the definition `text` is left out, and the warnings."""

    def derive(text, *, accepted_text=None, **policy):
        state, accepted = SiteState(tmp_path / "state"), {"task": hash_definition(accepted_text or "")}
        store_definition(state, text)
        configuration = SiteConfiguration(
            data_directory=directory, policy=Policy(accepted_definitions=accepted, **policy)
        )
        task = replace(TaskSettings(type="binary"), definition=hash_definition(text))
        outcome = derive_site_labels(state, configuration, {"task": task})
        return outcome.exclusions.get("task", [None])[0], "\n".join(outcome.warnings)

    return derive


def test_nothing_is_derived_without_acceptance_or_outside_of_the_allowed_tasks(derive_task, directory):
    assert derive_task(MORTALITY) == (ExclusionReason.UNACCEPTED_DEFINITION, "")
    assert derive_task(MORTALITY, accepted_text=MORTALITY, allowed_tasks=("other",)) == (None, "")
    assert not (directory / "labels").exists()


def test_a_changed_definition_needs_a_new_acceptance(derive_task, directory):
    changed = MORTALITY.replace("24h", "48h")
    assert derive_task(MORTALITY, accepted_text=MORTALITY) == (None, "")
    assert derive_task(changed, accepted_text=MORTALITY) == (ExclusionReason.DEFINITION_MISMATCH, "")
    assert read_derivation(directory, "task").definition == MORTALITY
    assert derive_task(changed, accepted_text=changed) == (None, "")
    assert read_derivation(directory, "task").definition == changed


def test_own_labels_keep_working(derive_task, directory):
    write_parquet(directory / "labels/task/0.parquet", create_labels([(1000, NOW, True)]))
    reason, warning = derive_task(MORTALITY, accepted_text=MORTALITY)
    assert reason is None and "the site's own labels/task is used" in warning
    assert read_derivation(directory, "task") is None


def test_a_site_without_the_outcomes_codes_is_left_out_unless_it_has_a_budget(derive_task, directory):
    assert derive_task(SEPSIS, accepted_text=SEPSIS)[0] == ExclusionReason.UNDERIVABLE_LABELS
    reason, warning = derive_task(SEPSIS, accepted_text=SEPSIS, privacy_budget=PrivacyBudget(epsilon=3))
    assert reason is None and "no event has a code of blood_culture" in warning
    assert read_derivation(directory, "task").isolates_subjects


def test_a_site_that_cannot_write_its_data_keeps_the_labels_of_the_accepted_definition(
    derive_task, directory, monkeypatch
):
    monkeypatch.setattr("mtfed.data.labels.derived.derivation._LOCK_TIMEOUT_SECONDS", 0)
    with lock_directory(directory):
        assert derive_task(MORTALITY, accepted_text=MORTALITY)[0] == ExclusionReason.UNDERIVABLE_LABELS
    derive_task(MORTALITY, accepted_text=MORTALITY)
    with lock_directory(directory):
        assert derive_task(MORTALITY, accepted_text=MORTALITY) == (None, "")
        (directory / "data/0.parquet").rename(directory / "data/1.parquet")
        reason, warning = derive_task(MORTALITY, accepted_text=MORTALITY)
        assert reason is None and "Run `mtfed data label`" in warning
        budget = PrivacyBudget(epsilon=3)
        assert (
            derive_task(MORTALITY, accepted_text=MORTALITY, privacy_budget=budget)[0]
            == ExclusionReason.UNDERIVABLE_LABELS
        )


def test_labels_follow_the_rules_of_the_state_directory_also_after_an_import(
    derive_task, directory, tmp_path
):
    def count_positives():
        assert derive_task(MORTALITY, accepted_text=MORTALITY) == (None, "")
        return read_derivation(directory, "task").positive_count

    path, rules_path = directory / "data/0.parquet", tmp_path / "state/rules.toml"
    events = pl.read_parquet(path)
    deaths = events.filter(code="MEDS_DEATH")["subject_id"]
    is_preliminary = pl.col("code").str.contains("DEATH|DIED") & (pl.col("subject_id") != deaths[0])
    events = events.with_columns(status=pl.when(is_preliminary).then(pl.lit("preliminary")))
    events.write_parquet(path)
    assert count_positives() == len(deaths) > 1
    rules_path.write_text('[stated]\nexcluded_statuses = ["preliminary"]\n')
    assert count_positives() == 1
    events.write_parquet(path, compression="gzip")
    assert refresh_labels(directory)["task"].positive_count == 1
    rules_path.unlink()
    assert count_positives() == len(deaths)
