"""Each state, reason and advice of the status is true."""

import dataclasses
import math

import pytest
from msgspec.structs import replace

from mtfed.aggregation.planning import select_members
from mtfed.coordinator.alerts import Alerts
from mtfed.coordinator.api.site_status import describe_site_shortage, list_site_statuses
from mtfed.coordinator.api.task_status import describe_task
from mtfed.coordinator.rounds.liveness import LivenessTable, RoundContext
from mtfed.learning.directive import get_state
from mtfed.learning.state import read_state
from mtfed.protocol.endpoint import RELEASE
from mtfed.protocol.settings import Settings, SiteSettings
from mtfed.protocol.site_api import Caller, DeclineReason, Phase
from mtfed.storage.records import SiteRecord
from tests.aggregation.federation import TASKS, Federation

NOW = 1000.0
SITE = SiteRecord(public_key=bytes(32), label_counts={"rare": 50}, masked_only_tasks=("rare",))
SITES = dict.fromkeys("abcdef", SITE)


def describe_federation(
    records, *, absent_sites="", outage_ended_at=0, head_changes=None, manifest=None, **setting_changes
):
    """Return the sites' statuses and that of task `rare`. The absent sites were last seen 100 s ago."""
    manifest = manifest or Federation().commit_round().manifest
    manifest = replace(manifest, heads={"rare": replace(manifest.heads["rare"], **(head_changes or {}))})
    settings, table = replace(manifest.settings, **setting_changes), LivenessTable(1)
    context = RoundContext(NOW, 2, NOW - 200, 1, -math.inf, outage_ended_at)
    for site_id in records if not outage_ended_at else ():
        caller = Caller(site_id=site_id, known_version=None, instance_id=1)
        seen_at = NOW - 100 * (site_id in absent_sites)
        table.record_request(caller, Phase.IDLE, dataclasses.replace(context, now=seen_at))
    members, _ = select_members(
        settings,
        {site_id: {} if site.is_revoked else site.label_counts for site_id, site in records.items()},
        {site_id: site.masked_only_tasks for site_id, site in records.items()},
        suspended_sites={site_id for site_id, site in records.items() if site.is_suspended},
    )
    sites = list_site_statuses(
        records,
        table,
        context,
        settings=settings,
        label_counts=members,
        plan=None,
        uploaded={},
        included={},
        last_finished_round=1,
    )
    return sites, describe_task(
        "rare",
        settings,
        manifest,
        sites,
        records,
        cycle=read_state(manifest).cycle,
        quorum=4,
        changed_at=None,
        now=NOW,
    )


def describe_shortage(sites, quorum, **settings):
    member_ids = [site.site_id for site in sites]
    settings = Settings(tasks=TASKS, **settings)
    return describe_site_shortage(sites, member_ids, settings, encoder_quorum=quorum, is_masked=True)


def test_a_task_names_the_sites_that_only_validate():
    federation = Federation(label_counts={site_id: {"rare": 50} for site_id in SITES})
    for _ in range(40):
        federation.commit_round("def" if federation.plan_round().code else None)
    _, task = describe_federation(SITES, manifest=federation.manifest)
    assert "miss training rounds: a, b, c. Raise `round_seconds`" in (task.advice or "")


@pytest.mark.parametrize("trained_round_count", [0, 1])
def test_a_task_names_the_sites_that_crash_in_every_cycle(trained_round_count):
    federation = Federation(label_counts={site_id: {"rare": 50} for site_id in SITES})
    for _ in range(150):
        plan = federation.plan_round()
        age = plan.base_version - get_state(plan).cycle.base_version
        offline_sites = ("a", "b", "c") if plan.code and age >= trained_round_count else ()
        plan, site_ids = replace(plan, offline_sites=offline_sites), sorted(SITES.keys() - offline_sites)
        federation.commit_results(plan, {item: federation.create_result(plan, item) for item in site_ids})
        if advice := describe_federation(SITES, manifest=federation.manifest)[1].advice:
            break
    assert "miss training rounds: a, b, c. Raise `round_seconds`" in (advice or "")


def test_a_suspended_site_does_not_contribute():
    (site, *_), _ = describe_federation(SITES | {"a": replace(SITE, is_suspended=True)})
    assert (site.outcome, site.is_contributing, site.excluded_tasks) == ("suspended", False, {})


def test_a_restricted_or_revoked_site_is_not_said_to_have_too_few_subjects():
    records = SITES | dict.fromkeys("ab", replace(SITE, is_revoked=True))
    sites, task = describe_federation(records, sites={"c": SiteSettings(tasks=())})
    assert [site.excluded_tasks for site in sites] == [{}] * 6
    assert [site.reason for site in task.missing_sites] == ["revoked"] * 2 + ["restricted in federation.toml"]
    assert "minimum_subject_count" not in task.advice


