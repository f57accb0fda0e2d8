"""Requesting an alliance-wide evaluation, and reading a version's model card."""

import asyncio
import time
from pathlib import Path

from mtfed.admin.archive import Archive
from mtfed.admin.client import AdminClient
from mtfed.protocol import admin_api
from mtfed.protocol.base import format_json
from mtfed.protocol.errors import ConfigurationError, UnavailableError
from mtfed.reporting.card_page import format_card_document
from mtfed.reporting.model_card import ModelCard, create_model_card
from mtfed.storage.files import write_atomically

_POLL_SECONDS = 1.0
_OUTAGE_TIMEOUT_SECONDS = 120.0


async def read_model_card(archive: Archive, version: int | None) -> ModelCard:
    """Return the card of `version` (None: the latest), from verified manifests."""
    latest = await archive.get_manifest()
    manifest = latest if version is None else await archive.get_manifest(version)
    evaluation_version = latest.evaluation_index.manifest_versions.get(manifest.version)
    evaluation_manifest = (
        None if evaluation_version is None else await archive.get_manifest(evaluation_version)
    )
    commit_times = {
        item.version: (await archive.list_rounds(item.round_number, 1))[0].finished_at
        for item in filter(None, (manifest, evaluation_manifest))
    }
    definition = await archive.read_definition(
        await archive.get_manifest(manifest.served_specification_version)
    )
    tags = await archive.get_tags()
    return await asyncio.to_thread(
        create_model_card, definition, manifest, evaluation_manifest, tags=tags, commit_times=commit_times
    )


def write_model_card(card: ModelCard, output_directory: Path) -> list[Path]:
    files = {"model_card.html": format_card_document(card).encode(), "metrics.json": format_json(card)}
    for name, content in files.items():
        write_atomically(output_directory / name, content, mode=0o644)
    return [output_directory / name for name in files]


async def evaluate_version(client: AdminClient, version: int) -> None:
    """Have the next round evaluate the tagged `version`, and wait for its commit, also through a failover."""
    _check_rounds_continue(await client.get_status())
    manifest = await client.get_manifest()
    first_version = manifest.version + 1
    result = await client.execute_command(admin_api.EVALUATE, admin_api.EvaluateRequest(version=version))
    deadline = time.monotonic() + _OUTAGE_TIMEOUT_SECONDS
    while manifest.evaluation_index.number < result.evaluation_number:
        await asyncio.sleep(_POLL_SECONDS)
        try:
            status = await client.get_status()
            deadline = time.monotonic() + _OUTAGE_TIMEOUT_SECONDS
            if status.latest.version != manifest.version:
                manifest = await client.get_manifest(status.latest.version)
            elif current := status.current_round:
                client.report_progress(
                    "Updates of the open round", current.receipt_count, current.member_count
                )
            else:
                _check_rounds_continue(status)
        except UnavailableError as error:
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"the request stays in force, but has no result yet: {error}"
                ) from error
    if manifest.evaluation_index.manifest_versions.get(version, 0) < first_version:
        raise ConfigurationError(f"a request for another version has replaced that for version {version}")


def _check_rounds_continue(status: admin_api.ClusterStatus) -> None:
    if status.is_paused:
        raise ConfigurationError("an evaluation needs a round, but they are paused; run `mtfed admin resume`")
    if (last_version := status.settings.last_version) is not None and status.latest.version >= last_version:
        raise ConfigurationError(
            f"an evaluation needs a round, but last_version is {last_version}; "
            "raise it with `mtfed admin apply`"
        )
