"""The model that the server scores with, and its replacement in the background."""

import asyncio
import logging
import multiprocessing
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import NoReturn

import polars as pl

from mtfed.data.patient import StoredPatient
from mtfed.data.store.facts import TIME_TYPE
from mtfed.model.inference.export import SUMMARY_FILE_NAME, check_encoder_is_permitted, load_export
from mtfed.model.inference.prediction import Predictor
from mtfed.protocol.errors import ConfigurationError, MtfedError, describe_without_data
from mtfed.protocol.manifest import Manifest
from mtfed.site.activity import read_activity
from mtfed.site.commands.deployment import deploy_announced_version
from mtfed.site.commands.served_model import (
    Deployment,
    ServedModel,
    check_mapping,
    get_export_directory,
    list_reading_paths,
    list_source_paths,
    resolve_served_model,
)
from mtfed.site.logs import configure_local_logging
from mtfed.site.state import SiteState, read_recomputable_file
from mtfed.site.versions.retained import AnnouncedTags, RetainedVersion

_POLL_SECONDS = 0.5
_MAXIMUM_BACKOFF_SECONDS = 600.0
_UNCONFIRMED_SECONDS = 1800.0
"""A running site polls at least once in each round."""

_logger = logging.getLogger(__name__)


class ExportSource:
    """Serves the export in `directory`. It follows a replacement, and the rules of `data_directory`.

    A request reads `predictor` once, so no answer mixes two versions. A failed switch keeps the former one.
    """

    def __init__(
        self,
        directory: Path,
        *,
        device: str,
        permitted_encoder: str | None = None,
        data_directory: Path | None = None,
    ) -> None:
        self.predictor: Predictor | None = None
        self.failure: str | None = None
        """Why the last attempt to switch has failed."""
        self._command = "`mtfed predict`"
        """It fails like a switch, and prints the cause to the operator's terminal."""
        self._directory, self._data_directory = directory, data_directory
        self._device, self._permitted_encoder = device, permitted_encoder
        self._loaded_files: list[tuple[object, ...]] = []

    def list_warnings(self) -> list[str]:
        """Return why the served model may not be the intended one."""
        return [f"cannot switch to the next model: {self.failure}"] if self.failure else []

    def describe_absence(self) -> str:
        return self.failure or "the model is still loading"

    async def follow_changes(self) -> NoReturn:
        failure_count, logged_warnings = 0, list[str]()
        while True:
            started_at = time.monotonic()
            try:
                await self.update_model()
                self.failure, failure_count = None, 0
            except Exception as error:  # A custom encoder may raise anything.
                message = describe_without_data(error, f"; {self._command} shows it")
                if message != self.failure and not isinstance(error, MtfedError | OSError):
                    _logger.exception("cannot load the next model")
                self.failure, failure_count = message, failure_count + 1
            for warning in (warnings := self.list_warnings()):
                if warning not in logged_warnings:
                    _logger.warning("%s", warning)
            logged_warnings = warnings
            backoff_seconds = min(failure_count * (time.monotonic() - started_at), _MAXIMUM_BACKOFF_SECONDS)
            await asyncio.sleep(_POLL_SECONDS + backoff_seconds)

    async def update_model(self) -> None:
        paths = list_reading_paths(self._data_directory) if self._data_directory else []
        files = list(map(_read_file_identity, [self._directory / SUMMARY_FILE_NAME, *paths]))
        if files != self._loaded_files:
            self._switch_model(await asyncio.to_thread(self._load_predictor))
            self._loaded_files = files

    def _load_predictor(self) -> Predictor:
        export = load_export(self._directory)
        check_encoder_is_permitted(export, self._permitted_encoder)
        return _try_predictor(Predictor(export, device=self._device, data_directory=self._data_directory))

    def _switch_model(self, predictor: Predictor) -> None:
        self.predictor = predictor
        _logger.info("serving version %d", predictor.version, extra={"model_hash": predictor.model_hash})


def _read_file_identity(path: Path) -> tuple[object, ...]:
    """A copy can keep the inode and set the modification time, but not the change time."""
    try:
        status = path.stat()
    except FileNotFoundError:
        return (path,)
    return path, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _try_predictor(predictor: Predictor) -> Predictor:
    """A trial compiles the kernels and the schema's codes, and finds a model that cannot score."""
    now = datetime.now()
    codes = pl.DataFrame({"code": [spec.code for spec in predictor.export.definition.features]})
    events = codes.with_columns(time=pl.lit(now, TIME_TYPE), numeric_value=pl.lit(None, pl.Float32))
    predictor.scorer.score_patient(
        StoredPatient("0", events, now), predictor.select_trained_tasks((), warns=False)
    )
    return predictor


async def _run_in_process(function: Callable[..., None], *arguments: object) -> None:
    """In a thread, a read of the site's data would hold the GIL while requests wait."""
    executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), configure_local_logging)
    try:
        await asyncio.wrap_future(executor.submit(function, *arguments))
    finally:
        executor.shutdown(wait=False)


class _CorruptExportError(ConfigurationError):
    pass


