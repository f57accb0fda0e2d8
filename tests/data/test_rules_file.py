"""metadata/rules.toml keeps its values and the user's comments."""

from datetime import datetime

import pytest

from mtfed.data.rules.records import DataRules, Proposal, StatedRules, read_rules, write_rules
from mtfed.protocol.errors import DataError

PROPOSAL = Proposal(
    batch=2,
    date_codes=('LAB//"K"', "体重"),
    placeholder_times={"A.B": datetime(2000, 1, 1)},
    label_codes={"death": "death"},
)


@pytest.mark.parametrize(
    "rules",
    [
        DataRules(),
        DataRules(stated=StatedRules(time_zone="+05:30"), proposed=(Proposal(times="calendar"), PROPOSAL)),
    ],
)
def test_written_rules_are_read_unchanged(tmp_path, rules):
    write_rules(tmp_path / "rules.toml", rules)
    assert read_rules(tmp_path / "rules.toml") == rules


def test_a_choice_may_have_capitals_and_a_placeholder_only_a_date(tmp_path):
    (path := tmp_path / "rules.toml").write_text(
        '[stated]\nmidnight = "Time"\nplaceholder_times.A = 2000-01-01'
    )
    assert read_rules(path).stated == StatedRules(
        midnight="time", placeholder_times={"A": datetime(2000, 1, 1)}
    )


def test_a_new_proposal_keeps_the_users_comments(tmp_path):
    text = '[stated]\n# Confirmed by the laboratory.\ntime_codes = ["K"]  # Hourly.\n'
    (path := tmp_path / "rules.toml").write_text(text, encoding="utf-8-sig")
    write_rules(path, read_rules(path).add_proposal(PROPOSAL))
    assert read_rules(path).proposed == (PROPOSAL,)
    write_rules(path, read_rules(path).remove_batch(2))
    assert path.read_text().startswith(text)
    assert read_rules(path) == DataRules(stated=StatedRules(time_codes=("K",)))


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ('time_zone = "Asia/Peking"', "'Asia/Peking' must be a name"),
        ('timezone = "UTC"', "unknown field `timezone`"),
        ('midnight = "yes"', "stated.midnight is 'yes'; it must be 'date' or 'time'"),
        ('[[proposed]]\ntime_zone = "UTC"', r"directly under \[stated\]"),
        ('static_codes = ["A"]\ntimed_codes = ["A"]', "'A' is in both static_codes and timed_codes"),
        ("placeholder_times = {A = 2000-01-01T00:00:00Z}", "no timezone"),
        ("midnight = date", "line 2"),
    ],
)
def test_an_invalid_rule_is_refused(tmp_path, line, message):
    (path := tmp_path / "rules.toml").write_text(f"[stated]\n{line}\n")
    with pytest.raises(DataError, match=f"rules.toml.*{message}"):
        read_rules(path)
