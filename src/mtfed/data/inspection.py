"""Deciding whether a dataset fits the schema. The messages describe patients and must stay at the site."""

from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

import polars as pl

from mtfed.data.directory import MAPPING_FILE
from mtfed.data.parquet import BATCH_ROW_COUNT
from mtfed.data.profiling import DEFECT_FRACTION_LIMIT, Profile
from mtfed.data.units import has_other_unit
from mtfed.protocol.errors import DataMismatchError, MismatchReason

_ABSENT_FRACTION_LIMIT = 0.1
_EMPTY_FRACTION_LIMIT = 0.5
_MINIMUM_DEFECT_COUNT = 3
"""Fewer subjects than this do not show that a defect is systematic."""
_DENSE_EVENT_COUNT = 10
_COHORT_SUBJECT_COUNT = 20
"""Fewer subjects than this may lack most codes by chance."""
_SUFFICIENT_CODE_COUNT = 10
_EXTREME_DISTANCE = 30.0
_TEXT_CODE_FRACTION_LIMIT = 0.015
_LISTED_COUNT = 8
_VERIFICATION_ADVICE = f"If a code's data is correct as it is, mark it as verified in {MAPPING_FILE}."


@dataclass(frozen=True)
class _Finding:
    message: str
    reason: MismatchReason | None = None
    """None makes the finding a warning."""


def inspect_profile(profile: Profile, directory: Path) -> tuple[str, ...]:
    """Return the warnings, or raise `DataMismatchError` with every reason not to use the data."""
    if not profile.rows.height:
        return ()
    findings = [
        *_inspect_subjects(profile),
        *_inspect_codes(profile),
        *_inspect_times(profile),
        *_inspect_values(profile),
        *_inspect_missing_values(profile),
        *_inspect_rows(profile),
    ]
    if reasons := [finding.reason for finding in findings if finding.reason]:
        sentences = [f"{finding.message}." for finding in findings if finding.reason]
        if set(reasons) != {"missing_events"}:
            sentences.append(_VERIFICATION_ADVICE)
        raise DataMismatchError(reasons[0], f"{directory} does not fit the schema: {' '.join(sentences)}")
    return tuple(finding.message for finding in findings)


def _inspect_subjects(profile: Profile) -> Iterator[_Finding]:
    """Find the subjects whose events are missing, as after an incomplete copy."""
    subjects = profile.rows.group_by("subject_id").len().join(profile.subjects, on="subject_id", how="left")
    timed_count = pl.col("timed_count")
    absent = subjects.filter(timed_count.is_null())
    limit = max(_ABSENT_FRACTION_LIMIT * subjects.height, _MINIMUM_DEFECT_COUNT)
    advice = "complete the event files, or correct the subject IDs"
    if absent.height:
        message = f"{absent['len'].sum()} of {profile.rows.height} rows have no event in data/"
        if absent.height >= limit:
            yield _Finding(f"{message}; {advice}", "missing_events")
        else:
            yield _Finding(
                f"{message}; they are not trained on, and their predictions are uninformed; {advice}"
            )
    # The static events may have a shard of their own. Subjects with only those are then not the lower
    # end of a distribution of event counts, but a group apart from it.
    static = subjects.filter(timed_count == 0)
    low_count = subjects.filter(timed_count > 0)["timed_count"].quantile(0.1) or 0
    if static.height >= limit and low_count >= _DENSE_EVENT_COUNT:
        message = (
            f"{static['len'].sum()} of {profile.rows.height} rows have no event with a time, although "
            f"most other subjects have at least {low_count:g}"
        )
        yield _Finding(f"{message}; {advice}", "missing_events")


def _inspect_rows(profile: Profile) -> Iterator[_Finding]:
    """Find the rows whose subjects' events all follow the prediction time, or have other codes."""
    is_early = pl.col("prediction_time") < pl.col("minimum_time")
    is_empty = is_early.fill_null(True) & (pl.col("static_count").fill_null(0) == 0)
    counts = pl.concat(
        rows.join(profile.subjects, on="subject_id", how="left").select(
            early=is_early.sum(), empty=is_empty.sum()
        )
        for rows in profile.rows.iter_slices(BATCH_ROW_COUNT)
    )
    early_count, empty_count = counts.sum().row(0)
    row_count, advice = profile.rows.height, "check the codes, subject IDs and times"
    suffix = f"with a code of the schema at or before their prediction_time; {advice}"
    if empty_count > _EMPTY_FRACTION_LIMIT * row_count:
        yield _Finding(f"{empty_count} of {row_count} rows have no event {suffix}", "missing_events")
    elif early_count > _EMPTY_FRACTION_LIMIT * row_count:
        # A prediction at admission has only static events, so this is not an error.
        yield _Finding(f"{early_count} of {row_count} rows have only static events {suffix}")


