"""Deciding whether a dataset's codes are the schema's.

A site may lack a whole department and have other tests, so absent codes alone are refused only if almost
none remains. Local codes that resemble the absent ones are the evidence of a missing mapping.
"""

import difflib
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping

from mtfed.data.inspection.findings import COHORT_SUBJECT_COUNT, MINIMUM_DEFECT_COUNT, Finding, format_codes
from mtfed.data.inspection.profiling import Profile
from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.vocabulary import find_similar_codes, get_family_prefix

_SUFFICIENT_CODE_COUNT = 10
_RENAMED_FRACTION_LIMIT = 0.4
_ABSENT_FRACTION_LIMIT = 0.8
_WARNING_FRACTION = 0.2
_LISTED_COUNT = 100
_COMPARED_CODE_COUNT = 200


def inspect_codes(profile: Profile) -> Iterator[Finding]:
    if profile.unknown_mapped_codes:
        codes = format_codes(profile.unknown_mapped_codes)
        yield Finding(f"{MAPPING_FILE} maps to {codes}, which the schema lacks")
    yield from _inspect_unused_lines(profile)
    yield from _inspect_absent_codes(profile, has_value=True)
    yield from _inspect_absent_codes(profile, has_value=False)


def _inspect_unused_lines(profile: Profile) -> Iterator[Finding]:
    """Find the unused lines that leave a code of the schema without events, or resemble an unmapped code."""
    if profile.subjects.height < COHORT_SUBJECT_COUNT or not profile.mapping.rules:
        return
    matcher, present_indexes = CodeMatcher(profile.features), set(profile.codes["code_index"])
    candidates = [code for code, _ in profile.unmatched_event_counts.most_common(_COMPARED_CODE_COUNT)]
    local_codes = [
        line.local_code
        for line in profile.mapping.list_unused_lines(profile.readings["local_code"].unique())
        if line.code
        and (index := matcher.find_index(line.code)) is not None
        and (index not in present_indexes or difflib.get_close_matches(line.local_code, candidates, 1, 0.85))
    ]
    if local_codes:
        yield Finding(format_unused_lines(local_codes))


def format_unused_lines(local_codes: Collection[str]) -> str:
    codes = format_codes(sorted(set(local_codes)), _LISTED_COUNT)
    return f"{MAPPING_FILE} has lines for {codes}, which no usable event has; correct or delete them"


def _inspect_absent_codes(profile: Profile, *, has_value: bool) -> Iterator[Finding]:
    present_indexes = set(profile.codes["code_index"]) | profile.verified_indexes
    families: defaultdict[str, list[str]] = defaultdict(list)
    absent_codes = []
    for index, spec in enumerate(profile.features):
        if (spec.mean is not None) == has_value and (index in present_indexes or not spec.is_optional):
            families[get_family_prefix(spec.code)].append(spec.code)
            absent_codes += [spec.code] * (index not in present_indexes)
    if not absent_codes:
        return
    counts = profile.unmatched_event_counts
    local_codes = sorted(
        (code for code in counts if (code in profile.unmatched_value_counts) == has_value),
        key=lambda code: (-counts[code], code),
    )
    similar_codes = find_similar_codes(absent_codes, [spec.code for spec in profile.features], local_codes)
    absent_prefixes = _select_families(families, absent_codes, _ABSENT_FRACTION_LIMIT, _SUFFICIENT_CODE_COUNT)
    # A family that is absent although the site has many other codes in it was renamed, or is the site's own.
    replacing_codes = [code for code in local_codes if get_family_prefix(code) in absent_prefixes]
    foreign_codes = [code for code in local_codes if get_family_prefix(code) not in families]

    is_cohort = profile.subjects.height >= COHORT_SUBJECT_COUNT
    code_count = sum(map(len, families.values()))
    is_mismatched = bool(absent_prefixes) and len(replacing_codes + foreign_codes) >= _SUFFICIENT_CODE_COUNT
    is_refused = is_cohort and bool(
        _select_families(families, similar_codes, _RENAMED_FRACTION_LIMIT, MINIMUM_DEFECT_COUNT)
    )
    if has_value:
        value_count = profile.unmatched_value_counts.total()
        local_fraction = value_count / (value_count + profile.matched_value_count or 1)
        absent_fraction, present_count = len(absent_codes) / code_count, code_count - len(absent_codes)
        if absent_fraction > _ABSENT_FRACTION_LIMIT and present_count < _SUFFICIENT_CODE_COUNT:
            is_refused = is_cohort or local_fraction > _ABSENT_FRACTION_LIMIT
        is_refused |= (
            is_cohort
            and len(replacing_codes) >= _SUFFICIENT_CODE_COUNT
            and any(
                set(families[prefix]).issubset(absent_codes)
                for prefix in set(map(get_family_prefix, replacing_codes))
            )
        )
        local_fraction = max(local_fraction, len(local_codes) / code_count / 2)
        is_mismatched |= min(absent_fraction, local_fraction) >= _WARNING_FRACTION
    if is_refused or similar_codes or (is_cohort and is_mismatched):
        yield Finding(
            f"{len(absent_codes)} of the schema's {code_count} codes {'with' if has_value else 'without'} a "
            f"value have no event: {format_codes(absent_codes, _LISTED_COUNT)}"
            + _format_advice(similar_codes, replacing_codes or foreign_codes or local_codes),
            "unmapped_codes" if is_refused else None,
        )


def _select_families(
    families: Mapping[str, list[str]], codes: Collection[str], fraction: float, minimum_count: int
) -> set[str]:
    """Select the prefixes of which `codes` has at least `fraction` and `minimum_count` of the codes."""
    selected = set(codes)
    return {
        prefix
        for prefix, family in families.items()
        if len(selected.intersection(family)) >= max(fraction * len(family), minimum_count)
    }


def _format_advice(similar_codes: Mapping[str, str], local_codes: Collection[str]) -> str:
    if similar_codes:
        return (
            f"; the local codes {format_codes(similar_codes.values())} resemble {format_codes(similar_codes)}"
            f", so map them in {MAPPING_FILE} if they are the same"
        )
    if local_codes:
        return f"; if they have local names, such as {format_codes(local_codes)}, map those in {MAPPING_FILE}"
    return ""
