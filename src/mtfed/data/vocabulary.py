"""Comparing codes: which spellings are equal, and which local codes only resemble one of the schema."""

import functools
import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping
from itertools import chain

_ICD_DOT = re.compile(r"(?:(?<=[a-z]\d\w)|(?<=\d\d))\.(?=\w)")
_FLOAT_SUFFIX = re.compile(r"(?<=\d{4})\.0$")
_SPREADSHEET_DATE = re.compile(r"(\d{1,4})[-/.](\d\d?)[-/.](\d{1,4})", re.ASCII)
_ICD_CODE = re.compile(r"icd|(?<![^\W_])[a-z]\d\w\.\w{1,4}$")
_ICD9_PROCEDURE = re.compile(r"(?<![^\W_])\d\d\.\d\d?(?!\d)")
_PROCEDURE_PREFIX = re.compile(
    r"proc|pcs|surg|oper|手术|操作|(?:cm|vol|v)\W?3|(?<![a-z])(?:p[rx]?|op|sg)(?![a-z])"
)


def normalize_code(code: str) -> str:
    return unicodedata.normalize("NFKC", code).strip().casefold()


@functools.lru_cache(maxsize=1 << 17)
def normalize_spelling(code: str) -> str:
    """Return a key that is equal for the codes of one feature. It ignores case, separators and an ICD dot."""
    key = _restore_number(normalize_code(code))
    # Unless the prefix does, only the dot tells the ICD-9 procedure 96.04 from the diagnosis 960.4.
    procedure = _ICD9_PROCEDURE.search(key)
    if _ICD_CODE.search(key) and (not procedure or _PROCEDURE_PREFIX.search(key[: procedure.start()])):
        key = _ICD_DOT.sub("", key)
    return re.sub(r"[\s_/:]+", " ", key)


def _restore_number(key: str) -> str:
    """Undo what a spreadsheet does to a numeric code: 50912.0 is 50912, and 7/1/1751 is the LOINC 1751-7."""
    if key[-1:].isdigit() and (match := _SPREADSHEET_DATE.fullmatch(key)):
        year, *others = sorted(map(int, match.groups()), reverse=True)
        digits = (int(digit) * (2 - index % 2) for index, digit in enumerate(reversed(str(year))))
        if year >= 1000 and others == [-sum(digit // 10 + digit % 10 for digit in digits) % 10, 1]:
            return f"{year}-{others[0]}"
    return _FLOAT_SUFFIX.sub("", key) if key.endswith(".0") else key


def select_spellings(counts: Mapping[str, int]) -> dict[str, str]:
    """Map each code of `counts` to the most common of its equal spellings."""
    selected: dict[str, str] = {}
    for code in sorted(counts, key=lambda code: (-counts[code], code)):
        selected.setdefault(normalize_spelling(code), code)
    return {code: selected[normalize_spelling(code)] for code in counts}


def get_family_prefix(code: str) -> str:
    """Return `ICD10` for `ICD10//I10` and `ICD10:I10`, and an empty string for a code without a prefix."""
    prefix = re.match(r"[^/:]+(?=[/:])", code)
    return prefix[0] if prefix else ""


def find_similar_codes(
    absent_codes: Iterable[str], schema_codes: Collection[str], local_codes: Iterable[str]
) -> dict[str, str]:
    """Pair each of `absent_codes` with the first of `local_codes` that may be another spelling of it.

    Such a code differs only in punctuation and leading zeros, or has the same prefix and ends in the same
    identifier. Or it is in no family of the schema, and has every word that the schema has in that code
    alone, as `ICD9:401.9` has of `DIAGNOSIS//ICD//9//4019`.
    """
    prefixes = set(map(get_family_prefix, schema_codes)) - {""}
    codes_by_key: dict[str, str] = {}
    codes_by_word: defaultdict[str, list[str]] = defaultdict(list)
    for code in local_codes:
        for key in _list_keys(code):
            codes_by_key.setdefault(key, code)
        if get_family_prefix(code) not in prefixes:
            for word in _split_words(code):
                codes_by_word[word].append(code)
    word_counts = Counter(word for code in schema_codes if codes_by_word for word in set(_split_words(code)))
    pairs = {}
    for code in absent_codes if codes_by_key else ():
        unique_words = (
            {word for word in _split_words(code) if word_counts[word] == 1} if word_counts else set()
        )
        candidates = min((codes_by_word[word] for word in sorted(unique_words)), key=len, default=[])
        matches = (other for other in candidates if unique_words.issubset(_split_words(other)))
        if match := next(filter(None, chain(map(codes_by_key.get, _list_keys(code)), matches)), None):
            pairs[code] = match
    return pairs


def _list_keys(code: str) -> list[str]:
    words, prefix = _split_words(code), get_family_prefix(code)
    has_identifier = prefix and words and re.fullmatch(r"\w\d\d\w*", words[-1])
    return ["".join(words)] + ([f"{prefix} {words[-1]}"] if has_identifier else [])


def _split_words(code: str) -> list[str]:
    """Split `code` into words, without the dots, leading zeros and `.0` that a spreadsheet adds or drops."""
    text = re.sub(r"\b(\d{4,})\.0\b", r"\1", unicodedata.normalize("NFKC", code).casefold())
    return [word.lstrip("0") for word in re.findall(r"[^\W_]+", re.sub(r"\.(?=\d)", "", text))]
