"""The subjects that no import may add again. The list has keyed hashes of their identifiers."""

import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Literal

import polars as pl
from blake3 import blake3
from msgspec.structs import replace

from mtfed.data.importing.spellings import normalize_identifier
from mtfed.data.store.batches import read_record
from mtfed.data.store.updates import Update
from mtfed.protocol.base import Digest, Struct, format_json
from mtfed.protocol.errors import DataError

ERASED_SUBJECTS_FILE = "metadata/erased_subjects.json"


class _Entry(Struct, frozen=True, kw_only=True):
    subject_hash: Digest
    spelling_hash: Digest
    """Of the identifier without its letter case, padding and punctuation."""


class ErasedSubjects(Struct, frozen=True, kw_only=True):
    format_version: Literal[1] = 1
    key: Digest
    """It is random, so that the lists of two directories cannot be compared."""
    entries: tuple[_Entry, ...] = ()

    @classmethod
    def read_from(cls, directory: Path) -> "ErasedSubjects":
        return read_record(directory / ERASED_SUBJECTS_FILE, cls) or cls(key=secrets.token_hex(32))

    def stage_file(self, update: Update) -> None:
        if self.entries:
            update.write_file(ERASED_SUBJECTS_FILE, format_json(self))
        else:
            update.remove_file(ERASED_SUBJECTS_FILE)

    def add_subject(self, identifier: str, subject_id: int) -> "ErasedSubjects":
        entry = _Entry(
            subject_hash=self._hash_subject(subject_id), spelling_hash=self._hash_spelling(identifier)
        )
        return replace(self, entries=tuple(dict.fromkeys([*self.entries, entry])))

    def remove_subject(self, subject_id: int) -> "ErasedSubjects":
        subject_hash = self._hash_subject(subject_id)
        return replace(
            self, entries=tuple(item for item in self.entries if item.subject_hash != subject_hash)
        )

    def has_subject(self, subject_id: int) -> bool:
        return self.remove_subject(subject_id) != self

    def list_erased_identifiers(
        self, subjects: pl.DataFrame, similar_identifiers: str | None
    ) -> Sequence[str]:
        """List the erased ones among `subjects`, which have a new `identifier` and its `subject_id`."""
        subject_hashes = {entry.subject_hash for entry in self.entries}
        spelling_hashes = {entry.spelling_hash for entry in self.entries if similar_identifiers != "distinct"}
        identifiers = []
        for identifier, subject_id in subjects.iter_rows() if self.entries else ():
            if self._hash_subject(subject_id) not in subject_hashes:
                if not spelling_hashes or self._hash_spelling(identifier) not in spelling_hashes:
                    continue
                if similar_identifiers is None:
                    raise DataError(
                        f"subject_id {identifier!r} may be another spelling of an erased patient. Pass "
                        "--similar-identifiers same or distinct"
                    )
            identifiers.append(identifier)
        return identifiers

    def _hash_subject(self, subject_id: int) -> str:
        return self._hash_text(f"subject_id {subject_id}")

    def _hash_spelling(self, identifier: str) -> str:
        return self._hash_text(f"spelling {normalize_identifier(identifier)}")

    def _hash_text(self, text: str) -> str:
        return blake3(text.encode(), key=bytes.fromhex(self.key)).hexdigest()
