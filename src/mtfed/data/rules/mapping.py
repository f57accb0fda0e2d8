"""Reading code_mapping.csv, which maps a hospital's local codes and units to the schema."""

import difflib
import functools
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import asdict, dataclass, field, replace
from pathlib import Path

import msgspec

from mtfed.data.meds.directory import MAPPING_FILE
from mtfed.data.rules.records import DataRules, MappingRecord, SiteRules
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.schema import NumberColumns, read_rows, unescape_code
from mtfed.data.sources.csv.table import MISSING_MARKERS, CsvTable, open_table
from mtfed.data.vocabulary import normalize_code, normalize_spelling
from mtfed.protocol.errors import DataError

REQUIRED_COLUMNS = ("local_code", "code")
OPTIONAL_COLUMNS = ("unit", "factor", "offset", "verified")
_FACTOR_SYNONYMS = ("scale", "multiplier", "divisor", "conversion", "coefficient")
_FAILED_LOOKUPS = ("n/a", "nan")
"""R and databases write NA and NULL for every empty cell, so those stay empty."""
_VERIFIED_PARTS = {
    **dict.fromkeys(("yes", "true", "1"), (True, False)),
    **dict.fromkeys(("no", "false", "0", *MISSING_MARKERS), (False, False)),
    "times": (False, True),
    "all": (True, True),
}
"""Whether a cell of the column `verified` confirms the values, and the times."""


@dataclass(frozen=True, kw_only=True)
class MappingRule:
    """The schema's value is `local value * factor + offset`."""

    code: str | None
    """The schema's code. None discards the events."""
    factor: float = 1.0
    offset: float = 0.0
    is_conversion: bool = field(default=False, compare=False)
    """Whether the line has a factor or an offset. Even a factor of 1 replaces the events' unit."""
    is_verified: bool = False
    """Whether the hospital confirms the values of `code`, which exempts them from the inspection."""
    has_verified_times: bool = False
    """Whether the times of `code` are read literally. That turns off its protection against leaks."""
    is_pinned: bool = False
    """Whether the line is one version's, and replaces those of its local code in any directory's file."""
    refusal: str | None = None
    """Why that version cannot read a value by this line."""


@dataclass(frozen=True)
class MappingLine:
    number: int
    location: str
    local_code: str
    key: tuple[str, str]
    """The key in `CodeMapping.rules`."""
    rule: MappingRule


