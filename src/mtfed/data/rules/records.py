"""The rules by which a hospital's rows are read, and their file `metadata/rules.toml`.

A proposal withholds information or delays it, so a wrong one cannot leak. The one exception is `time_codes`,
which needs evidence that no dates are among a code's times, and which `date_codes` overrides.
"""

import contextlib
import functools
import re
import tomllib
from datetime import date, datetime, timedelta, timezone, tzinfo
from pathlib import Path
from typing import Annotated, Literal, Self
from zoneinfo import ZoneInfo

import msgspec
import tomli_w
from msgspec import Meta
from msgspec.structs import asdict, replace

from mtfed.data.rules.columns import HeaderRules
from mtfed.protocol.base import Count, Struct
from mtfed.protocol.errors import DataError
from mtfed.storage.files import write_atomically

RULES_FILE = "metadata/rules.toml"

_USER_HEADER = """\
# How mtfed reads this hospital's rows. State a rule under [stated], such as time_zone = "Asia/Shanghai".
# A stated rule overrides the proposals, and needs no new import.
"""
_GENERATED_MARKER = "# mtfed rewrites the rest of this file. It keeps the values, but not the comments.\n"
_GENERATED_KEYS = ("columns", "proposed", "mapping")
_FIXED_OFFSET = re.compile(r"([+-])([01]\d):([0-5]\d)")
_CHOICES = {
    "times": ("calendar", "relative"),
    "midnight": ("date", "time"),
    "label_midnight": ("date", "time"),
}
_OPPOSITE_PAIRS = (
    ("date_codes", "time_codes"),
    ("static_codes", "timed_codes"),
    ("flag_codes", "measurement_codes"),
    ("excluded_statuses", "included_statuses"),
)
OPPOSITE_FIELDS = {name: other for pair in _OPPOSITE_PAIRS for name, other in (pair, pair[::-1])}

OffsetSeconds = Annotated[int, Meta(ge=-18 * 3600, le=18 * 3600)]


