"""Giving each patient one `subject_id`, across the files of an import and across imports."""

import re
import unicodedata
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence
from decimal import Decimal

import polars as pl

from mtfed.data.meds.directory import LABELS_DIRECTORY
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.sources.files import SourceFile
from mtfed.data.store.shards import ShardSet
from mtfed.data.store.updates import Update
from mtfed.protocol.errors import DataError

_NUMBER = re.compile(r"[-+]?\d+[.,]0{1,2}|\d+\.0*|[1-9](\.\d+)?e\d\d?", re.ASCII)
_REFERENCE_PREFIX = re.compile(r"^(?:(?:.*/)?patient/|urn:uuid:)")
"""FHIR writes it where another resource refers to the patient."""
_PADDING = re.compile(r"(?:^|(?<=-))([^\W\d]*)0+(?=\d+(?:-|$))")


def resolve_subjects(
    update: Update,
    event_shards: ShardSet,
    tasks: Sequence[str],
    files: Sequence[SourceFile],
    event_files: Sequence[SourceFile],
    similar_identifiers: str | None,
) -> pl.DataFrame:
    """Return `subject_id`, `has_events` and `is_new` for each stored or imported `identifier`."""
    subject_id, identifier = pl.col("subject_id"), pl.col("identifier")
    label_ids = (
        ShardSet(update, f"{LABELS_DIRECTORY}/{task}", is_read_only=True).index["subject_id"]
        for task in tasks
    )
    subject_ids = pl.concat([event_shards.index["subject_id"], *label_ids]).unique()
    stored = subject_ids.to_frame().select(subject_id.cast(pl.String).alias("identifier"), subject_id)
    if (originals := read_original_identifiers(update.directory)) is not None:
        originals = originals.select(pl.col("original_subject_id").alias("identifier"), subject_id)
        stored = pl.concat([originals, stored.join(originals, "subject_id", "anti")])
    imported = pl.concat([stored.clear(), *(file.identifiers for file in files)]).unique()
    added = imported.join(stored, "identifier", "anti")
    added = added.sort(identifier != subject_id.cast(pl.String), identifier)
    subjects = pl.concat([stored.with_columns(is_stored=True), added.with_columns(is_stored=False)])
    similar = (
        subjects.filter(_may_be_similar(identifier) | subject_id.is_duplicated())
        if added.height
        else subjects.clear()
    )
    old, new = (dict(similar.filter(is_stored=flag).select(stored.columns).rows()) for flag in (True, False))
    assigned = assign_subject_ids(old, new, similar_identifiers)
    subjects = subjects.select(
        identifier, subject_id=identifier.replace_strict(assigned, default=subject_id, return_dtype=pl.Int64)
    )
    event_identifiers = pl.concat([stored.clear(), *(file.identifiers for file in event_files)])["identifier"]
    event_ids = subjects.filter(identifier.is_in(event_identifiers.implode()))["subject_id"]
    return subjects.with_columns(
        has_events=subject_id.is_in(pl.concat([event_ids, event_shards.index["subject_id"]]).implode()),
        is_new=~subject_id.is_in(stored["subject_id"].implode()),
    )


def _may_be_similar(identifier: pl.Expr) -> pl.Expr:
    """Select a superset of the identifiers that `_group_spellings` groups, which takes 40 us for each."""
    text = identifier.str.normalize("NFKC").str.to_lowercase().str.replace(_REFERENCE_PREFIX.pattern, "")
    digits = text.str.replace(r"^([1-9](?:\.\d+)?)e\d\d?$", "$1").str.replace_all("[^1-9]+", "")
    number = text.str.extract(r"^\D*?0*([0-9]+)\D*$")
    # Among identifiers with one number each, equal digits apart from zeros are common.
    has_other_form = number.is_null().any().over(digits)
    return (pl.len().over(digits) > 1) & (has_other_form | number.is_duplicated())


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
    text = _REFERENCE_PREFIX.sub("", text)
    if _NUMBER.fullmatch(text) and (number := Decimal(text.replace(",", "."))) == number.to_integral():
        text = f"{number.to_integral():f}"
    sign = "-" if text.startswith("-") else ""
    return sign + re.sub(r"(?<!\d)-|-(?!\d)", "", re.sub(r"[\W_]+", "-", text))