@dataclass(frozen=True)
class CodeMapping:
    rules: Mapping[tuple[str, str], Mapping[str, MappingRule]] = field(default_factory=dict)
    """By normalized local code and unit, then by the local code's spelling. An empty unit is any unit."""

    def find_rule(self, local_code: str, unit: str | None = None) -> MappingRule | None:
        """Return the rule for `local_code` in `unit`, or else its rule without a unit, or else None.

        Letter case is ignored, unless two rules differ only in it.
        """
        for unit_key in (normalize_unit(unit), "") if self.rules else ():
            spellings = self.rules.get((self.get_key(local_code), unit_key), {})
            if len(spellings) == 1:
                return next(iter(spellings.values()))
            if rule := spellings.get(local_code.strip()):
                return rule
        return None

    def get_mapped_code(self, local_code: str) -> str:
        """Return the schema's name for `local_code` in any unit, or else `local_code`."""
        return self.renamed_codes.get(self.get_key(local_code), local_code) if self.rules else local_code

    def merge_rules(self, local_code: str) -> MappingRule:
        """Return the rule of `local_code` without a unit, which is verified if the line of any unit is."""
        key = self.get_key(local_code)
        rule = self.find_rule(local_code) or MappingRule(code=self.renamed_codes.get(key, local_code))
        others = (other for (name, _), rules in self.rules.items() if name == key for other in rules.values())
        return replace(rule, is_verified=any(other.is_verified for other in others))

    def get_key(self, local_code: str) -> str:
        """Return the normalized local code whose rules apply to `local_code`.

        A code without a rule takes those of its other spelling, unless they map that spelling to it.
        """
        key = normalize_code(local_code)
        targets = self._targets_by_spelling.get(normalize_spelling(local_code), {})
        if len(targets) != 1:
            return key
        ((other_key, codes),) = targets.items()
        return key if key in codes else other_key

    @functools.cached_property
    def _targets_by_spelling(self) -> dict[str, dict[str, set[str]]]:
        """By `normalize_spelling` and then by normalized local code, the normalized codes of its rules."""
        targets: dict[str, dict[str, set[str]]] = {}
        for (key, _), spellings in self.rules.items():
            codes = targets.setdefault(normalize_spelling(key), {}).setdefault(key, set())
            codes.update(normalize_code(rule.code or "") for rule in spellings.values())
        return targets

    def list_verified_codes(self, *, has_times: bool) -> list[str]:
        """List the schema's codes whose values, or else whose times, the hospital confirms."""
        rules = self.list_rules()
        return [
            rule.code or "" for rule in rules if (rule.has_verified_times if has_times else rule.is_verified)
        ]

    def needs_rule(self, local_code: str, unit: str | None) -> bool:
        """Whether a result of `local_code` that has no rule for its `unit` is an error."""
        key = self.get_key(local_code)
        return key in self.renamed_codes or (key in self.converted_codes and not normalize_unit(unit))

    @functools.cached_property
    def converted_codes(self) -> dict[str, str]:
        """The schema's code for each normalized local code whose values a rule changes."""
        return self._select_codes(lambda _, rule: (rule.factor, rule.offset) != (1, 0))

    @functools.cached_property
    def renamed_codes(self) -> dict[str, str]:
        """The schema's code for each normalized local code that has another name."""
        return self._select_codes(lambda key, rule: normalize_code(rule.code or "") != key)

    def _select_codes(self, is_selected: Callable[[str, MappingRule], bool]) -> dict[str, str]:
        return {
            key: rule.code
            for (key, _), spellings in self.rules.items()
            for rule in spellings.values()
            if rule.code and is_selected(key, rule)
        }

    def list_unused_lines(self, local_codes: Iterable[str]) -> list[MappingRecord]:
        """List the lines for none of `local_codes`, or of the codes that a specimen or a result extends.

        A verified line may confirm that a code is absent.
        """
        keys = set(map(self.get_key, local_codes)) if self.rules else set()

        def is_used(code: str) -> bool:
            return self.get_key(code) in keys or ("//" in code and is_used(code.rpartition("//")[0]))

        lines = (line for line in self.list_records() if not (line.is_verified or line.is_pinned))
        return [line for line in lines if not is_used(line.local_code)]

    def list_rules(self) -> list[MappingRule]:
        return [rule for spellings in self.rules.values() for rule in spellings.values()]

    def list_records(self) -> tuple[MappingRecord, ...]:
        return tuple(
            MappingRecord(local_code=local_code, local_unit=unit, **asdict(rule))
            for (_, unit), spellings in self.rules.items()
            for local_code, rule in spellings.items()
        )

    @classmethod
    def from_records(cls, records: Iterable[MappingRecord]) -> "CodeMapping":
        rules: dict[tuple[str, str], dict[str, MappingRule]] = {}
        for record in records:
            rule = msgspec.convert(record, MappingRule, from_attributes=True)
            rules.setdefault((normalize_code(record.local_code), record.local_unit), {})[
                record.local_code
            ] = rule
        return cls(rules)


def read_directory_mapping(directory: Path, rules: DataRules | None = None) -> CodeMapping:
    """Read the mapping of the MEDS `directory`, with the pinned lines of `rules`.

    Without a mapping file, and for a site's complete rules, return that of `rules`.
    """
    path, records = directory / MAPPING_FILE, rules.mapping if rules else ()
    if isinstance(rules, SiteRules) or not path.exists():
        return CodeMapping.from_records(records)
    mapping = read_mapping(path)
    if pinned_lines := [record for record in records if record.is_pinned]:
        return CodeMapping.from_records(apply_pinned_lines(mapping.list_records(), pinned_lines))
    return mapping


