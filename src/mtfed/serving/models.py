"""The model that the server scores with, and its replacement in the background."""

import asyncio
import logging
import multiprocessing
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from datetime import UTC, datetime
from pathlib import Path
from typing import NoReturn

import polars as pl

from mtfed.data.meds.directory import EVENTS_DIRECTORY, MAPPING_FILE
from mtfed.data.patient import StoredPatient
from mtfed.data.rules.records import RULES_FILE
from mtfed.data.store.facts import TIME_TYPE
from mtfed.model.inference.export import SUMMARY_FILE_NAME, check_encoder_is_permitted, load_export
from mtfed.model.inference.prediction import Predictor
from mtfed.protocol.errors import MtfedError
from mtfed.site.commands.deployment import Deployment, deploy_announced_version, get_export_directory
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
        self._directory, self._data_directory = directory, data_directory
        self._device, self._permitted_encoder = device, permitted_encoder
        self._loaded_files: list[tuple[int, int] | None] = []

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
                message = str(error) or type(error).__name__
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
        paths = [self._directory / SUMMARY_FILE_NAME]  # An export replaces it last.
        if self._data_directory is not None:
            paths += [self._data_directory / MAPPING_FILE, self._data_directory / RULES_FILE]
        files = [
            ((status := path.stat()).st_ino, status.st_mtime_ns) if path.exists() else None for path in paths
        ]
        if files != self._loaded_files:
            self.predictor = predictor = await asyncio.to_thread(self._load_predictor)
            self._loaded_files = files
            _logger.info("serving version %d", predictor.version, extra={"model_hash": predictor.model_hash})

    def _check_encoder(self, predictor: Predictor) -> None:
        check_encoder_is_permitted(predictor.export, self._permitted_encoder)

    def _load_predictor(self) -> Predictor:
        """A trial compiles the kernels and the schema's codes, and finds a model that cannot score."""
        export = load_export(self._directory)
        predictor = Predictor(export, device=self._device, data_directory=self._data_directory)
        self._check_encoder(predictor)
        now = datetime.now()
        codes = pl.DataFrame({"code": [spec.code for spec in export.definition.features]})
        events = codes.with_columns(time=pl.lit(now, TIME_TYPE), numeric_value=pl.lit(None, pl.Float32))
        predictor.scorer.score_patient(
            StoredPatient("0", events, now), predictor.select_trained_tasks((), warns=False)
        )
        return predictor


@dataclass(frozen=True)
class _Announcement:
    epoch: int = 0
    version: int | None = None
    unix_time: float = 0.0


class TagSource(ExportSource):
    """Serves a site's export of `tag`. Unless that is `approved`, it exports again when the tag moves."""

    def __init__(self, state: SiteState, tag: str, deployment: Deployment) -> None:
        configuration = state.read_configuration()
        has_data = (
            configuration.data_directory / EVENTS_DIRECTORY
        ).exists()  # Else the export's rules apply.
        super().__init__(
            get_export_directory(state, tag, deployment),
            device=configuration.resources.device,
            data_directory=configuration.data_directory if has_data else None,
        )
        self._state, self._tag, self._deployment = state, tag, deployment
        self._announcement = _Announcement()

    def list_warnings(self) -> list[str]:
        announcement, warnings = self._announcement, super().list_warnings()
        if announcement.version is None:
            warnings.append(f"the site knows no tag {self._tag!r}")
        elif self.predictor and announcement.version != self.predictor.version:
            step = "awaits `mtfed site approve`" if self._deployment == "approved" else "is being prepared"
            warnings.append(f"tag {self._tag!r} now names version {announcement.version}, which {step}")
        if announcement.unix_time and time.time() > announcement.unix_time + _UNCONFIRMED_SECONDS:
            since = datetime.fromtimestamp(announcement.unix_time, UTC)
            warnings.append(
                f"the site has not heard from the coordinator since {since:%Y-%m-%d %H:%M} UTC, "
                f"so tag {self._tag!r} may have moved"
            )
        return warnings

    def describe_absence(self) -> str:
        if self._deployment == "approved" and not self._directory.exists():
            return f"no version of tag {self._tag!r} is approved; run `mtfed site approve`"
        return "; ".join(self.list_warnings()) or super().describe_absence()

    async def update_model(self) -> None:
        self._announcement = announcement = self._read_announcement()
        try:
            if (self._directory / SUMMARY_FILE_NAME).exists():
                await super().update_model()
        except MtfedError:  # A corrupt export that follows the tag is written again.
            if self._deployment == "approved" or announcement.version is None:
                raise
        else:
            if self._deployment == "approved" or not self._has_newer_download(announcement):
                return
        # The adaptation needs a process of its own, because it would hold the GIL while requests wait.
        executor = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
        try:
            job = executor.submit(
                deploy_announced_version, self._state.directory, self._tag, self._deployment
            )
            await asyncio.wrap_future(job)
        finally:
            executor.shutdown(wait=False)
        await super().update_model()

    def _has_newer_download(self, announcement: _Announcement) -> bool:
        """After a restore, the same number can name another version."""
        if announcement.version is None:
            return False
        record = RetainedVersion(
            self._state, "tagged", announcement.epoch, announcement.version
        ).read_record()
        served = self.predictor and (self.predictor.version, self.predictor.export.manifest.model_hash)
        return record is not None and served != (announcement.version, record.model_hash)

    def _read_announcement(self) -> _Announcement:
        path = self._state.tags_path
        if (tags := read_recomputable_file(path, AnnouncedTags)) is None:
            return _Announcement()
        return _Announcement(tags.epoch, tags.versions.get(self._tag), path.stat().st_mtime)

    def _check_encoder(self, predictor: Predictor) -> None:
        self._state.read_configuration().policy.check_encoder(predictor.export.definition)
