"""The mapping by which a version reads events, after the schema or code_mapping.csv has changed.

A mapping converts to one schema, and its file does not say to which. So where a line may have been written
for another schema than the version's, the version gets a pinned line in its place: an accepted one, or else
a refusal. journal/served-model.md has the reasons.
"""

import functools
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.codes import CodeMatcher
from mtfed.data.rules.mapping import CodeMapping, apply_pinned_lines
from mtfed.data.rules.records import DataRules, MappingRecord, SiteRules
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.vocabulary import normalize_spelling
from mtfed.protocol.definition import FeatureSpec

_MEAN_RATIO_LIMIT, _STD_RATIO_LIMIT = 1.5, 3.0
"""Without stated units, a mean and a std that change by less are those of another cohort in the same unit."""
_MINIMUM_MEAN_TO_STD = 0.25
"""A mean that is nearer to 0 may be unchanged by a factor."""

Scaling = tuple[float, float]
"""A mean and a std."""
_Conversion = tuple[FeatureSpec, float, float]


class SchemaMapping:
    """A mapping, and the schema to which it converts."""

    def __init__(
        self,
        features: Sequence[FeatureSpec],
        records: Sequence[MappingRecord],
        site_scalings: Mapping[str, Scaling] = {},
        trained_codes: Sequence[str] = (),
        initial_means: Mapping[str, float] = {},
    ) -> None:
        """`site_scalings` describes the site's values under `records`, by the code in `features`.

        The version in question was trained with the lines of `trained_codes`, so no older ones apply to it.
        `initial_means` are the first that the site has recorded under the same conversions.
        """
        self.initial_means = initial_means
        self.trained_keys = set(map(normalize_spelling, trained_codes))
        self.features, self.records, self.site_scalings = features, records, site_scalings
        self._matcher = CodeMatcher(features)

    def find_spec(self, code: str | None) -> FeatureSpec | None:
        index = self._matcher.find_index(code) if code else None
        return None if index is None else self.features[index]

    def get_lines(self, local_code: str) -> list[MappingRecord]:
        """Return the lines of all spellings of `local_code`, or else one that changes nothing."""
        default = MappingRecord(local_code=local_code, code=local_code)
        return self._lines.get(normalize_spelling(local_code), [default])

    def list_specs(self, lines: Sequence[MappingRecord]) -> list[FeatureSpec]:
        return list(dict.fromkeys(filter(None, (self.find_spec(line.code) for line in lines))))

    def find_conversion(self, local_code: str, unit: str) -> _Conversion | None:
        """Return the spec, the factor and the offset of a value in the normalized `unit`, if it is read."""
        lines = {line.local_unit: line for line in self.get_lines(local_code)}
        line = lines.get(unit) or lines.get("") or MappingRecord(local_code=local_code, code=local_code)
        spec = self.find_spec(line.code)
        return (spec, line.factor, line.offset) if spec and not line.refusal else None

    @functools.cached_property
    def _lines(self) -> dict[str, list[MappingRecord]]:
        lines: dict[str, list[MappingRecord]] = {}
        for record in self.records:
            lines.setdefault(normalize_spelling(record.local_code), []).append(record)
        return lines


@dataclass
class PinnedLines:
    lines: list[MappingRecord] = field(default_factory=list)
    unchecked_codes: list[str] = field(default_factory=list)
    """The local codes whose current lines do not apply until the site's data is checked with them."""

    def add_lines(self, lines: Sequence[MappingRecord]) -> None:
        self.lines += (replace(line, is_pinned=True) for line in lines)

    def apply_lines(self, rules: DataRules) -> SiteRules:
        return SiteRules.from_rules(replace(rules, mapping=apply_pinned_lines(rules.mapping, self.lines)))


