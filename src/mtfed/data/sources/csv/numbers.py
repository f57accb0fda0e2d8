"""Reading numbers with a decimal point or a decimal comma."""

import re
import unicodedata
from typing import NamedTuple

from mtfed.data.sources.csv.table import Readings

DECIMAL_MARKS = ("decimal-point", "decimal-comma")
MAXIMUM_MAGNITUDE = 1e30

PAIR_PATTERN = r"([0-9]{2,3}) */ *([0-9]{2,3}) *(?:\([0-9]+\))? *(mm ?hg)?"
"""A blood pressure, optionally with the mean pressure. Python and Polars both read this pattern."""

_PAIR = re.compile(PAIR_PATTERN, re.IGNORECASE)
SCORE_PATTERN = r"([0-9]) */ *(?:10|15|30)"
"""A score of pain, coma or cognition that is too low for `_PAIR`. Other denominators are titers."""
_SCORE = re.compile(SCORE_PATTERN)
_UNIT = r"""
    [x\u00d7*]\ ?10[\^*e]?\d{1,2}/[a-zμ]{1,2}
    | (?:[a-zμ]{0,7}|次) (?:/(?:[a-zμ]{1,4}\d?|分|1[.,]73\ ?m2)){1,2}
    | % | (?:°|deg(?:rees?)?\.?)\ ?[cf] | mm\ ?hg | cm\ ?h2o | kpa | bpm | [mμu]?mol | meq | i?u | unit
    | m?s | sec | second | min | minute | hr | hour | day | week | month | yr | year | 岁 | 天
    | (?(temperature)[cf]|(?!))
    | [kmμunp]?g | mcg | lb | oz | 公斤 | 千克 | [cm]?m | in | inch | ft | 厘米 | [mdfu\u03bc]l
"""
_SUPERSCRIPTS = "⁰¹²³⁴⁵⁶⁷⁸⁹"
_POWER_OF_TEN = re.compile(rf"^([^\d.,]*)10(?=[⁺⁻]?[{_SUPERSCRIPTS}])")
_ANNOTATED_DIGIT = re.compile(rf"(?P<unit>[xX\u00d7*] ?10[{_SUPERSCRIPTS}]+/)|\d(?=[{_SUPERSCRIPTS}₀-₉①-⑳])")
_ACCOUNTING_NEGATIVE = re.compile(r"\((.+)\)|(.+)-")
_FLAG = r"[(\[]?(?:[↑↓▲▼*!]|hh?|ll?|hi|lo|high|low|critical|abnormal|normal|偏?[高低]|危急值?){1,3}[)\]]?"
_RESULT = re.compile(
    rf"""
    (?!(?:ab)?normal\s*[<>])  # A category that states its range.
    (?P<leading_flag>[↑↓▲▼*!]{{1,3}}|{_FLAG}\s)? \s*+
    (?P<bound><=?|>=?|=<|=>|[≤≥≦≧])? \s*+
    (?P<temperature>(?=\d+[.,]\d|[34]\d\ ?c|(?:9|10)\d\ ?f))?  # 4C and 12 F may be beds.
    (?P<number>[-+\u2212]?[.,]?\d(?:[\d.,'\u2019]|\ (?=\d))*+(?:e[-+]?\d+)?) \s*+
    # The L of mL is no flag.
    (?:(?P<inner_flag>{_FLAG}\s)? (?P<unit>{_UNIT}) (?:e?s)? (?!(?<=[mdfu\u03bc])l))? \s*+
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


def _normalize_text(text: str) -> str:
    """Apply NFKC, without joining an exponent or a footnote mark to the digits before it."""
    if text.isascii():
        return text
    text = _POWER_OF_TEN.sub(r"\g<1>1e", text)
    text = _ANNOTATED_DIGIT.sub(lambda match: match["unit"] or f"{match[0]}^", text)
    return unicodedata.normalize("NFKC", text)


def parse_number(text: str) -> Readings[float]:
    """Read `text` with a decimal point and with a decimal comma. Thousands may be grouped."""
    text = _normalize_text(text).replace("\u2212", "-")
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
    """Separate the number of a result such as `<10`, `6.8 H`, `48 kg` or `120/80` from the rest."""
    text = _normalize_text(text)
    if pair := _PAIR.fullmatch(text):
        return ResultCell(pair[1], unit=pair[3])
    if score := _SCORE.fullmatch(text):
        return ResultCell(score[1])
    if (match := _RESULT.fullmatch(text)) is None:
        return ResultCell(text)
    is_flagged = bool(match["leading_flag"] or match["inner_flag"] or match["flag"])
    return ResultCell(match["number"], bool(match["bound"]), is_flagged, match["unit"])
