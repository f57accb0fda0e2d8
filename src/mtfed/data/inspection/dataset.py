"""Deciding whether a dataset fits the schema. The messages describe patients and must stay at the site."""

from collections.abc import Iterable, Iterator
from pathlib import Path

import polars as pl

from mtfed.data.inspection.codes import inspect_codes
from mtfed.data.inspection.findings import COHORT_SUBJECT_COUNT, MINIMUM_DEFECT_COUNT, Finding
from mtfed.data.inspection.profiling import DEFECT_FRACTION_LIMIT, Profile
from mtfed.data.inspection.static_outcomes import inspect_static_events
from mtfed.data.inspection.values import inspect_values
from mtfed.data.labels.labelled_rows import list_highest_labels
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.read_policy import ReadPolicy
from mtfed.data.rules.calendar import EPOCH_YEARS
from mtfed.data.rules.records import RULES_FILE
from mtfed.protocol.errors import DataMismatchError, MissingRulesError

_ABSENT_FRACTION_LIMIT = 0.1
_EMPTY_FRACTION_LIMIT = 0.5
_DENSE_EVENT_COUNT = 10
_VERIFICATION_ADVICE = f"If a code's data is correct as it is, mark it as verified in {MAPPING_FILE}."
_TIME_ADVICE = (
    f"If a code's times are correct as they are, list it under static_codes or time_codes in {RULES_FILE}, "
    f"or set verified to `times` in {MAPPING_FILE}."
)


def inspect_profile(
    profile: Profile,
    directory: Path,
    policy: ReadPolicy,
    other_findings: Iterable[Finding],
) -> tuple[str, ...]:
    """Return the warnings, or raise `DataMismatchError` with every reason not to use the data."""
    if not profile.rows.height:
        return ()
    subjects = profile.rows.join(profile.subjects, "subject_id", "left")
    outcomes = inspect_static_events(
        profile.static_events, list_highest_labels(profile.rows), profile.features
    )
    findings = [
        *_inspect_subjects(subjects),
        *inspect_codes(profile),
        *_inspect_times(profile),
        *other_findings,
        # Under a budget, a refusal would be an exact test of the labels.
        *(Finding(finding.message) if policy.isolates_subjects else finding for finding in outcomes),
        *inspect_values(profile),
        *_inspect_rows(subjects),
    ]
    if reasons := [finding.reason for finding in findings if finding.reason]:
        sentences = [f"{finding.message}." for finding in findings if finding.reason]
        if "implausible_time" in reasons:
            sentences.append(_TIME_ADVICE)
        if set(reasons) - {"missing_events", "implausible_time"}:
            sentences.append(_VERIFICATION_ADVICE)
        needs_proposal = any(finding.reason and finding.needs_proposal for finding in findings)
        error_type = MissingRulesError if needs_proposal else DataMismatchError
        raise error_type(reasons[0], f"{directory} does not fit the schema: {' '.join(sentences)}")
    return tuple(finding.message for finding in findings)


def _inspect_subjects(subjects: pl.DataFrame) -> Iterator[Finding]:
    """Find the subjects whose events are missing, as after an incomplete copy."""
    timed_count, row_count = pl.col("timed_count"), subjects["row_count"].sum()
    absent = subjects.filter(timed_count.is_null())
    limit = max(_ABSENT_FRACTION_LIMIT * subjects.height, MINIMUM_DEFECT_COUNT)
    advice = "complete the event files, or correct the subject IDs"
    if absent.height:
        message = f"{absent['row_count'].sum()} of {row_count} rows have no event in data/"
        if absent.height >= limit:
            yield Finding(f"{message}; {advice}", "missing_events")
        else:
            yield Finding(
                f"{message}; they are not trained on, and their predictions are uninformed; {advice}"
            )
    # The static events may have a shard of their own. Subjects with only those are then not the lower
    # end of a distribution of event counts, but a group apart from it.
    without_results = subjects.filter(timed_count == 0)
    static = without_results.filter(pl.col("minimum_unmatched_time").is_null())
    low_count = subjects.filter(timed_count > 0)["timed_count"].quantile(0.1) or 0
    if without_results.height >= limit and low_count >= _DENSE_EVENT_COUNT:
        suffix = f"although most other subjects have at least {low_count:g}"
        if static.height >= limit:
            message = f"{static['row_count'].sum()} of {row_count} rows have no event with a time"
            yield Finding(f"{message}, {suffix}; {advice}", "missing_events")
        else:
            yield Finding(
                f"the timed events of {without_results['row_count'].sum()} of {row_count} rows have no "
                f"code of the schema, {suffix}; make sure that the export has all of their results"
            )


