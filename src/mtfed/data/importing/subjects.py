"""Giving each patient one `subject_id`, across the files of an import and across imports."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from decimal import Decimal

from mtfed.protocol.errors import DataError

_NUMBER = re.compile(r"[-+]?\d+[.,]0{1,2}|\d+\.0*|[1-9](\.\d+)?e\d\d?", re.ASCII)
_PADDING = re.compile(r"(?:^|(?<=-))([^\W\d]*)0+(?=\d+(?:-|$))")


def assign_subject_ids(
    stored: Mapping[str, int], imported: Mapping[str, int], similar_identifiers: str | None
) -> dict[str, int]:
    """Return the `subject_id` of every identifier. A subject's preferred spelling precedes its others.

    Raise `DataError` if two patients would merge, or if one patient may be spelled in two ways.
    """
    new_identifiers = sorted(
        imported.keys() - stored.keys(), key=lambda text: (text != str(imported[text]), text)
    )
    subject_ids = dict(stored) | {identifier: imported[identifier] for identifier in new_identifiers}
    first_identifiers: dict[int, str] = {}
    for identifier, subject_id in subject_ids.items():
        first = first_identifiers.setdefault(subject_id, identifier)
        # Another tool's directory keeps no originals, so its identifiers are its `subject_id`s.
        if first not in (identifier, str(subject_id)):
            raise DataError(
                f"identifiers {first!r} and {identifier!r} map to the same subject_id; rename one"
            )
    if similar_identifiers == "distinct":
        return subject_ids
    for first, *others in _group_spellings(subject_ids):
        for other in others:
            if other in stored or subject_ids[other] == subject_ids[first]:
                continue
            if similar_identifiers is None:
                raise DataError(
                    f"subject_id {first!r} and {other!r} may be one patient. "
                    "Spell each identifier in one way, or pass --similar-identifiers same or distinct"
                )
            subject_ids[other] = subject_ids[first]
    return subject_ids


def _group_spellings(identifiers: Iterable[str]) -> Iterator[list[str]]:
    """Group the identifiers that differ only in letter case, padding, punctuation or number notation.

    12-34 may be 1234, but it is not 123-4. Each group keeps the order of `identifiers`.
    """
    groups: defaultdict[str, list[str]] = defaultdict(list)
    forms = {identifier: _normalize_identifier(identifier) for identifier in identifiers}
    keys = {identifier: _PADDING.sub(r"\1", form) for identifier, form in forms.items()}
    known_keys = set(keys.values())
    for identifier, form in forms.items():
        joined_key = _PADDING.sub(r"\1", re.sub(r"(?<=\d)-", "", form))
        groups[joined_key if joined_key in known_keys else keys[identifier]].append(identifier)
    return (group for group in groups.values() if len(group) > 1)


def _normalize_identifier(identifier: str) -> str:
    """Keep letters, digits, a leading minus sign, and a hyphen for any punctuation between two digits."""
    text = unicodedata.normalize("NFKC", identifier).casefold()
    if _NUMBER.fullmatch(text) and (number := Decimal(text.replace(",", "."))) == number.to_integral():
        text = f"{number.to_integral():f}"
    sign = "-" if text.startswith("-") else ""
    return sign + re.sub(r"(?<!\d)-|-(?!\d)", "", re.sub(r"[\W_]+", "-", text))