def apply_pinned_lines(
    records: Sequence[MappingRecord], pinned_lines: Sequence[MappingRecord]
) -> tuple[MappingRecord, ...]:
    """Return `records`, with `pinned_lines` in place of all lines of their local codes."""
    keys = {normalize_spelling(line.local_code) for line in pinned_lines}
    return (*(item for item in records if normalize_spelling(item.local_code) not in keys), *pinned_lines)


def read_mapping(path: Path) -> CodeMapping:
    """Read a mapping file, or raise `DataError`."""
    return create_mapping(read_mapping_lines(path))


def create_mapping(lines: Iterable[MappingLine]) -> CodeMapping:
    rules: dict[tuple[str, str], dict[str, MappingRule]] = {}
    for line in lines:
        spellings = rules.setdefault(line.key, {})
        if spellings.setdefault(line.local_code, line.rule) != line.rule:
            raise DataError(
                f"{line.location}: an earlier line maps {line.local_code!r} in the same unit differently"
            )
        if line.rule.is_conversion:
            spellings[line.local_code] = line.rule
    return CodeMapping(rules)


def read_mapping_lines(path: Path) -> list[MappingLine]:
    with open_table(path, REQUIRED_COLUMNS) as (table, _):
        indexes = {name: table.find_column(name) for name in (*REQUIRED_COLUMNS, *OPTIONAL_COLUMNS)}
        _check_other_columns(table, indexes)
        columns = [name for name, index in indexes.items() if index is not None]
        rows = dict(read_rows(table, columns))
        numbers = NumberColumns(table)
        for line_number, row in rows.items():
            numbers.add_row(line_number, {name: row.get(name, "") for name in ("factor", "offset")})
    lines = []
    for line_number, (factor, offset) in numbers.resolve_rows().items():
        row, location = rows[line_number], f"{path}, line {line_number}"
        local_code, verified = unescape_code(row["local_code"]), row.get("verified", "").lower()
        if not local_code:
            raise DataError(f"{location}: local_code is empty")
        if factor == 0 or row.get("factor", "").lower() in _FAILED_LOOKUPS:
            raise DataError(
                f"{location}: factor is {row['factor']}; leave it empty for values that need no conversion"
            )
        if verified not in _VERIFIED_PARTS:
            raise DataError(
                f"{location}: verified is {row['verified']!r}; it must be yes, times, all, no or empty"
            )
        if not row["code"] and ((factor or 1, offset or 0) != (1, 0) or any(_VERIFIED_PARTS[verified])):
            raise DataError(
                f"{location}: code is empty, which discards {local_code!r}, but the line also converts or "
                "verifies it; enter the schema's code, or clear factor, offset and verified"
            )
        rule = MappingRule(
            code=unescape_code(row["code"]) or None,
            factor=factor or 1.0,
            offset=offset or 0.0,
            is_conversion=factor is not None or bool(offset),
            is_verified=_VERIFIED_PARTS[verified][0],
            has_verified_times=_VERIFIED_PARTS[verified][1],
        )
        key = normalize_code(local_code), normalize_unit(row.get("unit", ""))
        lines.append(MappingLine(line_number, location, local_code, key, rule))
    return lines


def _check_other_columns(table: CsvTable, indexes: Mapping[str, int | None]) -> None:
    """Refuse a column that resembles an absent one, because ignoring it would skip a conversion."""
    absent_names = [name for name, index in indexes.items() if index is None]
    if "factor" in absent_names:
        absent_names += _FACTOR_SYNONYMS
    for index, cell in enumerate(table.header):
        key = cell.strip().lower()
        is_similar = any(name in key for name in absent_names) or difflib.get_close_matches(
            key, absent_names, cutoff=0.75
        )
        if is_similar and index not in indexes.values():
            raise DataError(
                f"{table.path} has the unknown column {cell!r}; the columns are {', '.join(indexes)}"
            )