def _inspect_rows(subjects: pl.DataFrame) -> Iterator[Finding]:
    """Find the rows whose subjects' events all follow the prediction time, or have other codes."""
    # A subject who was admitted and never tested has no event of the schema at any time.
    early, untested, static_count = pl.col("early_count"), pl.col("untested_count"), pl.col("static_count")
    counts = subjects.select(
        "row_count",
        "midnight_count",
        early,
        empty=pl.when(pl.col("minimum_time").is_null()).then(pl.col("row_count") - untested).otherwise(early)
        * (static_count.fill_null(0) == 0),
        untested=untested * (static_count + pl.col("timed_count") == 0),
    )
    row_count, midnight_count, early_count, empty_count, untested_count = counts.sum().row(0)
    advice = "check the codes, subject IDs and times"
    if midnight_count == row_count:
        advice += (
            ". An event that has only a date is unknown until that day ends; to use the events of a label's "
            "own date, import the labels with --prediction-date end"
        )
    suffix = f"with a code of the schema at or before their prediction_time; {advice}"
    if (count := empty_count + untested_count) > _EMPTY_FRACTION_LIMIT * row_count:
        is_refused = empty_count > _EMPTY_FRACTION_LIMIT * row_count or count == row_count
        message = f"{count} of {row_count} rows have no event {suffix}"
        yield Finding(message, "missing_events" if is_refused else None)
    elif early_count > _EMPTY_FRACTION_LIMIT * row_count:
        # A prediction at admission has only static events, so this is not an error.
        yield Finding(f"{early_count} of {row_count} rows have only static events {suffix}")


def _inspect_times(profile: Profile) -> Iterator[Finding]:
    """Find results that would count as known before they were measured."""
    consequence = "so later results would count as known at every prediction time; add their times"
    defect_count = pl.sum_horizontal("placeholder_count", "repeated_count", "ignored_count")
    for counts in profile.time_counts.filter(defect_count > 0).iter_rows(named=True):
        spec, total = profile.features[counts["code_index"]], counts["subject_count"]
        code, limit, subjects = spec.code, DEFECT_FRACTION_LIMIT * total, f"of {total} subjects"
        is_checked = spec.mean is not None and counts["code_index"] not in profile.verified_indexes
        if count := counts["placeholder_count"]:
            date = counts["minimum_placeholder_time"].date()
            message = f"code {code!r} has the placeholder date {date} in {count} {subjects}"
            # A later date, such as 2000-01-01, may be real in a few subjects.
            is_certain = date.year <= max(EPOCH_YEARS) or count >= MINIMUM_DEFECT_COUNT
            if count >= limit and is_checked and is_certain:
                advice = "or set verified to `yes` to ignore those events"
                yield Finding(f"{message}, {consequence}, {advice}", "implausible_time")
            else:
                yield Finding(f"{message}; those events are ignored")
        if (count := counts["repeated_count"]) >= limit:
            message = f"code {code!r} has different results without a time in {count} {subjects}"
            yield Finding(f"{message}, {consequence}", "implausible_time")
        elif count := counts["ignored_count"]:
            message = f"code {code!r} has an event without a time in {count} {subjects}, but is not static"
            has_times = profile.codes.filter(code_index=counts["code_index"])["timed_count"].sum
            if (
                spec.is_static is False
                and count >= COHORT_SUBJECT_COUNT
                and count == total
                and not has_times()
            ):
                yield Finding(f"{message} in features.csv; add its times", "implausible_time")
            else:
                yield Finding(f"{message}; those events are ignored")