def pin_site_lines(
    features: Sequence[FeatureSpec], current: SchemaMapping, accepted: Sequence[SchemaMapping]
) -> PinnedLines:
    """Return the lines that a version with `features` needs in place of those of the `current` mapping.

    `accepted` has the mappings with which the site's data has fitted each schema, newest first.
    """
    version, result = SchemaMapping(features, current.records), PinnedLines()
    changed_codes = [
        spec.code
        for spec in features
        if not all(_has_same_meaning(spec, item.find_spec(spec.code)) for item in (current, *accepted[:1]))
    ]
    for local_code in _list_local_codes([current, *accepted], changed_codes):
        lines = current.get_lines(local_code)
        known_lines = [*lines, *(line for item in accepted for line in item.get_lines(local_code))]
        if not (specs := version.list_specs([*known_lines, MappingRecord(local_code="", code=local_code)])):
            continue
        codes = {local_code, *filter(None, (line.code for line in known_lines))}
        compatible = [
            item
            for item in (current, *accepted)
            if all(_has_same_meaning(version.find_spec(code), item.find_spec(code)) for code in codes)
        ]
        for index, item in enumerate(compatible):
            if normalize_spelling(local_code) in item.trained_keys:
                del compatible[index + 1 :]
        if current in compatible:
            if interim_lines := _select_interim_lines(local_code, current, accepted, compatible[1:]):
                result.add_lines(interim_lines)
                result.unchecked_codes.append(local_code)
        elif current.list_specs(lines) or not all(current.find_spec(spec.code) for spec in specs):
            result.add_lines(_select_former_lines(local_code, version, current, accepted, compatible, specs))
        # Otherwise the schema still has the code, and the site has stopped reading `local_code` as it.
    return result


def select_accepted_lines(
    current: SchemaMapping,
    accepted: Sequence[SchemaMapping],
    estimate_mean: Callable[[FeatureSpec], float | None],
) -> tuple[MappingRecord, ...]:
    """Return the lines to record for the schema of `current`, with which the data has passed its inspection.

    The inspection also passes some lines that were written for a later schema. Their local codes keep the
    lines of `accepted`. `estimate_mean` returns the site's mean of a code under `current`.
    """
    pinned = pin_site_lines(current.features, current, accepted)
    former, kept_lines = SchemaMapping(current.features, _clear_pins(pinned.lines)), []
    for local_code in pinned.unchecked_codes:
        lines = former.get_lines(local_code)
        if not any(line.refusal for line in lines) and (
            _has_unknown_target(local_code, current)
            or _has_unexplained_change(local_code, former, current, accepted, estimate_mean)
        ):
            kept_lines += lines
    return apply_pinned_lines(current.records, kept_lines)


def inherit_initial_means(current: SchemaMapping, previous: SchemaMapping | None) -> dict[str, float]:
    """Return the `initial_means` of `current`. They outlast a change of the source's unit."""
    means = {code: mean for code, (mean, _) in current.site_scalings.items()}
    if previous is None:
        return means
    changed_codes = {
        before[0].code
        for local_code in _list_local_codes([previous, current], ())
        for before, _ in _iterate_changes(local_code, previous, current)
    }
    return means | {
        code: mean
        for code, mean in previous.initial_means.items()
        if code not in changed_codes and _has_same_meaning(previous.find_spec(code), current.find_spec(code))
    }


def _has_unexplained_change(
    local_code: str,
    former: SchemaMapping,
    current: SchemaMapping,
    accepted: Sequence[SchemaMapping],
    estimate_mean: Callable[[FeatureSpec], float | None],
) -> bool:
    """Whether the edit moves the site's mean, and neither to the schema's nor back to a recorded one.

    The first shows a correction, and the second that the source has changed its unit. For a mean near 0,
    the std may show either.
    """
    for (spec, old_factor, old_offset), (_, factor, offset) in _iterate_changes(local_code, former, current):
        if (mean := estimate_mean(spec)) is None:
            continue
        expected_means, expected_stds = [spec.mean or 0], [spec.std or 0]
        for item in accepted:
            if spec.code in item.site_scalings and _has_same_meaning(spec, item.find_spec(spec.code)):
                expected_means += item.site_scalings[spec.code][0], item.initial_means.get(spec.code, 0)
                expected_stds.append(item.site_scalings[spec.code][1])
                break
        is_explained = _is_explained(mean, (mean - offset) / factor * old_factor + old_offset, expected_means)
        scaling = current.site_scalings.get(spec.code)
        if scaling and spec.std and abs(spec.mean or 0) < _MINIMUM_MEAN_TO_STD * spec.std:
            is_explained |= _is_explained(scaling[1], scaling[1] * abs(old_factor / factor), expected_stds)
        if not is_explained:
            return True
    return False


def _is_explained(value: float, old_value: float, expected_values: Sequence[float]) -> bool:
    return _is_similar_mean(value, old_value) or any(
        _is_similar_mean(value, expected) and not _is_similar_mean(old_value, expected)
        for expected in expected_values
    )