@pytest.mark.parametrize(
    ("absent_sites", "head_changes"),
    [("ab", {"is_stale": True, "is_below_minimum": True}), ("abc", {"is_converged": True})],
)
def test_an_outage_names_its_sites_and_advises_contacting_them(absent_sites, head_changes):
    _, task = describe_federation(SITES, absent_sites=absent_sites, head_changes=head_changes)
    assert [site.site_id for site in task.missing_sites if site.reason == "absent"] == list(absent_sites)
    assert "Contact the missing sites" in task.advice and "minimum_subject_count" not in task.advice


def test_an_excluded_site_is_absent_since_it_stopped():
    excluded = replace(SITE, label_counts={}, masked_only_tasks=(), withdrawal_times={"rare": NOW})
    _, task = describe_federation(dict.fromkeys(SITES, excluded), absent_sites="abcdef")
    assert {(site.reason, site.since) for site in task.missing_sites} == {
        ("absent, excluded until it returns", NOW - 100)
    }
    assert "rejoins by itself" in task.advice


def test_no_site_is_called_absent_just_after_a_restart_of_every_replica():
    sites, task = describe_federation(SITES, outage_ended_at=NOW - 5)
    assert {site.outcome for site in sites} == {"unknown"} and task.advice is None


def test_the_advice_to_add_a_site_includes_recomputing_the_quorum():
    _, task = describe_federation(SITES | dict.fromkeys("abc", replace(SITE, is_revoked=True)))
    assert "allows the task and then apply federation.toml" in task.advice


def test_a_stall_under_a_fixed_quorum_does_not_advise_exclude_absent():
    sites, _ = describe_federation(SITES, absent_sites="a")
    alert = describe_shortage(sites, 6, encoder_quorum=6)
    assert "lower `encoder_quorum`" in alert and "exclude-absent" not in alert


@pytest.mark.parametrize("upgraded_count", range(6))
def test_a_stall_during_an_upgrade_names_the_count_that_ends_it(upgraded_count):
    sites, _ = describe_federation(dict.fromkeys("abcdefghi", SITE))
    sites = [*sites[:upgraded_count], *(replace(site, outcome="outdated") for site in sites[upgraded_count:])]
    alert = describe_shortage(sites, 5)
    if upgraded_count == 5:
        assert alert is None
    else:
        assert "continues once 5 sites" in alert and f"must install mtfed {RELEASE}" in alert


def test_a_stall_below_the_key_holders_does_not_advise_a_lower_quorum():
    alert = describe_shortage(describe_federation(SITES, absent_sites="abcd")[0], 2)
    assert "needs 3 key holders" in alert and "continues once 3 sites" in alert and "quorum" not in alert


def test_a_revoked_site_is_not_said_to_rejoin_by_itself():
    _, task = describe_federation(SITES | {"a": replace(SITE, is_revoked=True)}, absent_sites="abc")
    assert [site.site_id for site in task.missing_sites if site.reason == "revoked"] == ["a"]
    assert "A revoked site needs a new invitation" in task.advice and "each rejoins" not in task.advice


@pytest.mark.parametrize(("delivered_sites", "advises_lower_minimum"), [("abcde", False), ("abcdef", True)])
def test_a_lower_minimum_is_advised_only_if_every_site_has_delivered(delivered_sites, advises_lower_minimum):
    changes = {"is_stale": True, "is_below_minimum": True, "withheld_sites": tuple(delivered_sites)}
    _, task = describe_federation(SITES, head_changes=changes)
    assert ("minimum_subject_count" in task.advice) == advises_lower_minimum
    assert ("lacks the updates of f," in task.advice) != advises_lower_minimum


def test_a_stall_says_that_running_sites_decline():
    sites, _ = describe_federation(SITES)
    sites = [replace(site, outcome="declined", decline_reason=DeclineReason.TRAINING_ERROR) for site in sites]
    assert "Running sites decline (training_error)" in describe_shortage(sites, 3)


def test_sites_that_have_not_accepted_a_restore_are_not_said_to_rejoin_by_themselves():
    sites, _ = describe_federation(SITES)
    reason = DeclineReason.EPOCH_NOT_ACCEPTED
    sites = [replace(site, outcome="declined", decline_reason=reason) for site in sites]
    federation = Federation(Settings(tasks=TASKS), dict.fromkeys(SITES, SITE.label_counts))
    advice = describe_task(
        "rare",
        federation.settings,
        federation.manifest,
        sites,
        SITES,
        cycle=None,
        quorum=4,
        changed_at=None,
        now=NOW,
    ).advice
    assert "mtfed site accept-epoch" in advice and "by itself" not in advice
    assert "mtfed site accept-epoch" in describe_shortage(sites, 3)


def test_the_alerts_of_tasks_with_a_colon_in_their_names_count_separately():
    alerts = Alerts()
    alerts.set_site_alerts(f"the training of icd:{code} is deferred: advice" for code in "ab")
    assert len(alerts.site_messages) == 2


def test_a_head_that_has_missed_its_quorum_is_not_said_to_lack_subjects():
    changes = {"is_stale": True, "is_below_minimum": True, "quorum": 4, "withheld_sites": tuple("abc")}
    _, task = describe_federation(SITES, absent_sites="f", head_changes=changes)
    assert "3 of the 4 updates" in task.advice and "too few subjects" not in task.advice