@dataclass(frozen=True)
class _Announcement:
    epoch: int = 0
    version: int | None = None
    model_hash: str | None = None
    """None until the site has downloaded the version."""
    unix_time: float = 0.0

    def names_version(self, manifest: Manifest) -> bool:
        """After a restore, the same number can name another model, and an earlier epoch's can stay tagged."""
        is_same = self.model_hash == manifest.model_hash if self.model_hash else self.epoch == manifest.epoch
        return is_same and self.version == manifest.version


class TagSource(ExportSource):
    """Serves a site's export of `tag`. Unless that is `approved`, it exports again when the tag moves."""

    def __init__(self, state: SiteState, tag: str, deployment: Deployment) -> None:
        device = state.read_configuration().resources.device
        super().__init__(get_export_directory(state, tag, deployment), device=device)
        self._state, self._tag, self._deployment = state, tag, deployment
        self._announcement, self._command = _Announcement(), f"`mtfed site export --tag {tag}`"
        self._served: ServedModel | None = None
        self._checked_files: list[tuple[object, ...]] = []
        self._misadapted_tasks: list[str] = []
        """Those whose head was adapted to labels that have since proved wrong."""

    def list_warnings(self) -> list[str]:
        announcement, warnings = self._announcement, super().list_warnings()
        if announcement.version is None:
            warnings.append(f"the site knows no tag {self._tag!r}")
        elif self.predictor and not announcement.names_version(self.predictor.export.manifest):
            step = "awaits `mtfed site approve`" if self._deployment == "approved" else "is being prepared"
            epoch = f" of epoch {announcement.epoch}" * (announcement.version == self.predictor.version)
            warnings.append(
                f"tag {self._tag!r} now names version {announcement.version}{epoch}, which {step}"
            )
        if announcement.unix_time and time.time() > announcement.unix_time + _UNCONFIRMED_SECONDS:
            since = datetime.fromtimestamp(announcement.unix_time, UTC)
            warnings.append(
                f"the site has not heard from the coordinator since {since:%Y-%m-%d %H:%M} UTC, "
                f"so tag {self._tag!r} may have moved"
            )
        for task in self._misadapted_tasks:
            advice = "; run `mtfed site approve` again" * (self._deployment == "approved")
            warnings.append(
                f"the head of task {task} is adapted to labels that the site now leaves out{advice}"
            )
        return warnings + (self._served.list_warnings() if self._served else [])

    def describe_absence(self) -> str:
        if self._deployment == "approved" and not self._directory.exists():
            return f"no version of tag {self._tag!r} is approved; run `mtfed site approve`"
        return "; ".join(self.list_warnings()) or super().describe_absence()

    async def update_model(self) -> None:
        self._announcement = announcement = self._read_announcement()
        can_export = self._deployment != "approved" and announcement.model_hash is not None
        try:
            await self._load_changes()
        except _CorruptExportError:  # One that follows the tag is written again.
            if not can_export:
                raise
        except MtfedError:  # The next version may not have this one's fault.
            if not can_export:
                raise
            if announcement.names_version((await asyncio.to_thread(load_export, self._directory)).manifest):
                raise
        else:
            is_current = self.predictor and announcement.names_version(self.predictor.export.manifest)
            if not can_export or (is_current and not self._misadapted_tasks):
                return
        await _run_in_process(deploy_announced_version, self._state.directory, self._tag, self._deployment)
        await self._load_changes()

    async def _load_changes(self) -> None:
        if not (summary_path := self._directory / SUMMARY_FILE_NAME).exists():
            return
        paths = list_source_paths(self._state, self._state.read_configuration().data_directory)
        files = list(map(_read_file_identity, [summary_path, *paths]))
        if files != self._loaded_files:
            self._served, predictor = await asyncio.to_thread(self._load_served_model)
            self._switch_model(predictor)
            self._loaded_files = files
        assert self._served is not None
        wrong_labels = read_activity(self._state).wrong_labels
        self._misadapted_tasks = [
            task for task in self._served.export.recalibrated_tasks if task in wrong_labels
        ]
        if self._served.unchecked_codes and files != self._checked_files:  # The site may be stopped.
            self._checked_files = files
            await _run_in_process(check_mapping, self._state.directory)

    def _load_served_model(self) -> tuple[ServedModel, Predictor]:
        try:
            export = load_export(self._directory)
        except MtfedError as error:
            raise _CorruptExportError(str(error)) from error
        served = resolve_served_model(self._state, export)
        configuration = served.configuration
        if not served.has_data and self._served and self._served.has_data:
            raise ConfigurationError(
                f"{configuration.data_directory} has no events, so the last rules stay in force"
            )
        configuration.policy.check_encoder(export.definition)
        directory = served.access.directory if served.has_data else None
        predictor = Predictor(served.export, device=configuration.resources.device, data_directory=directory)
        return served, _try_predictor(predictor)

    def _read_announcement(self) -> _Announcement:
        path = self._state.tags_path
        if (tags := read_recomputable_file(path, AnnouncedTags)) is None:
            return _Announcement()
        version, record = tags.versions.get(self._tag), None
        if version is not None:
            record = RetainedVersion(self._state, "tagged", tags.epoch, version).read_record()
        return _Announcement(tags.epoch, version, record.model_hash if record else None, path.stat().st_mtime)