def _select_interim_lines(
    local_code: str,
    current: SchemaMapping,
    accepted: Sequence[SchemaMapping],
    compatible: Sequence[SchemaMapping],
) -> list[MappingRecord]:
    """Return the lines that apply until those of `current` are accepted for its schema, if they differ."""
    references = [item for item in compatible if not any(line.refusal for line in item.get_lines(local_code))]
    if _has_unknown_target(local_code, current):  # The line may precede a rename or a split.
        for item in references:
            lines = item.get_lines(local_code)
            if not _has_unknown_target(local_code, item):
                if item.list_specs(lines):
                    return lines
                break
    if references:
        is_changed = _find_changed_conversion(local_code, references[0], current)
        return references[0].get_lines(local_code) if is_changed else []
    if accepted and not _find_changed_conversion(local_code, accepted[0], current):
        former_specs = accepted[0].list_specs(accepted[0].get_lines(local_code))
        for spec in current.list_specs(current.get_lines(local_code)):
            if any(
                other.code == spec.code and not _has_similar_scaling(spec, other) for other in former_specs
            ):
                cause = f"the schema has changed the unit of {spec.code!r}, but {MAPPING_FILE} has not"
                return _create_refusal(local_code, spec, f"{cause}; see `mtfed site check`")
    return []


def _has_unknown_target(local_code: str, mapping: SchemaMapping) -> bool:
    """Whether a line renames `local_code` to a code that the schema of `mapping` lacks."""
    return any(
        line.code
        and normalize_spelling(line.code) != normalize_spelling(local_code)
        and not mapping.find_spec(line.code)
        for line in mapping.get_lines(local_code)
    )


def _select_former_lines(
    local_code: str,
    version: SchemaMapping,
    current: SchemaMapping,
    accepted: Sequence[SchemaMapping],
    compatible: Sequence[SchemaMapping],
    specs: Sequence[FeatureSpec],
) -> list[MappingRecord]:
    """Return the lines for a `local_code` whose code has changed in the schema."""
    current_lines = current.get_lines(local_code)
    for item in compatible:
        lines = item.get_lines(local_code)
        # If the same lines have fitted another unit, the source has changed, or they were written in advance.
        is_ambiguous = any(
            _clear_pins(other.get_lines(local_code)) == _clear_pins(lines)
            and (other_spec := other.find_spec(spec.code))
            and _has_changed_source(spec, item, other_spec, other)
            for other in accepted[: accepted.index(item)]
            for spec in version.list_specs(lines)
        )
        if version.list_specs(lines) and not is_ambiguous:
            return lines
    for item in compatible:  # The version has never read it, because only the later schema has its target.
        if _has_unknown_target(local_code, item):
            return item.get_lines(local_code)
    current_specs = [(spec, current.find_spec(spec.code)) for spec in version.list_specs(current_lines)]
    if current_specs and all(other and _has_similar_scaling(spec, other) for spec, other in current_specs):
        return current_lines
    spec = current_specs[0][0] if current_specs else specs[0]
    cause = (
        f"the schema has changed {spec.code!r}, and the site has no line that is known to fit this version"
    )
    return _create_refusal(local_code, spec, f"{cause}; use a later version")


def _has_changed_source(
    old_spec: FeatureSpec, old: SchemaMapping, new_spec: FeatureSpec, new: SchemaMapping
) -> bool:
    """Whether the values may have changed their unit, given that the same lines have fitted both specs."""
    if _has_similar_scaling(old_spec, new_spec):
        return False
    if (old_spec.unit and new_spec.unit) or not (old_spec.std and new_spec.std):
        return True
    old_scaling, new_scaling = old.site_scalings.get(old_spec.code), new.site_scalings.get(new_spec.code)
    if old_scaling and new_scaling:
        return not _is_similar_scaling(old_scaling, new_scaling)
    # The site has no values. A factor would have kept the ratio of the mean to the std.
    low, high = sorted(abs(spec.mean or 0) / (spec.std or 1) for spec in (old_spec, new_spec))
    return high <= max(_STD_RATIO_LIMIT * low, _MINIMUM_MEAN_TO_STD)


def pin_directory_lines(
    features: Sequence[FeatureSpec], mapping: CodeMapping, exported: Sequence[MappingRecord] | None
) -> list[MappingRecord]:
    """Return the lines that an export needs in place of those of a directory's `mapping`.

    `exported` is the mapping of the site that wrote the export, if a site did.
    """
    current, result = SchemaMapping(features, mapping.list_records()), PinnedLines()
    reference = SchemaMapping(features, exported or ())
    for local_code in _list_local_codes([current, reference], ()):
        lines = reference.get_lines(local_code)
        if any(line.is_pinned for line in lines):
            result.add_lines(lines)
        elif exported is not None and (spec := _find_changed_conversion(local_code, reference, current)):
            advice = "export the version again with `mtfed site export`"
            cause = (
                f"{MAPPING_FILE} converts it otherwise than the export's mapping, perhaps for a later schema"
            )
            refusal = _create_refusal(local_code, spec, f"{cause}; {advice}")
            has_stated_unit = reference.find_conversion(local_code, _get_unit(spec)) == (spec, 1, 0)
            result.add_lines(refusal if has_stated_unit else refusal[-1:])
        elif exported is None and (spec := next(_iterate_reconverted_specs(local_code, current), None)):
            cause = f"{MAPPING_FILE} converts it from {spec.unit!r}, which is already this version's unit"
            advice = "use `mtfed site export`, or mark the line as verified if the events state a wrong unit"
            result.add_lines(_create_refusal(local_code, spec, f"{cause}; {advice}")[-1:])
    return result.lines


