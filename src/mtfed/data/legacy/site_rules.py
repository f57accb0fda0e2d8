"""Stating how release 0.4.3 read a directory that has not been migrated, for the models trained then."""

from collections.abc import Sequence
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from mtfed.data.inspection.findings import format_codes
from mtfed.data.legacy.events import EventConverter
from mtfed.data.legacy.records import read_zone_record
from mtfed.data.meds.reader import MedsReader
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.calendar import is_maximum_date
from mtfed.data.rules.normalization import ReadRules, normalize_events
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import RULES_FILE, DataRules, StatedRules, read_rules, write_rules
from mtfed.data.rules.selection import merge_stated_rules, read_directory_rules
from mtfed.data.store.batches import MIGRATED_BATCH_NUMBER, list_batch_numbers
from mtfed.data.store.versions import VERSIONS_COLUMN
from mtfed.protocol.definition import FeatureSpec
from mtfed.protocol.errors import DataError

_IGNORED_COLUMNS = ("known_time", "known_time_kind", "known_utc_offset_seconds", "status", VERSIONS_COLUMN)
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


def add_previous_reading(
    directory: Path, rules: DataRules, features: Sequence[FeatureSpec], *, uses_last_events: bool
) -> DataRules:
    """Return the rules that give an export of release 0.4.3 its scores, or raise `DataError` if none do."""
    prefix = f"the export is from a release up to 0.4.3, and its scores for {directory} would change:"
    rules = _add_code_readings(directory, rules, prefix)
    if _has_ignored_facts(MedsReader(directory, rules=rules), features, uses_last_events):
        raise DataError(
            f"{prefix} that release ignored the events' result times and statuses. For its scores, list "
            f"another tool's columns under ignored_columns in {RULES_FILE}, or import the events without "
            f"those columns. {_CURRENT_READING_ADVICE}"
        )
    return rules


def _add_code_readings(directory: Path, rules: DataRules, prefix: str) -> DataRules:
    if MIGRATED_BATCH_NUMBER in list_batch_numbers(directory):
        return rules  # The migration has stored each code's reading.
    decisions, mixed_codes = _classify_codes(MedsReader(directory, rules=rules))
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


def _has_ignored_facts(reader: MedsReader, features: Sequence[FeatureSpec], uses_last_events: bool) -> bool:
    """Decide whether a result time delays an event of `features`, or a status excludes one.

    With `uses_last_events`, a subject's last event of any code gives its prediction time.
    """
    rules, time = ReadRules(reader.rules, reader.mapping, features), pl.col("time")
    is_used = pl.col("code_index").is_not_null()
    if uses_last_events:
        is_used |= time == time.filter(~is_maximum_date(time)).max().over("subject_id")
    for frame in reader.iterate_stored_events():
        if any(frame[name].count() for name in _IGNORED_COLUMNS if name in frame):
            current, previous = (
                normalize_events(events, rules).filter(is_used)
                for events in (frame, frame.drop(_IGNORED_COLUMNS, strict=False))
            )
            if not current.equals(previous):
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
