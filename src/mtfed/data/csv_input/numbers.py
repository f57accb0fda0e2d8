"""Reading numbers with a decimal point or a decimal comma."""

import re
import unicodedata
from typing import NamedTuple

from mtfed.data.csv_input.conventions import Readings

DECIMAL_MARKS = ("decimal-point", "decimal-comma")
MAXIMUM_MAGNITUDE = 1e30

_ACCOUNTING_NEGATIVE = re.compile(r"\((.+)\)|(.+)-")
_FLAG = r"[(\[]?(?:[↑↓▲▼*!]|hh?|ll?|hi|lo|high|low|critical|abnormal|normal|偏?[高低]|危急值?){1,3}[)\]]?"
_RESULT = re.compile(
    rf"""
    (?P<leading_flag>[↑↓▲▼*!]{{1,3}}|{_FLAG}\s)? \s*+
    (?P<bound><=?|>=?|=<|=>|[≤≥≦≧])? \s*+
    (?P<number>[-+\u2212]?[.,]?\d(?:[\d.,'\u2019]|\ (?=\d))*+(?:e[-+]?\d+)?) \s*+
    (?:(?P<inner_flag>{_FLAG}\s)? (?P<unit>%|°[cf]|mmhg|bpm|[a-zμ]{{0,5}}/[a-zμ]{{1,4}}))? \s*+
    (?P<flag>{_FLAG}|\([an]\)|(?<=\s)[an])?
    """,
    re.VERBOSE | re.IGNORECASE,
)


class ResultCell(NamedTuple):
    number: str
    is_bound: bool = False
    is_flagged: bool = False
    """Whether the laboratory marked the result, for example as high or low."""
    unit: str | None = None


def _compile_pattern(decimal_mark: str, group_mark: str) -> re.Pattern[str]:
    grouped = rf"[1-9]\d{{0,2}}(?:[{group_mark} '\u2019]\d{{3}})+"
    return re.compile(
        rf"([-+]?)(?=[{decimal_mark}]?\d)({grouped}|\d*)(?:[{decimal_mark}](\d*))?([eE][-+]?\d+)?", re.ASCII
    )


_PATTERNS = (_compile_pattern(".", ","), _compile_pattern(",", "."))


def parse_number(text: str) -> Readings[float]:
    """Read `text` with a decimal point and with a decimal comma. Thousands may be grouped."""
    text = unicodedata.normalize("NFKC", text).replace("\u2212", "-")
    if negative := _ACCOUNTING_NEGATIVE.fullmatch(text):
        text = f"-{negative[1] or negative[2]}"
    return _convert_match(_PATTERNS[0].fullmatch(text)), _convert_match(_PATTERNS[1].fullmatch(text))


def _convert_match(match: re.Match[str] | None) -> float | None:
    if match is None:
        return None
    sign, integer, fraction, exponent = match.groups("")
    digits = integer if integer.isdigit() else re.sub(r"\D", "", integer)
    value = float(f"{sign}{digits}.{fraction}{exponent}")
    return value if abs(value) <= MAXIMUM_MAGNITUDE else None


def split_result(text: str) -> ResultCell:
    """Separate the number of a result such as `<10`, `6.8 H` or `4.1 mmol/L` from its annotations."""
    if (match := _RESULT.fullmatch(unicodedata.normalize("NFKC", text))) is None:
        return ResultCell(text)
    is_flagged = bool(match["leading_flag"] or match["inner_flag"] or match["flag"])
    return ResultCell(match["number"], bool(match["bound"]), is_flagged, match["unit"])
