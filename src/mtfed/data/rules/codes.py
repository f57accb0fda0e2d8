"""Mapping a dataset's local codes, and matching them to the schema."""

import functools
from collections import Counter
from collections.abc import Callable, Sequence

from mtfed.data.features import BIRTH_CODE
from mtfed.data.rules.unit_names import normalize_unit
from mtfed.data.vocabulary import normalize_code, normalize_spelling
from mtfed.protocol.definition import FeatureSpec

CONVERTED_PREFIX = "converted "
"""It precedes the local unit of a value that the mapping has converted to the schema's unit."""


def get_stated_unit(unit: str | None) -> str | None:
    """Return the `unit` of a mapped event, or None if it has none or the mapping has converted it."""
    return unit.strip() if unit and normalize_unit(unit) and not unit.startswith(CONVERTED_PREFIX) else None


def list_extending_codes(added_codes: Sequence[str], features: Sequence[FeatureSpec]) -> list[str]:
    """Return those of `added_codes` that can take events from `features`, because they have a modifier.

    That is a code of `features` with a suffix, after any separator. Or it is `A//M//C` for a category `A//C`
    of `features`, if `A//M` is added too. `A//M` alone takes none, because it gets `keeps_categories`.
    """
    keys = {tuple(normalize_spelling(feature.code).split(" ")) for feature in features}
    added_keys = {code: tuple(normalize_spelling(code).split(" ")) for code in added_codes}
    modified_keys = set(added_keys.values())
    return [
        code
        for code, key in added_keys.items()
        if any(
            key[:end] in keys
            or (
                key[:end] in modified_keys and any(key[:start] + key[end:] in keys for start in range(1, end))
            )
            for end in range(1, len(key))
        )
    ]


class CodeMatcher:
    """Finds the schema's index for a code.

    A code without an exact match still matches a single schema code that differs only in letter case, or
    else one that also differs in its separators or the dot of an ICD code. MEDS allows a suffix after
    `MEDS_BIRTH`, so such a code matches `MEDS_BIRTH`. Only a schema of release 0.3.1 or earlier can have two
    codes with one `normalize_spelling`.
    """

    def __init__(self, features: Sequence[FeatureSpec]) -> None:
        self.features = features
        self._codes = tuple(spec.code for spec in features)
        self._indexes: dict[Callable[[str], str], dict[str, int]] = {}
        self.find_index = functools.lru_cache(maxsize=2**18)(self._search_index)

    def _search_index(self, code: str) -> int | None:
        for normalize in (str.strip, normalize_code, normalize_spelling):
            if normalize not in self._indexes:
                self._indexes[normalize] = _index_codes(self._codes, normalize)
            if (index := self._indexes[normalize].get(normalize(code))) is not None:
                return index
        return (
            self._indexes[str.strip].get(BIRTH_CODE) if code.strip().upper().startswith(BIRTH_CODE) else None
        )


@functools.lru_cache(maxsize=3)
def _index_codes(codes: tuple[str, ...], normalize: Callable[[str], str]) -> dict[str, int]:
    keys = list(map(normalize, codes))
    key_counts = Counter(keys)
    return {key: index for index, key in enumerate(keys) if key_counts[key] == 1}