class CodeRules(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """The rules that may be stated or proposed. Codes have any spelling. Proposed ones are local codes."""

    date_codes: tuple[str, ...] = ()
    """00:00 stands for a date."""
    time_codes: tuple[str, ...] = ()
    """00:00 is a time of day."""
    static_codes: tuple[str, ...] = ()
    """An event without a time is known at every prediction time."""
    timed_codes: tuple[str, ...] = ()
    """An event without a time is ignored."""
    flag_codes: tuple[str, ...] = ()
    """`None` is a negative result, and not a missing one."""
    measurement_codes: tuple[str, ...] = ()
    """A word such as "positive" is not the value 1, unless the schema has a `kind`."""
    placeholder_times: dict[str, Annotated[datetime, Meta(tz=False)]] = {}
    """By code, a further time that stands for an unknown one."""
    label_codes: dict[str, str] = {}
    """The task whose labels each code repeats. Such a code is no feature, in any batch."""


class StatedRules(CodeRules, frozen=True, kw_only=True, omit_defaults=True):
    """What the user declares."""

    time_zone: str | None = None
    """The hospital's IANA zone, or a fixed offset such as +08:00. Its days bound the dates of UTC data."""
    standard_offset_seconds: OffsetSeconds | None = None
    """Without `time_zone`, the zone is any one with this offset in winter."""
    times_in_utc: bool = False
    """Whether timestamps without a zone are in UTC, and not in local time."""
    times: Literal["calendar", "relative"] | None = None
    """Relative times count from an origin, such as 1970-01-01, and have no placeholder dates."""
    midnight: Literal["date", "time"] | None = None
    """What 00:00 means for a code that is not in `date_codes` or `time_codes`, stated or proposed."""
    label_midnight: Literal["date", "time"] | None = None
    """What 00:00 UTC means in another tool's labels."""
    reading: Literal["0.4.3"] | None = None
    """The release whose interpretation a scored directory gets, because the model was exported by it."""
    category_codes: tuple[str, ...] = ()
    """A result such as 4280 is a category, and not a number."""
    excluded_statuses: tuple[str, ...] = ()
    included_statuses: tuple[str, ...] = ()
    ignored_columns: tuple[str, ...] = ()
    """The columns of another tool's events that are no modifier, result time or status."""

    def __post_init__(self) -> None:
        for first, second in _OPPOSITE_PAIRS:
            if common := set(getattr(self, first)) & set(getattr(self, second)):
                raise ValueError(f"{min(common)!r} is in both {first} and {second}")


class Proposal(CodeRules, frozen=True, kw_only=True, omit_defaults=True):
    """What the rows of one batch showed. It applies to that batch and to later ones."""

    batch: Count = 0
    """Another tool's rows are in batch 0."""
    time_zones: tuple[str, ...] = ()
    """The zones that agree with the UTC offsets, unless an earlier one does. They apply to all batches."""
    times: Literal["calendar"] | None = None


class MappingRecord(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A line of code_mapping.csv, with the fields of `MappingRule`."""

    local_code: str
    local_unit: str = ""
    code: str | None = None
    factor: float = 1.0
    offset: float = 0.0
    is_conversion: bool = False
    is_verified: bool = False
    has_verified_times: bool = False
    is_pinned: bool = False
    refusal: str | None = None


class DataRules(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    stated: StatedRules = StatedRules()
    columns: tuple[HeaderRules, ...] = ()
    proposed: tuple[Proposal, ...] = ()
    mapping: tuple[MappingRecord, ...] = ()
    """In a site's export, that site's mapping. It applies to a directory without code_mapping.csv."""

    def add_proposal(self, proposal: Proposal) -> "DataRules":
        is_empty = proposal == Proposal(batch=proposal.batch)
        return self if is_empty else replace(self, proposed=(*self.proposed, proposal))

    def list_sections(self, batch: int) -> list[CodeRules]:
        """List the stated rules, and the proposals that apply to `batch`."""
        return [self.stated, *(item for item in self.proposed if item.batch <= batch)]

    def remove_batch(self, batch: int) -> "DataRules":
        return replace(self, proposed=tuple(item for item in self.proposed if item.batch != batch))


class SiteRules(DataRules, frozen=True, kw_only=True):
    """All rules in force at a site, and its whole mapping. A reader adds nothing from the directory."""

    @classmethod
    def from_rules(cls, rules: DataRules) -> Self:
        return cls(**asdict(rules))


def parse_zone(name: str) -> tzinfo:
    """Return the IANA zone or the fixed offset `name`, or raise `DataError`."""
    if match := _FIXED_OFFSET.fullmatch(name):
        return timezone(timedelta(hours=int(match[1] + match[2]), minutes=int(match[1] + match[3])))
    try:
        return ZoneInfo(name)
    except (KeyError, ValueError, OSError) as error:
        raise DataError(
            f"time zone {name!r} must be a name such as 'America/Phoenix', or '+08:00'"
        ) from error


def read_rules(path: Path) -> DataRules | None:
    """Return None if there is no file at `path`."""
    try:
        return decode_rules(path.read_bytes(), path)
    except FileNotFoundError:
        return None


def decode_rules(data: bytes, path: Path) -> DataRules:
    """`path` is the origin of `data`, which an error names."""
    try:
        rules = _parse_rules(data.decode("utf-8-sig"))
        for name in (rules.stated.time_zone, *(name for item in rules.proposed for name in item.time_zones)):
            if name is not None:
                parse_zone(name)
    except (tomllib.TOMLDecodeError, UnicodeError, DataError) as error:
        raise DataError(f"cannot read {path}: {error}") from error
    return rules


@functools.lru_cache(maxsize=2)
def _parse_rules(text: str) -> DataRules:
    document = tomllib.loads(text)
    if isinstance(stated := document.get("stated"), dict):
        for key, choices in _CHOICES.items():
            if key in stated:
                stated[key] = str(stated[key]).strip().lower()
                if stated[key] not in choices:
                    raise DataError(
                        f"stated.{key} is {stated[key]!r}; it must be {' or '.join(map(repr, choices))}"
                    )
        if isinstance(times := stated.get("placeholder_times"), dict):
            times |= {code: f"{time}T00:00:00" for code, time in times.items() if type(time) is date}
    try:
        return msgspec.convert(document, DataRules)
    except msgspec.ValidationError as error:
        is_misplaced = any(f"unknown field `{name}`" in str(error) for name in StatedRules.__struct_fields__)
        raise DataError(f"{error}{'; write that line directly under [stated]' * is_misplaced}") from error


def format_rules(rules: DataRules, previous_path: Path | None = None) -> bytes:
    """Keep the user's part of the file at `previous_path`, with its comments, unless its values change."""
    document = msgspec.to_builtins(rules, builtin_types=[datetime])
    generated = {key: value for key in _GENERATED_KEYS if (value := document.pop(key))}
    # One table for each item, because an inline array would belong to the user's last table.
    sections = [
        f"\n[[{key}]]\n" + tomli_w.dumps({key: item}).removeprefix(f"[{key}]\n")
        for key, items in generated.items()
        if isinstance(items, tuple | list)
        for item in items
    ]
    tables = {key: value for key, value in generated.items() if isinstance(value, dict)}
    suffix = _GENERATED_MARKER + tomli_w.dumps(tables) + "".join(sections)
    with contextlib.suppress(OSError, ValueError, DataError):
        if previous_path:
            text = previous_path.read_text(encoding="utf-8-sig").partition(_GENERATED_MARKER)[0] + suffix
            if _parse_rules(text) == rules:
                return text.encode()
    return f"{_USER_HEADER}{tomli_w.dumps(document)}\n{suffix}".encode()


def write_rules(path: Path, rules: DataRules, previous_path: Path | None = None) -> None:
    """`previous_path` is the file that the one at `path` will replace. The default is `path`."""
    write_atomically(path, format_rules(rules, previous_path or path), mode=0o644)
