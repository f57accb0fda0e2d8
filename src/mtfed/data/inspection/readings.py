"""Finding events that the rules in force may misread. The remedy is a rule, never a change of features."""

from collections.abc import Iterable, Iterator, Sequence

import polars as pl

from mtfed.data.inspection.findings import MINIMUM_DEFECT_COUNT, Finding, format_codes
from mtfed.data.inspection.profiling import Profile
from mtfed.data.labels.codes import CERTAIN_REPEAT_COUNT, find_label_repeats
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.meds.reader import MedsReader
from mtfed.data.rules.code_readings import BLOOD
from mtfed.data.rules.proposals import Survey
from mtfed.data.rules.records import RULES_FILE
from mtfed.data.rules.zones import EXTREME_ZONES

_AFTER_ALL_BATCHES = 10**12
_MINIMUM_DELAYED_COUNT = 100


def inspect_missing_rules(profile: Profile, reader: MedsReader, survey: Survey) -> Iterator[Finding]:
    """Compare the rules in force with those that `survey`, which has all events, would propose."""
    proposal = survey.create_proposal(reader.rules, _AFTER_ALL_BATCHES)
    readings = (
        profile.readings.group_by("local_code", "static_source").agg(pl.sum("^.*_count$")).sort("local_code")
    )
    advice = f"state the rule in {RULES_FILE}, or run `mtfed data prepare"
    if reader.policy.isolates_subjects:
        advice += " --accept` on the directory"
    else:
        advice += "` on the directory. If that is read-only, add --output FILE, and score with --rules FILE"

    def select_readings(codes: Iterable[str], condition: pl.Expr) -> pl.DataFrame:
        return readings.filter(pl.col("local_code").is_in(list(codes)), condition)

    counts = survey.count_missing_times()
    is_used = (pl.col("static_count") > 0) & pl.col("static_source").ne_missing("stated")
    lossy = select_readings(proposal.timed_codes, is_used).join(counts, left_on="local_code", right_on="code")
    for row in lossy.iter_rows(named=True):
        # A few timed events do not overrule a decision. Under a budget, one subject must not tip a refusal.
        is_common = row["timed_count"] >= row["untimed_count"]
        if reader.policy.isolates_subjects:
            is_refused = is_common and row["untimed_count"] >= MINIMUM_DEFECT_COUNT
        else:
            is_refused = is_common or not row["static_source"]
        remedy = (
            f"list it under timed_codes or static_codes in {RULES_FILE}" if row["static_source"] else advice
        )
        yield Finding(
            f"code {row['local_code']!r} has an event without a time in {row['untimed_count']} subjects, "
            f"which counts as known at every prediction time, but it does not look static; {remedy}",
            "implausible_time" if is_refused and row["static_source"] != "schema" else None,
            needs_proposal=not row["static_source"],
        )
    midnight_counts = survey.count_midnights()
    for row in select_readings(proposal.date_codes, pl.col("midnight_count") > 0).iter_rows(named=True):
        yield Finding(
            f"the events of code {row['local_code']!r} pile up at 00:00 like dates, but "
            f"{row['midnight_count']} of them count as times of day; {advice}",
            "implausible_time" if 2 * row["midnight_count"] > midnight_counts[row["local_code"]] else None,
            needs_proposal=True,
        )
    delayed = select_readings(proposal.time_codes, pl.col("delayed_count") > 0)
    if (count := delayed["delayed_count"].sum()) >= _MINIMUM_DELAYED_COUNT:
        yield Finding(
            f"{count} results at 00:00 of {format_codes(delayed['local_code'])} count as dates, and so are "
            f"known a day late, although 00:00 is no more common than their other hours; {advice}",
            None if reader.policy.isolates_subjects else "implausible_time",
            needs_proposal=True,
        )
    for code in select_readings(proposal.placeholder_times, pl.col("static_source").ne_missing("stated"))[
        "local_code"
    ]:
        yield Finding(
            f"code {code!r} has one time on {proposal.placeholder_times[code].date()}, years before its "
            f"other events; that looks like a placeholder, so later results would count as known; {advice}",
            "implausible_time",
            needs_proposal=True,
        )
    if codes := select_readings(proposal.flag_codes, pl.col("value_count") == 0)["local_code"].to_list():
        yield Finding(
            f"the result 'None' of {format_codes(codes)} is an event without a value, and so would count "
            f"as a positive one; export 'no' or 0 instead, or {advice}",
            "wrong_unit",
            needs_proposal=True,
        )


def inspect_label_codes(profile: Profile, reader: MedsReader) -> Iterator[Finding]:
    """Find a feature that is a task's label column. Under a budget, the labels decide nothing."""
    codes = (
        [] if reader.policy.isolates_subjects else profile.readings["local_code"].unique().sort().to_list()
    )
    for code, (count, task) in find_label_repeats(reader, codes).items():
        message = f"code {code!r} repeats the labels of task {task} in {count} subjects"
        if reader.mapping.merge_rules(code).is_verified:
            continue
        if count >= CERTAIN_REPEAT_COUNT:
            yield Finding(
                f"{message}; run `mtfed data prepare`, or discard it in {MAPPING_FILE}",
                "unmapped_codes",
                needs_proposal=True,
            )
        else:
            yield Finding(
                f"{message}. It is used, because so few may agree by chance; if it holds the labels, "
                f"discard it in {MAPPING_FILE}"
            )


def inspect_modifiers(profile: Profile, reader: MedsReader) -> Iterator[Finding]:
    """Find a measurement that pools several modifiers, such as the glucose of blood and of urine."""
    modifier = pl.col("ignored_modifier")
    codes = (
        profile.readings.filter(pl.col("value_count") > 0)
        .group_by("code_index", maintain_order=True)
        .agg(
            pl.first("local_code"),
            modifiers=modifier.drop_nulls().unique().sort(),
            has_none=modifier.has_nulls(),
        )
        .filter(
            (pl.col("modifiers").list.len() > 1) | (pl.col("has_none") & (pl.col("modifiers").list.len() > 0))
        )
    )
    for _, code, modifiers, _ in codes.iter_rows():
        if finding := describe_pooled_modifiers(code, modifiers, reader.modifier_columns):
            yield finding


def describe_pooled_modifiers(code: str, modifiers: list[str], columns: Sequence[str]) -> Finding | None:
    """`modifiers` are those that the reading of the values of `code` ignores, sorted."""
    if modifiers == [BLOOD]:
        return None
    names = ", ".join(columns) or "modifier"
    return Finding(
        f"the values of code {code!r} with {format_codes(modifiers)} in column {names} would be "
        f"pooled with its others; map or discard each, such as {f'{code}//{modifiers[-1]}'!r}, in "
        f"{MAPPING_FILE}, or list the column under ignored_columns in {RULES_FILE}",
        "unmapped_codes" if len(modifiers) > 1 else None,
    )


def inspect_zone(profile: Profile, reader: MedsReader) -> Iterator[Finding]:
    names = reader.zones.names
    is_open = (len(names) > 1 or names == ("UTC",)) and not reader.zones.is_stated
    if is_open and (profile.rows["date_count"].sum() or profile.readings["date_count"].sum()):
        assumption = {("UTC",): "are days of UTC", EXTREME_ZONES: "may be in any zone"}.get(
            names, f"may be in {format_codes(names)}"
        )
        yield Finding(
            f"times are in UTC, and dates {assumption}; state the hospital's time_zone in {RULES_FILE}"
        )