def _inspect_codes(profile: Profile) -> Iterator[_Finding]:
    """Find a vocabulary that differs from the schema's. A site may lack rare codes, and have others."""
    if profile.unknown_mapped_codes:
        yield _Finding(
            f"{MAPPING_FILE} maps to {_list_codes(profile.unknown_mapped_codes)}, which the schema lacks"
        )
    present_indexes = set(profile.series["code_index"].unique()) | profile.verified_indexes
    is_cohort = profile.subjects.height >= _COHORT_SUBJECT_COUNT
    for has_value in (True, False):
        indexes = [
            index
            for index, spec in enumerate(profile.features)
            if (spec.mean is not None) == has_value and (index in present_indexes or not spec.is_optional)
        ]
        absent = [profile.features[index].code for index in indexes if index not in present_indexes]
        if not absent:
            continue
        present_count, absent_fraction = len(indexes) - len(absent), len(absent) / len(indexes)
        is_mostly_absent = absent_fraction > 0.8 and present_count < _SUFFICIENT_CODE_COUNT
        if has_value:
            unmatched = profile.unmatched_value_counts
            unmatched_fraction = unmatched.total() / (unmatched.total() + profile.matched_value_count or 1)
            renamed_fraction = min(absent_fraction, unmatched_fraction)
            is_refused = (
                (is_mostly_absent or renamed_fraction >= 0.4)
                if is_cohort
                else renamed_fraction > 0.8 and is_mostly_absent
            )
            is_suspect = is_cohort and (
                renamed_fraction >= 0.2 or min(absent_fraction, len(unmatched) / len(indexes)) >= 0.4
            )
        else:
            unmatched = Counter(
                {
                    code: count
                    for code, count in profile.unmatched_event_counts.items()
                    if code not in profile.unmatched_value_counts
                }
            )
            is_suspect = (
                is_cohort and is_mostly_absent and min(len(absent), len(unmatched)) >= _SUFFICIENT_CODE_COUNT
            )
            is_refused = is_suspect
        if is_refused or is_suspect:
            message = (
                f"{len(absent)} of the schema's {len(indexes)} codes {'with' if has_value else 'without'} "
                f"a value have no event: {_list_codes(absent)}"
            )
            if unmatched:
                codes = _list_codes(sorted(unmatched, key=lambda code: (-unmatched[code], code)))
                message += f"; map local codes such as {codes} in {MAPPING_FILE}"
            yield _Finding(message, "unmapped_codes" if is_refused else None)


def _inspect_times(profile: Profile) -> Iterator[_Finding]:
    """Find results that would count as known before they were measured."""
    consequence = "so later results would count as known at every prediction time; add their times"
    defects = profile.count_subjects().filter(pl.col("untimed") + pl.col("placeholder") > 0)
    for counts in defects.iter_rows(named=True):
        spec = profile.features[counts["code_index"]]
        code, total = spec.code, counts["total"]
        limit, untimed_count = DEFECT_FRACTION_LIMIT * total, counts["untimed"]
        subjects = f"of {total} sampled subjects"
        if count := counts["placeholder"]:
            message = (
                f"code {code!r} has the placeholder date {counts['placeholder_date']} in {count} {subjects}"
            )
            if count >= limit and spec.mean is not None:
                yield _Finding(f"{message}, {consequence}", "implausible_time")
            else:
                yield _Finding(f"{message}; those events are ignored")
        if counts["repeated"] >= limit:
            message = f"code {code!r} has different results without a time in {counts['repeated']} {subjects}"
            yield _Finding(f"{message}, {consequence}", "implausible_time")
        elif counts["has_lost_times"]:
            yield _Finding(
                f"code {code!r} has events with a time, but also one without a time in {untimed_count} "
                f"{subjects}; those events are ignored"
            )


def _inspect_values(profile: Profile) -> Iterator[_Finding]:
    sample = profile.series.filter(
        pl.col("value_count") > 0, ~pl.col("code_index").is_in(profile.verified_indexes)
    )
    key = ("code_index", "unit")
    for (index, unit), series in sample.sort(key).group_by(key, maintain_order=True):
        spec = profile.features[index]
        assert spec.mean is not None and spec.std is not None
        values = series["value_sum"] / series["value_count"]
        is_refused = has_other_unit(series, spec.mean, spec.std)
        # One or two subjects cannot show a unit, but a prediction for them must not be silently wrong.
        is_suspect = (
            profile.subjects.height < _MINIMUM_DEFECT_COUNT
            and ((values - spec.mean).abs() > _EXTREME_DISTANCE * spec.std).all()
        )
        if is_refused or is_suspect:
            message = (
                f"code {spec.code!r}{f' in unit {unit!r}' if unit else ''} has values around "
                f"{values.quantile(0.1):.4g} to {values.quantile(0.9):.4g}, but the schema has mean "
                f"{spec.mean:g} and std {spec.std:g}; convert the unit in {MAPPING_FILE}"
            )
            yield _Finding(message, "wrong_unit" if is_refused else None)


def _inspect_missing_values(profile: Profile) -> Iterator[_Finding]:
    """Find codes whose numbers were lost, for example to `text_value`."""
    indexes = {index for index, spec in enumerate(profile.features) if spec.mean is not None}
    codes = (
        profile.series.filter(pl.col("code_index").is_in(indexes - profile.verified_indexes))
        .group_by("code_index")
        .agg(pl.len(), pl.col("number_count").sum())
        .filter(pl.col("len") >= _COHORT_SUBJECT_COUNT)
        .sort("code_index")
    )
    names = [profile.features[index].code for index in codes.filter(number_count=0)["code_index"]]
    # A large schema has a few codes whose results are nearly always text.
    if len(names) > _TEXT_CODE_FRACTION_LIMIT * codes.height:
        message = f"no event of {_list_codes(names)} has a numeric_value, but the schema expects one"
        yield _Finding(message, "wrong_unit" if 2 * len(names) >= codes.height else None)


def _list_codes(codes: Iterable[str]) -> str:
    names = [repr(code) for code in codes]
    return ", ".join(names[:_LISTED_COUNT] + ["..."] * (len(names) > _LISTED_COUNT))
