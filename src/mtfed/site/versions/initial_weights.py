"""The initial weights of a custom or pretrained encoder, which a site keeps so that it downloads them once.

The step that restarts a challenger has the encoder of version 0 after the migrations. A site derives that
step's bytes, and compares their hash with the signed one. See journal/repeated-initial-weights.md.
"""

import contextlib
import functools
import logging
from pathlib import Path
from typing import Literal, NamedTuple

import numpy as np

from mtfed.codec import Model, Vector, create_initial_model, iterate_snapshot_parts, parse_model
from mtfed.codec.challenger import ChallengerStep, encode_challenger_step
from mtfed.codec.migration import MIGRATION_PREAMBLE, migrate_encoder, parse_migration
from mtfed.protocol.base import Buffer, Digest, hash_bytes
from mtfed.protocol.definition import Definition
from mtfed.protocol.errors import FormatError, StorageError
from mtfed.protocol.manifest import VersionRecord
from mtfed.site.state import SiteState
from mtfed.storage.files import create_directory, write_atomically

_RESTART_PREFIX = encode_challenger_step(ChallengerStep(action="values"))
_logger = logging.getLogger(__name__)


class _Entry(NamedTuple):
    version: int
    kind: str
    digest: str
    path: Path

    def read_verified_bytes(self) -> bytes:
        if hash_bytes(data := self.path.read_bytes()) != self.digest:
            self.path.unlink()
            raise FormatError(f"{self.path} is corrupt")
        return data


class InitialWeights:
    """The files `initial/<version>-<kind>-<hash>`. Losing one costs only a download. Every method blocks.

    They are the snapshot of version 0, the migrations, and the last restart that could not be derived.
    """

    def __init__(self, state: SiteState, definition: Definition) -> None:
        self._directory = state.initial_weights_directory
        self._temporary_directory = state.model_directory / "temporary"
        self._definition = definition

    def store_snapshot(self, model_hash: Digest, model: Model) -> None:
        """Keep version 0."""
        if not (path := self._get_path(0, "snapshot", model_hash)).exists():
            self._write_file(path, list(iterate_snapshot_parts(model)))

    def has_snapshot(self) -> bool:
        return any(entry.kind == "snapshot" for entry in self._list_entries())

    def find_base_version(self) -> int | None:
        """Return the version of the newest stored weights, from which later ones follow by the migrations."""
        return max(
            (entry.version for entry in self._list_entries() if entry.kind != "migration"), default=None
        )

    def store_step(self, record: VersionRecord, path: Path, *, is_held: bool) -> None:
        """Keep the step in `path` under its version, if it has initial weights or changes them.

        A step that `is_held` can have a file under another version, because equal steps have equal hashes.
        """
        assert record.step_hash is not None
        entries = self._list_entries()
        versions = [entry.version for entry in entries if entry.digest == record.step_hash]
        if record.version in versions:
            return
        with path.open("rb") as file:
            prefix = file.read(len(_RESTART_PREFIX))
        follows_from_earlier_files = is_held and min(versions, default=0) < record.version
        is_restart = prefix == _RESTART_PREFIX and not follows_from_earlier_files
        for entry in entries:
            # A restore can replace a version.
            if entry.version == record.version or (is_restart and entry.kind == "restart"):
                entry.path.unlink(missing_ok=True)
        if is_restart or prefix[:4] == MIGRATION_PREAMBLE[:4]:
            target = self._get_path(
                record.version, "restart" if is_restart else "migration", record.step_hash
            )
            self._write_file(target, [path.read_bytes()])

    def may_have_step(self, record: VersionRecord) -> bool:
        """Whether a file has the step, or the step has the size of a restart. It reads no weights."""
        if any(entry.digest == record.step_hash for entry in self._list_entries()):
            return True
        base, migrations = self._list_inputs(record.version)
        if base is None and self._definition.has_initial_snapshot:
            return False
        parameter_count = self._definition.layout.parameter_count
        with contextlib.suppress(OSError, FormatError):
            if migrations:
                parameter_count = _read_parameter_count(migrations[-1])
            elif base is not None and base.kind == "restart":
                return False  # The same weights would have the same hash.
        return record.step_size == len(_RESTART_PREFIX) + 4 * parameter_count

    def find_artifact(self, record: VersionRecord) -> bytes | None:
        """Return the verified step of `record`, or the snapshot of version 0, unless it needs a download."""
        digest = record.step_hash or record.model_hash
        try:
            for entry in self._list_entries():
                if entry.digest == digest:
                    return entry.read_verified_bytes()
            if record.version > 0 and self.may_have_step(record):
                step = encode_challenger_step(ChallengerStep(action="values"), self._derive_encoder(record))
                return step if hash_bytes(step) == digest else None
        except (OSError, FormatError) as error:
            _logger.warning("downloading the initial weights of version %d: %s", record.version, error)
        return None

    def _derive_encoder(self, record: VersionRecord) -> Vector:
        base, migrations = self._list_inputs(record.version)
        if base is None:
            encoder = create_initial_model(self._definition.layout, self._definition.seed).encoder
        elif base.kind == "snapshot":
            encoder = parse_model(self._definition.layout, base.read_verified_bytes()).encoder
        else:
            encoder = np.frombuffer(base.read_verified_bytes(), "<f4", offset=len(_RESTART_PREFIX))
        for entry in migrations:
            migration, values = parse_migration(entry.read_verified_bytes())
            if migration.mapping.source_layout.parameter_count != encoder.size:
                raise FormatError(f"the site lacks a migration before version {entry.version}")
            encoder = migrate_encoder(migration, values, encoder)
        return encoder

    def _list_inputs(self, version: int) -> tuple[_Entry | None, list[_Entry]]:
        """Return the newest weights before `version`, and the migrations between them and `version`."""
        entries = [entry for entry in self._list_entries() if entry.version < version]
        base = max((entry for entry in entries if entry.kind != "migration"), default=None)
        return base, [entry for entry in entries if base is None or entry.version > base.version]

    def _list_entries(self) -> list[_Entry]:
        names = ((path.name.split("-"), path) for path in self._directory.glob("*-*-*"))
        return sorted(
            _Entry(int(name[0]), name[1], name[2], path) for name, path in names if name[0].isdecimal()
        )

    def _get_path(self, version: int, kind: Literal["snapshot", "migration", "restart"], digest: str) -> Path:
        return self._directory / f"{version}-{kind}-{digest}"

    def _write_file(self, path: Path, parts: list[Buffer]) -> None:
        try:
            create_directory(self._temporary_directory)
            write_atomically(path, parts, temporary_directory=self._temporary_directory)
        except StorageError as error:
            _logger.warning("a challenger will download the initial weights again: %s", error)


@functools.lru_cache(maxsize=4)
def _read_parameter_count(migration: _Entry) -> int:
    return parse_migration(migration.read_verified_bytes())[0].specification.layout.parameter_count
