"""Stating how release 0.4.3 read another tool's directory, for a site that has trained on it."""

from pathlib import Path

from msgspec.structs import replace

from mtfed.data.legacy.events import EventConverter
from mtfed.data.legacy.records import read_zone_record
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import DataRules, StatedRules, read_rules, write_rules
from mtfed.data.rules.selection import merge_stated_rules, read_directory_rules


def state_site_rules(directory: Path, rules_path: Path, policy: ReadPolicy) -> None:
    """Add each code's reading to the site's rules at `rules_path`, unless the user has stated one."""
    rules = read_directory_rules(directory, rules_path)
    reader = MedsReader(directory, policy, rules)
    zones = {file.path: file.get_zone("time") for file in reader.event_files if file.row_count}
    if not zones:
        return
    date_codes, time_codes = EventConverter(
        zones, read_zone_record(directory), reader.mapping
    ).classify_codes()
    decisions = StatedRules(
        date_codes=tuple(date_codes),
        time_codes=() if policy.isolates_subjects else tuple(time_codes),
        timed_codes=list_lossy_codes(survey_directory(reader)),
    )
    merged, stored = merge_stated_rules(rules.stated, decisions), read_rules(rules_path) or DataRules()
    codes = {name: getattr(merged, name) for name in ("date_codes", "time_codes", "timed_codes")}
    write_rules(rules_path, replace(stored, stated=replace(stored.stated, **codes)))


def survey_directory(reader: MedsReader) -> Survey:
    survey = Survey(reader.rules, reader.mapping)
    for events in reader.iterate_stored_events():
        survey.observe_events(events)
    return survey


def list_lossy_codes(survey: Survey) -> tuple[str, ...]:
    """List the codes whose events without a time were ignored, also under a privacy budget."""
    return tuple(sorted(survey.count_missing_times().filter("has_lost_times")["code"]))
