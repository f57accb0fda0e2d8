"""Giving each patient one `subject_id`, across the files of an import and across imports."""

from collections.abc import Mapping, Sequence

import polars as pl

from mtfed.data.importing.erased_subjects import ErasedSubjects
from mtfed.data.importing.spellings import group_spellings, select_similar_identifiers
from mtfed.data.meds.directory import LABELS_DIRECTORY
from mtfed.data.meds.identifiers import read_original_identifiers
from mtfed.data.sources.files import ImportedFile
from mtfed.data.store.shards import ShardSet
from mtfed.data.store.updates import Update
from mtfed.protocol.errors import DataError


def resolve_subjects(
    update: Update,
    event_shards: ShardSet,
    tasks: Sequence[str],
    files: Sequence[ImportedFile],
    event_files: Sequence[ImportedFile],
    similar_identifiers: str | None,
) -> pl.DataFrame:
    """Return `subject_id`, `has_events` and `is_new` for each stored or imported `identifier`.

    It omits the erased subjects.
    """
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
    erased = ErasedSubjects.read_from(update.directory).list_erased_identifiers(added, similar_identifiers)
    added = added.remove(identifier.is_in(erased)).sort(identifier != subject_id.cast(pl.String), identifier)
    subjects = pl.concat([stored.with_columns(is_stored=True), added.with_columns(is_stored=False)])
    similar = (
        subjects.filter(
            identifier.is_in(select_similar_identifiers(subjects)["identifier"].implode())
            | subject_id.is_duplicated()
        )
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
    for first, *others in group_spellings(subject_ids):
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