def _iterate_reconverted_specs(local_code: str, mapping: SchemaMapping) -> Iterator[FeatureSpec]:
    for line in mapping.get_lines(local_code):
        spec, converts = mapping.find_spec(line.code), (line.factor, line.offset) != (1, 0)
        if spec and spec.unit and converts and not line.is_verified and line.local_unit == _get_unit(spec):
            yield spec


def _create_refusal(local_code: str, spec: FeatureSpec, cause: str) -> list[MappingRecord]:
    """Return a line for the values that state the unit of `spec`, if it has one, and then a refusal."""
    line = MappingRecord(local_code=local_code, code=spec.code)
    if spec.mean is None:
        return [line]
    unit = _get_unit(spec)
    return [replace(line, local_unit=unit)] * bool(unit) + [replace(line, refusal=cause)]


def _list_local_codes(mappings: Sequence[SchemaMapping], other_codes: Sequence[str]) -> list[str]:
    """Return one spelling of each."""
    codes = [*other_codes, *(record.local_code for item in mappings for record in item.records)]
    return list({normalize_spelling(code): code for code in codes}.values())


def _find_changed_conversion(local_code: str, old: SchemaMapping, new: SchemaMapping) -> FeatureSpec | None:
    """Return the spec of a value that both mappings read, but with another factor or offset."""
    return next((before[0] for before, _ in _iterate_changes(local_code, old, new)), None)


def _iterate_changes(
    local_code: str, old: SchemaMapping, new: SchemaMapping
) -> Iterator[tuple[_Conversion, _Conversion]]:
    old_units = {line.local_unit for line in old.get_lines(local_code)}
    for unit in sorted(old_units | {line.local_unit for line in new.get_lines(local_code)}):
        before, after = old.find_conversion(local_code, unit), new.find_conversion(local_code, unit)
        if before and after and before[0].code == after[0].code and before[1:] != after[1:]:
            spec = before[0]
            was_refused = unit not in old_units and before[1:] == (1, 0) and spec.unit
            if not (was_refused and unit not in ("", _get_unit(spec))):
                yield before, after


def _clear_pins(lines: Sequence[MappingRecord]) -> list[MappingRecord]:
    return [replace(line, is_pinned=False) for line in lines]


def _has_same_meaning(first: FeatureSpec | None, second: FeatureSpec | None) -> bool:
    """Without two stated units, another scaling may stand for another unit."""
    if first is None or second is None:
        return first is second
    has_same_unit = bool(first.unit and second.unit) and _get_unit(first) == _get_unit(second)
    return has_same_unit or (first.mean, first.std) == (second.mean, second.std)


def _has_similar_scaling(first: FeatureSpec, second: FeatureSpec) -> bool:
    if _has_same_meaning(first, second):
        return True
    if (first.unit and second.unit) or first.mean is None or second.mean is None:
        return False
    assert first.std is not None and second.std is not None
    return _is_similar_scaling((first.mean, first.std), (second.mean, second.std))


def _is_similar_mean(first: float, second: float) -> bool:
    smaller, larger = sorted((first, second), key=abs)
    return bool(smaller) and 0 < larger / smaller < _MEAN_RATIO_LIMIT


def _is_similar_scaling(first: Scaling, second: Scaling) -> bool:
    (low_mean, high_mean), (low_std, high_std) = map(sorted, zip(first, second, strict=True))
    smaller, larger = sorted((low_mean, high_mean), key=abs)
    has_similar_mean = _is_similar_mean(smaller, larger)
    if has_similar_mean and (smaller == larger or abs(smaller) > _MINIMUM_MEAN_TO_STD * low_std):
        return True  # A factor would have changed the mean too, so another std is a correction.
    return (has_similar_mean or high_mean - low_mean < low_std / 2) and high_std < _STD_RATIO_LIMIT * low_std


def _get_unit(spec: FeatureSpec) -> str:
    return normalize_unit(spec.unit or "")
