"""What a discharge disposition states about a stay."""

import re
from collections.abc import Iterable

DIED, ONGOING = "died", "ongoing"
CLAIM_CODES = {**dict.fromkeys(("20", "40", "41", "42"), DIED), "30": ONGOING}
"""The patient statuses of US claims and HL7 v2. A hospital's own list may use the same numbers."""
FATAL_SNOMED_CODES = ("371828006", "419099009", "419620001", "183676005", "397709008", "63238001")

_DEATH_WORD = (
    r"(?:died|expired|deceased|dead|death|verstorben|gestorben|tod|d[ée]c[èe]s|d[ée]c[ée]d[ée]e?"
    r"|fallecid[oa]|exitus|[óo]bito|decedut[oa]|overleden)"
)
_DEATH = re.compile(
    rf"^exp$|^(?:(?:\d+|patient|pt|in|inpatient|hospital|hospice) )*{_DEATH_WORD}\b|^(?:\d+ ?)?(?:院内)?死亡$"
)
_DEATH_MENTION = re.compile(rf"\b{_DEATH_WORD}\b|死亡")
_SURVIVAL = re.compile(rf"\b(?:not|non|no|nicht) {_DEATH_WORD}\b|[非未]死亡|\balive\b")
_ONGOING = re.compile(
    r"^(?:30 )?(?:still (?:an? )?(?:in ?)?patient|still in hospital|not (?:yet )?discharged)\b"
)


def parse_disposition(texts: Iterable[str]) -> str | None:
    """Return what the words and the SNOMED CT codes among `texts` state. None is a discharge alive."""
    for words in map(_split_words, texts):
        if words in FATAL_SNOMED_CODES or _DEATH.search(words):
            return DIED
        if _ONGOING.match(words):
            return ONGOING
    return None


def is_ambiguous_disposition(text: str) -> bool:
    """Decide it for a `text` that `parse_disposition` does not read, such as `Leave of absence expired`."""
    words = _split_words(text)
    return text in CLAIM_CODES or bool(_DEATH_MENTION.search(words) and not _SURVIVAL.search(words))


def _split_words(text: str) -> str:
    return re.sub(r"[\W_]+", " ", text.lower()).strip()
