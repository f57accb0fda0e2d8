"""Stating how release 0.4.3 read a directory that has not been migrated, for the models trained then."""

from pathlib import Path

from msgspec.structs import replace

from mtfed.data.inspection.findings import format_codes
from mtfed.data.legacy.events import EventConverter
from mtfed.data.legacy.records import read_zone_record
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.normalization import STORED_SCHEMA, remove_excluded_rows
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, read_rules, write_rules
from mtfed.data.rules.selection import merge_stated_rules, read_directory_rules
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER, list_batch_numbers
from mtfed.data.store.facts import add_missing_columns
from mtfed.protocol.errors import DataError

_CURRENT_READING_ADVICE = (
    "For the current reading, export the version again, or score with --rules FILE from "
    "`mtfed data prepare DIRECTORY --output FILE`"
)


def state_site_rules(directory: Path, rules_path: Path, policy: ReadPolicy) -> None:
    """Add each code's reading to the site's rules at `rules_path`, unless the user has stated one."""
    rules = read_directory_rules(directory, rules_path)
    decisions, _ = _classify_codes(MedsReader(directory, policy, rules))
    merged, stored = merge_stated_rules(rules.stated, decisions), read_rules(rules_path) or DataRules()
    codes = {name: getattr(merged, name) for name in ("date_codes", "time_codes", "timed_codes")}
    write_rules(rules_path, replace(stored, stated=replace(stored.stated, **codes)))


def add_previous_reading(directory: Path, rules: DataRules) -> DataRules:
    """Return the rules that give an export of release 0.4.3 its scores, or raise `DataError` if none do."""
    reader = MedsReader(directory, rules=rules)
    prefix = f"the export is from a release up to 0.4.3, and its scores for {directory} would change:"
    if _has_ignored_facts(reader):
        raise DataError(
            f"{prefix} that release ignored the events' result times and statuses. For its scores, list "
            f"those columns under ignored_columns in {RULES_FILE} before they are imported or migrated. "
            f"{_CURRENT_READING_ADVICE}"
        )
    if MIGRATED_BATCH_NUMBER in list_batch_numbers(directory):
        return rules  # The migration has stored each code's reading.
    decisions, mixed_codes = _classify_codes(reader)
    if rules.stated.midnight:
        decisions, mixed_codes = StatedRules(timed_codes=decisions.timed_codes), []
    if undecided_codes := sorted(set(mixed_codes) - {*rules.stated.date_codes, *rules.stated.time_codes}):
        raise DataError(
            f"{prefix} that release read 00:00 of {format_codes(undecided_codes)} as a date in only some "
            f"subjects. List each under date_codes or time_codes in {RULES_FILE}. {_CURRENT_READING_ADVICE}"
        )
    return replace(rules, stated=merge_stated_rules(rules.stated, decisions))


def _classify_codes(reader: MedsReader) -> tuple[StatedRules, list[str]]:
    """Also return the codes whose 00:00 was a date in some events, and a time in others."""
    zones = {file.path: file.get_zone("time") for file in reader.event_files if file.row_count}
    if not zones:
        return StatedRules(), []
    converter = EventConverter(zones, read_zone_record(reader.directory), reader.mapping)
    date_codes, time_codes, mixed_codes = converter.classify_codes()
    decisions = StatedRules(
        date_codes=tuple(date_codes),
        time_codes=() if reader.policy.isolates_subjects else tuple(time_codes),
        timed_codes=list_lossy_codes(survey_directory(reader)),
    )
    return decisions, mixed_codes


def _has_ignored_facts(reader: MedsReader) -> bool:
    """Decide whether a result time delays an event, or a status excludes one."""
    for frame in reader.iterate_stored_events():
        events = add_missing_columns(frame, STORED_SCHEMA)
        is_delayed = (events["known_time"] > events["time"]).fill_null(events["known_time"].is_not_null())
        if is_delayed.any() or remove_excluded_rows(events, reader.rules).height < events.height:
            return True
    return False


def survey_directory(reader: MedsReader) -> Survey:
    survey = Survey(reader.rules, reader.mapping)
    for events in reader.iterate_stored_events():
        survey.observe_events(events)
    return survey


def list_lossy_codes(survey: Survey) -> tuple[str, ...]:
    """List the codes whose events without a time were ignored, also under a privacy budget."""
    return tuple(sorted(survey.count_missing_times().filter("has_lost_times")["code"]))
